package io.tailblame.allocator.overload;

import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.model.MissRisk;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.Share;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the backends that have room for fetches which no lookup waits for, and how many refetches a
 * second each server may send them.
 *
 * <pre>
 * needed   = fetches − refetches
 * capacity = the most that it has served with no queue ÷ its present slowdown
 * risk     = the chance that one of its misses makes a page slow
 * room     = (⅔, or up to 0.9 as the risk nears 1) × capacity − needed
 * ration   = ⅛ × what all backends need × its part of the fleet's fetches of changed keys
 * worth    = 100 × risk × its fetches of changed keys, and at most half of what the cache saves it
 * grant    = min(room, max(ration, worth)) ÷ servers, if there is room
 * </pre>
 *
 * <p>Room keeps refetches from making a queue. The ration insures every backend against a slow
 * spell, at a small cost. Where misses make pages slow as things are, refetches are worth more than
 * that, and a short queue does little further harm.
 *
 * <p>A backend is given more than it has been seen to serve only if every miss there risks the
 * goal, and it has never queued. It then gets an eighth more at a time.
 */
final class Grants {
  private static final double USABLE = 2 / 3.0;
  private static final double USABLE_IF_ALL_MISSES_ARE_LATE = 0.9;
  private static final double RATION = 0.125;

  /** Unpooled servers each refetch for themselves, and have no other cure for these misses. */
  private static final double UNPOOLED_RATION = 0.5;

  /**
   * Refetches count among the changed keys, so from a risk of 1% a grant grows to fill the room.
   */
  private static final double FETCHES_FOR_A_SLOW_PAGE = 100;

  /** Whatever the risk, a backend keeps the rest of the relief that the cache gives it. */
  private static final double MOST_OF_SAVED = 0.5;

  private static final double PROBE = 1.125;

  /** With a median of this part of the goal, a backend's slower answers miss it. */
  private static final double RISKY_OF_GOAL = 0.25;

  /** Older reports say too little of the room that there is now. */
  private static final double OLDEST_SECONDS = 3;

  private Grants() {}

  /** Takes what is known of the backends that have no fetch budget, and returns their grants. */
  static Map<String, Float> of(
      Map<String, LatencyModel> speeds,
      Map<String, Share> shares,
      Observation fleet,
      AllocatorSettings settings) {
    if (!fleet.isMostlyHeard() || fleet.ageSeconds() > OLDEST_SECONDS) {
      return Map.of();
    }
    // A crawl earns no refetches, though its fetches do use up the room for them.
    double allNeeded =
        fleet.backends().values().stream()
            .map(BackendObservation::lessOverlooked)
            .mapToDouble(Grants::needed)
            .sum();
    double allChanged = fleet.backends().values().stream().mapToDouble(Grants::changed).sum();
    long goalNanos = settings.goalNanos();
    var risks = new MissRisk(fleet, settings.pages(), (double) goalNanos);
    Map<String, Float> grants = new HashMap<>();
    fleet
        .backends()
        .forEach(
            (name, backend) -> {
              LatencyModel speed = speeds.get(name);
              if (speed == null || speed.isQueueing()) {
                return;
              }
              double risk = risks.of(name, backend, speed);
              double proven = usable(speed, risk) - needed(backend);
              double room =
                  mayProbe(speed, goalNanos) ? probed(speed, backend) - needed(backend) : proven;
              double ration = ration(shares.get(name)) * allNeeded * changed(backend) / allChanged;
              // A backend that has slowed is near its ceiling, so only its ration is risked on a
              // probe.
              double forTail = Math.min(worth(backend, risk), speed.slowdown() > 1 ? proven : room);
              if (room > 0) {
                double grant = Math.max(Math.min(room, ration), forTail);
                grants.put(name, (float) (grant / fleet.serversKnown()));
              }
            });
    return grants;
  }

  /** A share is prefetched only where misses that space cannot cure do harm. */
  private static double ration(@Nullable Share share) {
    return share != null && share.prefetched() && !share.pooled() ? UNPOOLED_RATION : RATION;
  }

  private static double worth(BackendObservation backend, double risk) {
    double saved = backend.perSecond(Counter.LOOKUPS) - needed(backend);
    return Math.min(FETCHES_FOR_A_SLOW_PAGE * risk * changed(backend), MOST_OF_SAVED * saved);
  }

  private static double usable(LatencyModel speed, double risk) {
    return (USABLE + risk * (USABLE_IF_ALL_MISSES_ARE_LATE - USABLE)) * capacity(speed);
  }

  private static boolean mayProbe(LatencyModel speed, long goalNanos) {
    return speed.usualNanos() * speed.slowdown() > RISKY_OF_GOAL * goalNanos
        && !speed.hasKnownCeiling();
  }

  private static double probed(LatencyModel speed, BackendObservation backend) {
    return PROBE * Math.max(capacity(speed), backend.perSecond(Counter.FETCHES));
  }

  private static double capacity(LatencyModel speed) {
    return speed.provenPerSecond() / speed.slowdown();
  }

  private static double needed(BackendObservation backend) {
    return Math.max(0, backend.perSecond(Counter.FETCHES) - backend.perSecond(Counter.REFETCHES));
  }

  /** Counts one more, so that a backend whose changed keys are seldom read can make a start. */
  private static double changed(BackendObservation backend) {
    return 1 + backend.perSecond(Counter.CHANGE_FETCHES) + backend.perSecond(Counter.REFETCHES);
  }
}
