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
    PageTrace.Wait failer = failed ? trace.culprit(latencyNanos, /* failed= */ true) : null;
    // A page that no backend failed may still have waited for one, until its client gave up.
    PageTrace.Wait culprit =
        failer != null ? failer : trace.culprit(latencyNanos, /* failed= */ false);
    Map<String, Long> nanosBy = nanosBy(trace, latencyNanos);
    String blame = culprit == null ? SlowPage.APP : nameOf(culprit);
    if (!failed && trace.lostMostBehind(culprit, latencyNanos)) {
      blame = SlowPage.SHARED_CONNECTION;
      culprit = null;
    } else if (culprit == null
        && nanosBy.getOrDefault(SlowPage.OPTIONAL, 0L) > nanosBy.getOrDefault(SlowPage.APP, 0L)) {
      blame = SlowPage.OPTIONAL;
      culprit = trace.optional;
    }
    String reason = failed ? errorOf(trace, failer) : "";
    return new SlowPage(
        kind,
        goalNanos,
        latencyNanos,
        failed,
        blame,
        culprit == null ? null : lookupOf(culprit),
        reason.substring(0, Math.min(reason.length(), SlowPage.MAX_FAILURE_CHARS)),
        nanosBy);
  }

  private static String errorOf(PageTrace trace, PageTrace.@Nullable Wait failer) {
    if (failer != null) {
      return failer.failure == null
          ? "its load threw"
          : String.valueOf(failer.failure.getMessage());
    }
    return trace.otherFailure.isEmpty()
        ? "no lookup failed: the page was refused, its client left, or the app failed it"
        : trace.otherFailure;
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
    parts.put(SlowPage.OPTIONAL, trace.optional == null ? 0 : trace.optional.blockingNanos);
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
