package io.tailblame.internal.stats;

import io.tailblame.data.Key;
import io.tailblame.internal.watch.SlowPage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the story of a slow page from its finished trace. No other page runs this code. */
final class PageStory {
  private PageStory() {}

  static SlowPage of(
      PageTrace trace, String kind, long goalNanos, long latencyNanos, boolean failed) {
    PageTrace.Wait culprit = trace.culprit(latencyNanos, failed);
    boolean behind = !failed && trace.lostMostBehind(culprit, latencyNanos);
    Map<String, Long> nanosBy = nanosBy(trace, latencyNanos);
    boolean optional =
        !failed
            && nanosBy.getOrDefault(SlowPage.OPTIONAL, 0L) > nanosBy.getOrDefault(SlowPage.APP, 0L);
    String blame =
        behind
            ? SlowPage.SHARED_CONNECTION
            : culprit != null ? nameOf(culprit) : optional ? SlowPage.OPTIONAL : SlowPage.APP;
    Throwable failure = culprit == null || !failed ? trace.otherFailure : culprit.failure;
    String reason = failure == null ? "" : String.valueOf(failure.getMessage());
    return new SlowPage(
        kind,
        goalNanos,
        latencyNanos,
        failed,
        blame,
        behind || culprit == null ? null : lookupOf(culprit),
        reason.substring(0, Math.min(reason.length(), SlowPage.MAX_FAILURE_CHARS)),
        nanosBy);
  }

  private static SlowPage.@Nullable Lookup lookupOf(PageTrace.Wait wait) {
    Key key = wait.key;
    return key == null || key.length() > Key.MAX_BYTES
        ? null
        : new SlowPage.Lookup(wait.keyBackend, Key.wrap(key.toBytes()), wait.keyNanos);
  }

  private static Map<String, Long> nanosBy(PageTrace trace, long latencyNanos) {
    Map<String, Long> parts = new HashMap<>();
    for (PageTrace.Wait wait = trace.waits; wait != null; wait = wait.next) {
      parts.merge(nameOf(wait), wait.blockingNanos, Long::sum);
    }
    parts.put(SlowPage.SHARED_CONNECTION, trace.behindNanos);
    parts.put(SlowPage.OPTIONAL, trace.optionalNanos);
    parts.put(SlowPage.APP, latencyNanos - parts.values().stream().mapToLong(it -> it).sum());
    Map<String, Long> mostFirst = new LinkedHashMap<>();
    parts.entrySet().stream()
        .filter(part -> part.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(part -> mostFirst.put(part.getKey(), part.getValue()));
    return mostFirst;
  }

  private static String nameOf(PageTrace.Wait wait) {
    return wait.backend == null ? SlowPage.PEERS : wait.backend.name;
  }
}
