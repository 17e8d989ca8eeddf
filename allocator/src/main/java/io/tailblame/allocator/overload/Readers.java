package io.tailblame.allocator.overload;

import static java.util.Comparator.comparingDouble;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.PageKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The kinds of page that read one backend, and how quick they need it to be. All their fetches wait
 * in one queue there, so the tightest of them sets the aim. Minor kinds have no say.
 */
final class Readers {
  /** The aim is at most this part of the deadline, or a steered queue would fail every lookup. */
  private static final double SAFE_OF_DEADLINE = 0.8;

  /** A miss times out a tenth early. */
  private static final double FAILING_OF_DEADLINE = 0.9;

  private static final double MEMORY_SECONDS = 30;

  /** A kind whose lookups have faded to so few no longer reads the backend. */
  private static final double FEWEST_LOOKUPS = 0.5;

  /** One kind. If its deadline is not known, that is 0 and its aim stands for it. */
  private record Reader(long goalNanos, long deadlineNanos, double lookups) {
    double aimNanos() {
      // Steering toward a wait at which servers give way would flood the backend and starve it.
      double nanos = (double) Math.max(goalNanos, 2 * Allocation.briefWaitNanos(deadlineNanos));
      return deadlineNanos > 0 ? Math.min(nanos, SAFE_OF_DEADLINE * deadlineNanos) : nanos;
    }

    double failingNanos() {
      return deadlineNanos > 0 ? FAILING_OF_DEADLINE * deadlineNanos : aimNanos();
    }
  }

  private final Map<String, Double> recentLookups = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();

  /** Takes a round. Until some kind is seen to read the backend, the first kind stands for all. */
  void learn(String backend, AllocatorSettings settings, Observation fleet) {
    long deadlineNanos = settings.rule(backend).deadlineNanos();
    Map<String, Double> before = Map.copyOf(recentLookups);
    recentLookups.clear();
    readers.clear();
    for (PageKind kind : settings.pages().all()) {
      double lookups =
          before.getOrDefault(kind.name(), 0.0) * Math.exp(-fleet.seconds() / MEMORY_SECONDS)
              + fleet.kind(kind.name()).lookupsPerSecond(backend) * fleet.seconds();
      if (lookups > FEWEST_LOOKUPS && settings.pages().rankOf(kind) >= 0) {
        recentLookups.put(kind.name(), lookups);
        readers.add(new Reader(kind.goalNanos(), kind.deadlineOr(deadlineNanos), lookups));
      }
    }
    if (readers.isEmpty()) {
      readers.add(
          new Reader(settings.goalNanos(), settings.pages().main().deadlineOr(deadlineNanos), 0));
    }
  }

  /** Returns the tightest aim. A kind that even the usual latency would fail has no say. */
  double aimNanos(double usualNanos) {
    return readers.stream()
        .filter(reader -> reader.failingNanos() > usualNanos)
        .mapToDouble(Reader::aimNanos)
        .reduce(busiest().aimNanos(), Math::min);
  }

  /** Returns the latency at which the busiest kind's lookups fail. */
  double failingNanos() {
    return busiest().failingNanos();
  }

  private Reader busiest() {
    return Collections.max(readers, comparingDouble(Reader::lookups));
  }
}
