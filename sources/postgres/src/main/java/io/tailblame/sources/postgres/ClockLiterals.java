package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Finds literals such as {@code 'today'}, which the parser takes from the clock. Its tree shows
 * only the result, so each such word in the text is misspelt in turn, to see whether a date breaks.
 */
final class ClockLiterals {
  private static final Pattern WORD =
      Pattern.compile("(?i)(?<![a-z_])(now|today|tomorrow|yesterday)(?![a-z_])");

  /** A literal with escapes, or in two parts, could spell one of those words unseen. */
  private static final Pattern DISGUISED =
      Pattern.compile("(?i)\\be'[^']*\\\\|\\bu&'|'(?:\\s|--.*+)*?\\n\\s*+'");

  private ClockLiterals() {}

  static void refuse(Connection connection, String query) throws SQLException, Refusal {
    for (MatchResult word : WORD.matcher(query).results().toList()) {
      if (hasBadData(connection, new StringBuilder(query).insert(word.start(), "zz").toString())) {
        throw new Refusal("the query uses '" + word.group() + "'" + Purity.CLOCK_ADVICE);
      }
    }
    if (DISGUISED.matcher(query).find()) {
      throw new Refusal(
          "the query has a date or time, and a literal that could spell 'now'; write each literal"
              + " in one part, with chr() for escapes");
    }
  }

  /** A misspelt name is an error of class 42, and a misspelt label of an enum is 22P02. */
  private static boolean hasBadData(Connection connection, String query)
      throws SQLException, Refusal {
    try {
      Proof.tree(connection, query);
      return false;
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (state.matches("42.*|22P02|3F000")) {
        return false;
      }
      if (state.startsWith("22")) {
        return true;
      }
      throw e;
    }
  }
}
