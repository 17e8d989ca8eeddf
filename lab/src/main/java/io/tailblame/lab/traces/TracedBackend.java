package io.tailblame.lab.traces;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.traces.SpanReader.TracedSpan;
import io.tailblame.lab.traces.TracedCall.Purpose;
import io.tailblame.server.config.Units;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.DoubleStream;

/** What the traces show of one backend. For one thread at a time. */
final class TracedBackend {
  static final int GUESSED_BYTES = 2048;

  /**
   * It has served the most calls that were seen at once, and is taken to have this much in hand.
   */
  static final double SPARE_WORKERS = 1.5;

  private static final double MAX_SIGMA = 2;
  private static final long LEAST_SERVICE_NANOS = 10_000;

  final String name;
  private final Map<String, Integer> ids = new HashMap<>();

  /** By id less one, with 0 where no span gave a size. */
  private final List<Integer> sizes = new ArrayList<>();

  private final List<TracedSpan> fetches = new ArrayList<>();
  private long lookups;
  private long writes;
  private long keyless;

  TracedBackend(String name) {
    this.name = name;
  }

  /** Notes a page's lookup, and returns its key's id. */
  int lookUp(TracedSpan span, TracedCall call) {
    lookups++;
    if (call.purpose() == Purpose.FETCH) {
      fetches.add(span);
    }
    int id = ids.computeIfAbsent(call.key(), key -> ids.size() + 1);
    if (id > sizes.size()) {
      sizes.add(0);
    }
    sizes.set(id - 1, Math.max(sizes.get(id - 1), call.sizeBytes()));
    return id;
  }

  void noteWrite() {
    writes++;
  }

  void noteKeyless() {
    keyless++;
  }

  boolean canBeReplayed() {
    return !fetches.isEmpty();
  }

  /** Returns each key's size, with the median for those that no span gave. */
  List<Integer> sizes() {
    int median = medianBytes();
    return sizes.stream().map(size -> size == 0 ? median : size).toList();
  }

  private int medianBytes() {
    List<Integer> known = sizes.stream().filter(size -> size > 0).sorted().toList();
    return known.isEmpty() ? GUESSED_BYTES : known.get(known.size() / 2);
  }

  /** Returns what the user should know was left out or guessed. */
  List<String> caveats() {
    List<String> caveats = new ArrayList<>();
    if (keyless > 0) {
      caveats.add(keyless + " calls are left out, since they have no key; give them a cache.key");
    }
    if (lookups > 0 && fetches.isEmpty()) {
      caveats.add("it is left out, since no lookup missed and so its speed is unknown");
    } else if (lookups > 0 && sizes.stream().allMatch(size -> size == 0)) {
      caveats.add("no span gives a size, so values count as " + Units.formatSize(GUESSED_BYTES));
    }
    return caveats.stream().map(caveat -> name + ": " + caveat).toList();
  }

  /** Returns its entry in a scenario. */
  String describe(long pages, double seconds) {
    double[] logs =
        fetches.stream()
            .mapToDouble(
                it ->
                    Math.log(
                        (double) Math.max(LEAST_SERVICE_NANOS, it.endNanos() - it.startNanos())))
            .toArray();
    double mean = DoubleStream.of(logs).sum() / logs.length;
    double variance = DoubleStream.of(logs).map(it -> Math.pow(it - mean, 2)).sum() / logs.length;
    return String.format(
        Locale.ROOT,
        "{name: \"%s\", feed: true, workers: %d, service: %.2fms, service_sigma: %.2f,"
            + " writes_per_second: %.2f, lookups: %d, keys: %d, zipf: 1, value: %dB}",
        name,
        (int) Math.ceil(SPARE_WORKERS * mostAtOnce()),
        Math.exp(mean) / 1e6,
        Math.min(MAX_SIGMA, Math.sqrt(variance)),
        writes / seconds,
        Math.max(1, lookups / pages),
        ids.size(),
        Math.min(medianBytes(), BackendSpec.MAX_VALUE_BYTES));
  }

  private int mostAtOnce() {
    long[] starts = fetches.stream().mapToLong(TracedSpan::startNanos).sorted().toArray();
    long[] ends = fetches.stream().mapToLong(TracedSpan::endNanos).sorted().toArray();
    int most = 0;
    for (int started = 0, ended = 0; started < starts.length; started++) {
      while (ends[ended] < starts[started]) {
        ended++;
      }
      most = Math.max(most, started + 1 - ended);
    }
    return most;
  }
}
