package io.tailblame.allocator.overload;

import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.allocator.plan.Decision.Move;
import io.tailblame.allocator.plan.Split;
import io.tailblame.policy.Allocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Adds a {@link FetchBudgetController} for each backend, and {@link Grants}, to what another
 * allocator decides about space. Every policy gets the same ones. They learn even while pacing is
 * off, so that it can be turned on in an overload.
 */
public final class BudgetedAllocator implements Allocator {
  /** Cuts stop here, at a fetch in flight for every hundred servers. */
  private static final double LEAST_BUDGET = 0.01;

  private final Allocator space;
  private final Map<String, FetchBudgetController> throttles = new HashMap<>();
  private AllocatorSettings settings;

  public BudgetedAllocator(Allocator space, AllocatorSettings settings) {
    this.space = space;
    this.settings = settings;
  }

  @Override
  public void configure(AllocatorSettings next) {
    space.configure(next);
    settings = next;
  }

  @Override
  public Decision step(Observation observation, Allocation current) {
    Decision decision = space.step(observation, current);
    if (observation.serversHeard() > 0) {
      throttles.keySet().retainAll(observation.backends().keySet());
    }
    Map<String, Float> budgets = new HashMap<>();
    Map<String, LatencyModel> unlimited = new HashMap<>();
    List<Move> moves = new ArrayList<>(decision.moves());
    observation
        .backends()
        .forEach(
            (name, backend) -> {
              double before = current.fetchBudgets().getOrDefault(name, 0f);
              if (!throttles.containsKey(name) && backend.heldPart() == 0) {
                before = 0; // An earlier controller's, which may have lapsed long ago.
              }
              FetchBudgetController throttle =
                  throttles.computeIfAbsent(name, n -> new FetchBudgetController());
              throttle.readers.learn(name, settings, observation);
              float budget = (float) throttle.next(before, backend, observation);
              if (settings.pacing() && budget > 0 && Float.isFinite(budget)) {
                budget = (float) Math.max(LEAST_BUDGET, budget);
                // Only a policy that differs is sent, and servers let a budget lapse unless one is.
                budgets.put(name, budget == before ? Math.nextUp(budget) : budget);
                explain(moves, name, Split.millionths(decision.allocation(), name), backend);
              } else if (!backend.isPriced()) {
                unlimited.put(name, throttle.speed);
              }
            });
    moves.sort(Comparator.comparing(Move::backend));
    return new Decision(
        decision.allocation().withFetchBudgets(budgets),
        moves,
        decision.idealMillionths(),
        decision.forecasts(),
        Grants.of(unlimited, decision.allocation().shares(), observation, settings),
        decision.reaches());
  }

  /** Adds to the reason for the backend's move, or gives it one that goes nowhere. */
  private static void explain(
      List<Move> moves, String name, int millionths, BackendObservation backend) {
    String reason =
        String.format(
            Locale.ROOT,
            "seems overloaded, so servers hold back %.0f%% of its fetches to keep the rest quick",
            100 * backend.heldPart());
    for (int i = 0; i < moves.size(); i++) {
      Move move = moves.get(i);
      if (move.backend().equals(name)) {
        String both = move.reason() + "; it " + reason;
        moves.set(i, new Move(name, move.fromMillionths(), move.toMillionths(), both));
        return;
      }
    }
    moves.add(new Move(name, millionths, millionths, reason));
  }

  @Override
  public byte[] learned() {
    return space.learned();
  }

  @Override
  public void restore(byte[] learned) {
    space.restore(learned);
  }
}
