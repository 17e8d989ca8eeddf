package io.tailblame.sources.postgres;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A plan, as {@code EXPLAIN} prints it. */
record Explained(List<String> lines) {
  private static final Pattern TOTAL_COST = Pattern.compile("\\(cost=[\\d.]+\\.\\.([\\d.]+) ");

  /** The steps that a key may not get below. A subquery is shown only if it has work of its own. */
  private static final Pattern GATHERS =
      Pattern.compile(
          "( *->  )?(Partial |Finalize )?"
              + "(Subquery Scan|CTE Scan|\\w*Aggregate|Group|WindowAgg|Unique|\\w*SetOp|Limit) ");

  private static final Pattern READS =
      Pattern.compile(" *->  (Parallel |Async )?(Seq|Foreign|Index|Index Only|Bitmap Index) Scan ");

  static Explained read(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      lines.add(rows.getString(1));
    }
    return new Explained(lines);
  }

  double cost() {
    return Double.parseDouble(
        TOTAL_COST.matcher(lines.get(0)).results().findFirst().orElseThrow().group(1));
  }

  /** Returns whether some part may be worked out in full, whatever the key. */
  boolean gathersRows() {
    return gatheringSteps().findAny().isPresent();
  }

  /** Returns whether each such part looks this column's value up, and reads no table in full. */
  boolean isNarrowedBy(String column) {
    return gatheringSteps().allMatch(step -> looksUp(step, column));
  }

  private IntStream gatheringSteps() {
    return IntStream.range(0, lines.size())
        .filter(at -> GATHERS.matcher(lines.get(at)).lookingAt());
  }

  boolean showsASubquery() {
    return lines.stream().anyMatch(line -> line.contains("->  Subquery Scan "));
  }

  private boolean looksUp(int step, String column) {
    List<String> below =
        lines.stream()
            .skip(step + 1L)
            .takeWhile(line -> indent(line) > indent(lines.get(step)))
            .toList();
    List<String> lookUps = below.stream().filter(line -> line.contains("Index Cond: ")).toList();
    long reads = below.stream().filter(line -> READS.matcher(line).lookingAt()).count();
    return lookUps.size() == reads && lookUps.stream().anyMatch(line -> line.contains(column));
  }

  private static int indent(String line) {
    return line.length() - line.stripLeading().length();
  }
}
