package io.tailblame.sources.postgres;

import io.tailblame.sources.postgres.Transactions.TimeLimit;
import io.tailblame.sources.postgres.Transactions.Transaction;
import io.tailblame.sources.support.Refusal;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.core.Parser;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;

/** Finds the keys over which a query raises an error, in one round trip however many they are. */
final class BadRows {
  /** A block takes no parameters, so it gets them as settings. It reports each key's place. */
  private static final String SEARCH =
      """
      SELECT set_config('tailblame.query', ?, true), set_config('tailblame.keys', ?::text[]::text, true),
        set_config('tailblame.most', ?, true);
      DO $$ DECLARE
        keys text[] := current_setting('tailblame.keys');
        most int := current_setting('tailblame.most');
        place int := 1;
        size int := (most + 1) / 2;
      BEGIN
        WHILE place <= cardinality(keys) LOOP
          BEGIN
            EXECUTE current_setting('tailblame.query') USING keys[place : place + size - 1];
            place := place + size;
            size := least(2 * size, most);
          EXCEPTION
            WHEN insufficient_resources OR lock_not_available THEN RAISE;
            WHEN OTHERS THEN
              IF size > 1 THEN
                size := (size + 1) / 2;
              ELSE
                RAISE INFO USING MESSAGE = SQLERRM, ERRCODE = SQLSTATE, DETAIL = place, HINT = 'tailblame';
                place := place + 1;
              END IF;
          END;
        END LOOP;
      END $$
      """;

  private BadRows() {}

  /**
   * Returns the reason for each such key. It finds none if the user may not use PL/pgSQL.
   *
   * @param sql takes an array of text as its one parameter
   * @param mostKeys how many it can take at once
   */
  static Map<String, String> find(
      Transactions transactions, String sql, int mostKeys, List<String> keys, TimeLimit limit)
      throws SQLException, Refusal {
    String numbered = Parser.parseJdbcSql(sql, true, true, false, false, false).get(0).nativeSql;
    List<Object> parameters =
        List.of(numbered, keys.toArray(String[]::new), Integer.toString(mostKeys));
    Map<String, String> reasons = new HashMap<>();
    try (Transaction search = transactions.run(SEARCH, parameters, limit)) {
      for (SQLWarning note = search.results().notes(); note != null; note = note.getNextWarning()) {
        var said = note instanceof PSQLWarning warning ? warning.getServerErrorMessage() : null;
        if (said != null && "tailblame".equals(said.getHint())) {
          String key = keys.get(Integer.parseInt(Database.detail(note)) - 1);
          reasons.put(key, Database.reasonFor(new PSQLException(said)));
        }
      }
    } catch (SQLException e) {
      if (!transactions.blamesStatement(e)) {
        throw e;
      }
    }
    return reasons;
  }
}
