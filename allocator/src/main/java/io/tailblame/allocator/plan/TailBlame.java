package io.tailblame.allocator.plan;

import io.tailblame.allocator.model.FleetForecast;
import io.tailblame.allocator.model.FleetModel;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code tail-blame} policy: space goes where it removes the most harm to the tail.
 *
 * <p>Each step has three parts. {@link FleetModel} learns about each backend. {@link ShareBounds}
 * works out the cost of one more miss there, and the bounds that its space must keep to. {@link
 * ShareSolver} sets those out as terms. Each server's store then keeps the entries that save the
 * most cost for each byte, so it is the store that picks the donors.
 */
public final class TailBlame implements Allocator {
  /** If no share would move by this much, it is not worth a new policy on every server's disk. */
  private static final int LEAST_MOVE_MILLIONTHS = 50;

  /** Nor is it if no cost would change by this factor. */
  private static final double LEAST_COST_CHANGE = 1.05;

  private static final double REPEATED = 0.9;

  private AllocatorSettings settings;
  private final FleetModel fleet = new FleetModel();
  private final ReachPlanner reaches = new ReachPlanner();
  private double lastAgeSeconds = Double.POSITIVE_INFINITY;

  public TailBlame(AllocatorSettings settings) {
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
    // Reports that have only grown older are the last ones over again.
    boolean repeated = observation.ageSeconds() - lastAgeSeconds > REPEATED * observation.seconds();
    lastAgeSeconds =
        observation.serversHeard() > 0 ? observation.ageSeconds() : Double.POSITIVE_INFINITY;
    if (repeated
        || observation.allPagesPerSecond() * observation.seconds() * observation.capacityBytes()
            <= 0) {
      return withoutNews(split, observation, current);
    }
    Set<String> paced = new HashSet<>(current.fetchBudgets().keySet());
    observation
        .backends()
        .forEach(
            (name, backend) -> {
              if (backend.isPriced()) {
                paced.add(name);
              }
            });
    FleetForecast outlook =
        fleet.learn(
            observation, split.names(), paced, (double) settings.goalNanos(), settings.pages());
    List<ShareBounds> bounds = new ArrayList<>();
    for (String name : split.names()) {
      Share share = current.mode() == Mode.SHARED ? null : current.shares().get(name);
      var its =
          new ShareBounds(
              fleet.of(name), settings.rule(name), settings.mayPool(name), share, outlook);
      its.foresee(observation.seconds());
      bounds.add(its);
    }
    var solver = new ShareSolver(bounds, observation, outlook);
    Allocation sold =
        split.allocation(Mode.LENDING, backend -> solver.share(backend, settings.prefetching()));
    Allocation next = isLawful(split, current) && isNear(current, sold) ? current : sold;
    return explain(split, bounds, solver, current, next)
        .withReaches(reaches.step(observation, fleet, paced));
  }

  @Override
  public byte[] learned() {
    return fleet.toBytes();
  }

  @Override
  public void restore(byte[] learned) {
    if (learned.length > 0) {
      fleet.restore(learned);
    }
  }

  /**
   * Keeps the split in force. With no pages there is no telling what a donor can bear, so one that
   * breaks the operator's rules is mended only if that takes nothing from anybody.
   */
  private Decision withoutNews(Split split, Observation observation, Allocation current) {
    double[] shares =
        split.fit(covers(split, current) ? split.parts(current) : split.configured(), 1);
    boolean harmless =
        observation.serversHeard() == 0
            ? current.shares().isEmpty()
            : IntStream.range(0, split.size())
                .allMatch(i -> observation.heldPart(split.names().get(i)) <= shares[i]);
    if (isLawful(split, current) || !harmless) {
      return Decision.keep(current);
    }
    Allocation next = split.fixed(Mode.LENDING, shares);
    return new Decision(
        next, split.moves(current, next, i -> "set by the configuration"), Map.of());
  }

  private static Decision explain(
      Split split,
      List<ShareBounds> bounds,
      ShareSolver solver,
      Allocation current,
      Allocation next) {
    List<Decision.Move> moves = new ArrayList<>();
    Map<String, Integer> ideal = new HashMap<>();
    Map<String, Decision.FetchForecast> forecasts = new HashMap<>();
    for (int i = 0; i < split.size(); i++) {
      String name = split.names().get(i);
      int from = Split.millionths(current, name);
      int to = Split.millionths(next, name);
      if (from != to || bounds.get(i).isBeyondHelp()) {
        String reason =
            bounds.get(i).reason(Split.part(from), Split.part(to), solver.costOverMean(i));
        moves.add(new Decision.Move(name, from, to, reason));
      }
      ideal.put(name, Split.millionths(solver.ideal[i]));
      forecasts.put(name, bounds.get(i).forecast());
    }
    return new Decision(next, moves, ideal, forecasts);
  }

  private static boolean covers(Split split, Allocation allocation) {
    return allocation.mode() == Mode.LENDING
        && allocation.shares().keySet().containsAll(split.names());
  }

  private boolean isLawful(Split split, Allocation allocation) {
    return covers(split, allocation)
        && allocation.shares().entrySet().stream()
            .allMatch(e -> isLawful(e.getKey(), e.getValue()));
  }

  private boolean isLawful(String name, Share share) {
    BackendRule rule = settings.rule(name);
    return share.pooled() == settings.mayPool(name)
        && share.millionths() >= Split.millionths(rule.floor())
        && share.millionths() <= Split.millionths(rule.ceiling())
        && share.terms().leastMillionths() >= Split.millionths(rule.floor())
        && share.terms().mostMillionths() <= Split.millionths(rule.ceiling());
  }

  private static boolean isNear(Allocation one, Allocation other) {
    return one.shares().entrySet().stream()
        .allMatch(entry -> isNear(entry.getValue(), other.shares().get(entry.getKey())));
  }

  private static boolean isNear(Share one, @Nullable Share other) {
    return other != null
        && one.prefetched() == other.prefetched()
        && isNear(one.millionths(), other.millionths())
        && isNear(one.copyMillionths(), other.copyMillionths())
        && isNear(one.terms().leastMillionths(), other.terms().leastMillionths())
        && isNear(one.terms().mostMillionths(), other.terms().mostMillionths())
        && isAlike(one.terms().missCost(), other.terms().missCost());
  }

  private static boolean isNear(int millionths, int other) {
    return Math.abs(millionths - other) < LEAST_MOVE_MILLIONTHS;
  }

  private static boolean isAlike(float cost, float other) {
    return Math.max(cost, other) < LEAST_COST_CHANGE * Math.min(cost, other);
  }
}
