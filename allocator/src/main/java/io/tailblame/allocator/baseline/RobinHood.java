package io.tailblame.allocator.baseline;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.allocator.plan.Split;
import io.tailblame.policy.Allocation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The {@code robinhood} baseline, after Berger et al., OSDI 2018. Each period it taxes every
 * partition, and pays that out in proportion to how often each backend finished last among the
 * pages ranked p98.5 to p99.5. A backend that has not filled its space is paid nothing, and with
 * nobody to pay nothing moves.
 */
public final class RobinHood implements Allocator {
  private static final double FLOOR = 0.001;
  private static final double MAX_LIMIT_OVER_FILLED = 1.3;

  private AllocatorSettings settings;
  private final Map<String, double[]> blocked = new HashMap<>();
  private double[] pages = Latencies.empty();
  private double seconds;

  /** Shares go out rounded down. Starting each period from those would slowly leak the cache. */
  private double[] exact = new double[0];

  public RobinHood(AllocatorSettings settings) {
    this.settings = settings;
  }

  @Override
  public void configure(AllocatorSettings next) {
    settings = next;
  }

  @Override
  public Decision step(Observation observation, Allocation current) {
    var split = new Split(settings, observation, current);
    if (split.size() == 0) {
      return Decision.keep(current);
    }
    if (current.mode() != Allocation.Mode.HARD) {
      exact = split.configured();
      Allocation first = split.hard(exact);
      return new Decision(first, split.moves(current, first, i -> "its first share"), Map.of());
    }
    if (exact.length != split.size() || !split.hard(exact).shares().equals(current.shares())) {
      exact = inherit(split, current);
    }
    collect(observation);
    double[] blame = new double[split.size()];
    if ((seconds + observation.seconds() / 2) * 1e9 >= settings.taxPeriodNanos()) {
      Arrays.setAll(blame, i -> payableBlame(observation, split.names().get(i), exact[i]));
      blocked.clear();
      pages = Latencies.empty();
      seconds = 0;
    }
    double total = Arrays.stream(blame).sum();
    if (total > 0) {
      tax(blame, total);
      exact = split.fit(exact, Math.min(1, Arrays.stream(exact).sum()));
    }
    Allocation next = split.hard(exact);
    return new Decision(next, split.moves(current, next, i -> reason(blame[i], total)), Map.of());
  }

  /** A new backend gets its configured share, and the others divide the rest as they do now. */
  private static double[] inherit(Split split, Allocation current) {
    double[] parts = split.parts(current);
    double[] configured = split.configured();
    IntPredicate isNew = i -> !current.shares().containsKey(split.names().get(i));
    double theirs =
        IntStream.range(0, parts.length)
            .filter(isNew.negate())
            .mapToDouble(i -> configured[i])
            .sum();
    double held = Arrays.stream(parts).sum();
    Arrays.setAll(
        parts, i -> isNew.test(i) || held == 0 ? configured[i] : parts[i] * theirs / held);
    return parts;
  }

  private void collect(Observation observation) {
    double weight = observation.seconds();
    seconds += weight;
    observation.pages().addTo(pages, weight);
    observation
        .backends()
        .forEach(
            (name, backend) ->
                backend
                    .blocked()
                    .addTo(blocked.computeIfAbsent(name, n -> Latencies.empty()), weight));
  }

  private double payableBlame(Observation observation, String name, double part) {
    BackendObservation backend = observation.backends().get(name);
    double[] its = blocked.get(name);
    if (backend == null
        || its == null
        || part * observation.capacityBytes() > MAX_LIMIT_OVER_FILLED * backend.heldBytes()) {
      return 0;
    }
    return new Latencies(pages).tailShare(new Latencies(its));
  }

  private void tax(double[] blame, double total) {
    double pot = 0;
    for (int i = 0; i < exact.length; i++) {
      double due = Math.max(0, Math.min(settings.tax() * exact[i], exact[i] - FLOOR));
      exact[i] -= due;
      pot += due;
    }
    for (int i = 0; i < exact.length; i++) {
      exact[i] += pot * blame[i] / total;
    }
  }

  private static String reason(double blame, double total) {
    return blame > 0
        ? String.format(Locale.ROOT, "paid %.0f%% of the tax, for its blame", 100 * blame / total)
        : total > 0 ? "taxed" : "the backends have changed";
  }
}
