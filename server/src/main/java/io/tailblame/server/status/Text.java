package io.tailblame.server.status;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.server.config.Units;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Builds a status for people to read. */
public final class Text {
  public static final String NO_DATA = "-";

  private final StringBuilder out = new StringBuilder();
  private final List<String[]> rows = new ArrayList<>();
  private final Map<Integer, String> endings = new HashMap<>();

  public Text line(String line) {
    endTable();
    out.append(line).append('\n');
    return this;
  }

  /** Adds a row to a table, whose first column is set to the left and the rest to the right. */
  public Text row(String... cells) {
    rows.add(cells);
    return this;
  }

  /** Adds such a row, which ends in a cell of any length that is not lined up. */
  public Text rowEndingIn(String last, String... cells) {
    endings.put(rows.size(), last);
    return row(cells);
  }

  @Override
  public String toString() {
    endTable();
    return out.toString();
  }

  public static String percent(double part) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * part);
  }

  public static String count(Number number) {
    return String.format(Locale.ROOT, "%,.0f", number.doubleValue());
  }

  public static String duration(double seconds) {
    return Units.formatDuration((long) (seconds * 1e9));
  }

  static String feed(double ageSeconds, Map<String, ?> conditions) {
    return conditions.containsKey(Condition.IMMUTABLE.label()) ? "immutable" : feed(ageSeconds);
  }

  static String feed(double ageSeconds) {
    if (ageSeconds < 0) {
      return "none";
    }
    return isSilent(ageSeconds) ? "SILENT" : duration(ageSeconds);
  }

  static boolean isSilent(double feedAgeSeconds) {
    return feedAgeSeconds >= BackendObservation.SILENT_FEED_NANOS / 1e9;
  }

  static String silentFeed(String backend, Map<String, ?> conditions) {
    return backend
        + (conditions.containsKey(Condition.LONGER_BOUND.label())
            ? "'s feed is silent, so its values are served unchecked for up to its max_staleness"
            : "'s feed is silent, so its lookups go to the backend until the feed is back");
  }

  static String words(String label) {
    return label.replace('_', ' ');
  }

  /** Adds a table of why each backend was fetched, from its counters by their labels. */
  void addFetchCauses(String title, Map<String, Map<String, ? extends Number>> counters) {
    row(causesRow(title, FetchCause::label));
    counters.forEach(
        (backend, its) ->
            row(
                causesRow(
                    backend,
                    cause -> count(requireNonNullElse(its.get(cause.counter().label()), 0)))));
    line("");
  }

  private static String[] causesRow(String first, Function<FetchCause, String> cell) {
    return Stream.concat(Stream.of(first), Stream.of(FetchCause.values()).map(cell))
        .toArray(String[]::new);
  }

  /** Says what a backend loses for want of a feed. */
  void noteNoFeed(String backend, double hitRatio, double expiredRatio) {
    if (percent(hitRatio + expiredRatio).equals(percent(hitRatio))) {
      line(backend + " has no feed, so nothing of it stays cached for 2 s.");
    } else {
      line(
          "%s has no feed: %s of its lookups found an entry too old to serve. With one its local hits would be up to %s, not %s."
              .formatted(
                  backend,
                  percent(expiredRatio),
                  percent(hitRatio + expiredRatio),
                  percent(hitRatio)));
    }
  }

  private void endTable() {
    for (int number = 0; number < rows.size(); number++) {
      String[] row = rows.get(number);
      for (int column = 0; column < row.length; column++) {
        int at = column;
        int width = rows.stream().mapToInt(each -> each[at].length()).max().orElse(0);
        String padding = " ".repeat(width - row[column].length());
        out.append(column == 0 ? row[column] + padding : "  " + padding + row[column]);
      }
      out.append(endings.containsKey(number) ? "  " + endings.get(number) : "").append('\n');
    }
    rows.clear();
    endings.clear();
  }
}
