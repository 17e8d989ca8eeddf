package io.tailblame.cluster.control;

import io.tailblame.allocator.BackendObservation;
import io.tailblame.allocator.Decision;
import io.tailblame.allocator.Observation;
import io.tailblame.attribution.Counter;
import io.tailblame.policy.Share;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one round that are worth plotting: a {@link Status} cut down to about 100 bytes a
 * backend, so that many can be kept.
 *
 * @param nanos when, on the controller's clock
 * @param coverage the heard servers' part of the fleet's pages, from 0 to 1
 * @param backends by name
 * @param moves what the allocator chose, which took effect only if the role was leading
 */
public record Snapshot(
    long nanos,
    Role role,
    @Nullable String leader,
    long policyCounter,
    int serversKnown,
    int serversHeard,
    double coverage,
    double pagesPerSecond,
    double p99Nanos,
    List<Backend> backends,
    List<Decision.Move> moves) {
  /**
   * One backend in one round.
   *
   * @param share its target, and {@code held} what it occupies, as parts of the mean server's cache
   * @param blame its part of the pages near p99
   * @param feedAgeNanos the oldest evidence of any server, or negative with no feed
   */
  public record Backend(
      String name,
      double share,
      double held,
      double blame,
      double hitRatio,
      double fetchesPerSecond,
      double fetchP99Nanos,
      long feedAgeNanos) {}

  public static Snapshot of(Status status) {
    Observation fleet = status.observation();
    return new Snapshot(
        status.nanos(),
        status.role(),
        status.leader(),
        status.policy().version().counter(),
        fleet.serversKnown(),
        fleet.serversHeard(),
        fleet.coverage(),
        fleet.pages().perSecond(),
        fleet.p99Nanos(),
        fleet.backends().entrySet().stream()
            .map(entry -> backend(status, entry.getKey(), entry.getValue()))
            .toList(),
        status.decision().moves());
  }

  private static Backend backend(Status status, String name, BackendObservation seen) {
    Observation fleet = status.observation();
    Share share = status.policy().allocation().shares().get(name);
    return new Backend(
        name,
        share == null ? 0 : (double) share.millionths() / Share.WHOLE,
        seen.heldBytes() / Math.max(1, fleet.capacityBytes()),
        fleet.blame(seen.blocked()),
        seen.hitRatio(),
        seen.perSecond(Counter.FETCHES),
        seen.fetchLatency().quantileNanos(0.99),
        seen.feedAgeNanos());
  }
}
