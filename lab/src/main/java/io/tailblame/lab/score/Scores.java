package io.tailblame.lab.score;

import io.tailblame.lab.check.Verdict;
import io.tailblame.lab.scenario.Scenario;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Adds up what happens in a run. Times count from its start. Any thread may call it.
 *
 * <p>Windows are laid out from the end of the warm-up, in both directions. Latencies are kept in
 * microseconds: to 1% for a window or a server, and to 0.1% for the run. Which pages are slow is
 * counted exactly.
 */
public final class Scores {
  private enum Count {
    PAGES,
    GOOD_PAGES,
    SLOW_PAGES,
    FAILED_PAGES,
    LOOKUPS,
    FAILED_LOOKUPS,
    FETCHES,
    FETCHED_BYTES,
    PEER_BYTES,
    ZONE_BYTES
  }

  private final Scenario scenario;
  private final int warmupWindows;
  private final Map<Count, long[]> counts = new EnumMap<>(Count.class);
  private final Histogram[] byWindow;
  private final Histogram[] byServer;
  private final Histogram overall = new Histogram(3);

  public Scores(Scenario scenario) {
    this.scenario = scenario;
    warmupWindows = windowsIn(scenario.warmupNanos());
    byWindow = new Histogram[warmupWindows + windowsIn(scenario.durationNanos())];
    Arrays.setAll(byWindow, window -> new Histogram(2));
    byServer = new Histogram[scenario.servers()];
    Arrays.setAll(byServer, server -> new Histogram(2));
  }

  private int windowsIn(long nanos) {
    return (int) -Math.floorDiv(-nanos, scenario.windowNanos());
  }

  /** Returns how many windows the run has, those of the warm-up included. */
  public int windows() {
    return byWindow.length;
  }

  /** Returns when a window ends. Its pages are all in once the deadline has passed too. */
  public long windowEndNanos(int window) {
    long nanos = scenario.warmupNanos() + (window + 1L - warmupWindows) * scenario.windowNanos();
    return Math.min(nanos, scenario.endNanos());
  }

  private int windowAt(long nanos) {
    return warmupWindows
        + (int) Math.floorDiv(nanos - scenario.warmupNanos(), scenario.windowNanos());
  }

  /** Adds a page, timed from its scheduled arrival to its last lookup. */
  public synchronized void page(
      int server, long arrivalNanos, long latencyNanos, int lookups, int failedLookups) {
    if (!inRun(arrivalNanos)) {
      return;
    }
    int window = windowAt(arrivalNanos);
    long nanos = Math.max(latencyNanos, failedLookups > 0 ? scenario.deadlineNanos() : 0);
    count(Count.PAGES, window, 1);
    count(Count.GOOD_PAGES, window, failedLookups == 0 && nanos <= scenario.goalNanos() ? 1 : 0);
    count(Count.SLOW_PAGES, window, nanos > scenario.goalNanos() ? 1 : 0);
    count(Count.FAILED_PAGES, window, failedLookups > 0 ? 1 : 0);
    count(Count.LOOKUPS, window, lookups);
    count(Count.FAILED_LOOKUPS, window, failedLookups);
    byWindow[window].recordValue(nanos / 1000);
    if (window >= warmupWindows) {
      byServer[server].recordValue(nanos / 1000);
      overall.recordValue(nanos / 1000);
    }
  }

  /** Adds keys that backends were asked for at a time, and the bytes of those that they served. */
  public synchronized void fetched(long nanos, long keys, long bytes) {
    if (inRun(nanos)) {
      count(Count.FETCHES, windowAt(nanos), keys);
      count(Count.FETCHED_BYTES, windowAt(nanos), bytes);
    }
  }

  /** Adds bytes that servers sent to each other at a time, and those of them that crossed zones. */
  public synchronized void peerBytes(long nanos, long bytes, long zoneBytes) {
    if (inRun(nanos)) {
      count(Count.PEER_BYTES, windowAt(nanos), bytes);
      count(Count.ZONE_BYTES, windowAt(nanos), zoneBytes);
    }
  }

  private boolean inRun(long nanos) {
    return nanos >= 0 && nanos < scenario.endNanos();
  }

  private long[] row(Count count) {
    return counts.computeIfAbsent(count, unused -> new long[windows()]);
  }

  private void count(Count count, int window, long amount) {
    row(count)[window] += amount;
  }

  /** Returns what is known so far of one window, numbered from 0. */
  public synchronized Window window(int window) {
    return new Window(
        window == 0 ? 0 : windowEndNanos(window - 1),
        window >= warmupWindows,
        row(Count.PAGES)[window],
        row(Count.SLOW_PAGES)[window],
        row(Count.FAILED_PAGES)[window],
        millis(byWindow[window], 50),
        millis(byWindow[window], 99),
        ratio(row(Count.FETCHES)[window], row(Count.LOOKUPS)[window]));
  }

  public synchronized Summary summary(Verdict verdict) {
    List<Window> all = IntStream.range(0, windows()).mapToObj(this::window).toList();
    List<Window> scored = all.subList(warmupWindows, all.size());
    int breach = 0;
    int longestBreach = 0;
    for (Window window : scored) {
      breach = window.overGoal() ? breach + 1 : 0;
      longestBreach = Math.max(longestBreach, breach);
    }
    double seconds = scenario.durationNanos() / 1e9;
    double fleetBytes = (double) scenario.servers() * scenario.cacheBytes();
    long fetchedBytes = scored(Count.FETCHED_BYTES);
    return new Summary(
        ratio(scored.stream().filter(Window::overGoal).count(), scored.size()),
        ratio(scored(Count.SLOW_PAGES), scored(Count.PAGES)),
        millis(overall, 99),
        ratio(scored(Count.FETCHES), scored(Count.LOOKUPS)),
        fetchedBytes == 0 ? null : fleetBytes * seconds / fetchedBytes,
        millis(overall, 50),
        millis(overall, 99.9),
        Arrays.stream(byServer).mapToDouble(server -> millis(server, 99)).max().orElse(0),
        ratio(scored(Count.FAILED_PAGES), scored(Count.PAGES)),
        Math.min(seconds, longestBreach * (scenario.windowNanos() / 1e9)),
        scored(Count.GOOD_PAGES) / seconds,
        (scored(Count.LOOKUPS) - scored(Count.FAILED_LOOKUPS)) / seconds,
        ratio(scored(Count.PEER_BYTES), scored(Count.LOOKUPS)),
        ratio(scored(Count.ZONE_BYTES), scored(Count.LOOKUPS)),
        all,
        verdict);
  }

  private long scored(Count count) {
    return Arrays.stream(row(count), warmupWindows, windows()).sum();
  }

  private static double ratio(long part, long whole) {
    return whole == 0 ? 0 : part / (double) whole;
  }

  private static double millis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }
}
