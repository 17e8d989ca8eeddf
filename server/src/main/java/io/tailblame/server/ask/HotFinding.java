package io.tailblame.server.ask;

import static java.util.stream.Collectors.toMap;

import io.tailblame.internal.watch.KeyRates;
import io.tailblame.server.config.Units;
import io.tailblame.server.status.Text;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The fleet's busiest keys of the last half minute, by three measures. */
public record HotFinding(Turnout servers, List<Row> byReads, List<Row> byFetches, List<Row> byBytes)
    implements Finding {
  /**
   * One key, summed over the servers that answered.
   *
   * @param samples how many reads and fetches its rates were estimated from
   */
  public record Row(
      String key,
      double readsPerSecond,
      double fetchesPerSecond,
      double bytesPerSecond,
      int samples) {}

  static Collection<KeyRates> sum(Collection<List<KeyRates>> answers) {
    return answers.stream()
        .flatMap(List::stream)
        .collect(toMap(KeyRates::id, rates -> rates, KeyRates::plus))
        .values();
  }

  static HotFinding of(Turnout servers, Collection<KeyRates> sums, int limit) {
    return new HotFinding(
        servers,
        top(sums, KeyRates::reads, limit),
        top(sums, KeyRates::fetches, limit),
        top(sums, KeyRates::bytes, limit));
  }

  private static List<Row> top(
      Collection<KeyRates> sums, ToDoubleFunction<KeyRates> by, int limit) {
    return KeyRates.top(sums, by, limit).stream()
        .map(
            it ->
                new Row(
                    new KeyName(it.backend(), it.key()).toString(),
                    it.reads(),
                    it.fetches(),
                    it.bytes(),
                    it.samples()))
        .toList();
  }

  @Override
  public boolean succeeded() {
    return servers.answered() > 0;
  }

  @Override
  public String describe() {
    Text text = new Text();
    if (succeeded()) {
      addTable(text, "reads", byReads);
      addTable(text, "fetches", byFetches);
      addTable(text, "bytes", byBytes);
    }
    return servers.addTo(text, "answered").toString();
  }

  private static void addTable(Text text, String measure, List<Row> rows) {
    if (rows.isEmpty()) {
      text.line("No " + measure + " were sampled in the last 30 s.").line("");
      return;
    }
    text.rowEndingIn(
        "keys with the most " + measure, "", "reads/s", "fetches/s", "bytes/s", "samples");
    for (Row row : rows) {
      text.rowEndingIn(
          row.key(),
          "",
          rate(row.readsPerSecond()),
          rate(row.fetchesPerSecond()),
          Units.formatSize(Math.round(row.bytesPerSecond())),
          Text.count(row.samples()));
    }
    text.line("");
  }

  private static String rate(double perSecond) {
    return perSecond < 10 ? String.format(Locale.ROOT, "%.2f", perSecond) : Text.count(perSecond);
  }
}
