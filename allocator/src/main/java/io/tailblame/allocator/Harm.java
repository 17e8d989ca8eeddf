package io.tailblame.allocator;

import java.util.ArrayList;
import java.util.List;

/**
 * The harm to expect from one backend, as a function of how many of its lookups become fetches. A
 * harm of 1 is a p99 that is over the goal all the time.
 *
 * <p>Space fills slowly, so it has to be in place before it is needed. The harm is therefore a mean
 * over the states that the backend may be in while the space lasts: each a slowdown and a rate of
 * lookups. In each state, fetches do harm if they are more than the backend can serve, or if they
 * are just slow. The present state counts for more when the cache turns over quickly, and when the
 * spell has already lasted long. To that is added the backend's present blame, which covers
 * whatever the model does not foresee.
 */
final class Harm {
  /** The chance that traffic is √2 to the power i times the usual. */
  private static final double[] SURGES = {0.70, 0.12, 0.09, 0.05, 0.025, 0.015};

  /** A backend that never queued is taken to be sized for this many times its ordinary load. */
  private static final double PROVISIONING = Tune.of("provisioning", 5);

  private static final double SHORTEST_SPELL_SECONDS = Tune.of("spell", 30);

  /** The harm of all pages being slow, on top of the breach itself. */
  private static final double SLOW_PAGE_WEIGHT = Tune.of("slowWeight", 3);

  /** The harm of all the blame, with the p99 at the goal. */
  private static final double BLAME_WEIGHT = Tune.of("blameWeight", 0.02);

  /** The harm of each page's misses adding up to the goal. It settles what nothing else does. */
  static final double WAIT_WEIGHT = Tune.of("waitWeight", 0.002);

  private static final double RISK = Tune.of("risk", 1);
  private static final double KNOWN = Tune.of("known", 1);

  private static final int K = (int) Tune.of("k", 4);
  private static final double SURGY = Tune.of("surgy", 0.3);
  private static final double STATES = Tune.of("states", 1);
private final double trust;
  private final double pastHarm;
  private static final double PAST = Tune.of("past", 0.5);
  private final double provenPower;

  private record State(double chance, double slowdown, double lookups, double partOverGoal) {}

  private final List<State> states = new ArrayList<>();
  private final Speed speed;
  private final double goalNanos;
  private final double lookupsPerPage;
  private final double lookups;
  private final double likelyCeiling;
  private final double harmPerFetchRatio;

  /**
   * Works out the states to allow for.
   *
   * @param equalShareBytes the size at which the backend's load is called ordinary
   */
  Harm(BackendModel model, Outlook outlook, double equalShareBytes) {
    speed = model.speed;
    goalNanos = outlook.goalNanos();
    lookups = model.lookupsPerSecond.get();
    lookupsPerPage = lookups / Math.max(1e-9, outlook.pagesPerSecond());
    double usualLookups = model.usualLookupsPerSecond.get();
    likelyCeiling = PROVISIONING * usualLookups * model.fetchesPerLookupAt(equalShareBytes);
    trust = outlook.trust();
    pastHarm = PAST * model.pastHarm.get();
    provenPower = power(speed.provenPerSecond() / (likelyCeiling + 1e-9));

    double[] forecast = model.offences.forecast(outlook.fleetOffences(), outlook.novelty());
    double spellSeconds = Math.max(SHORTEST_SPELL_SECONDS, model.offences.spellSeconds());
    double presence = spellSeconds / (spellSeconds + outlook.lagSeconds());
    addPresent(presence, forecast);
    double[] surges = model.surges.history();
    for (int surge = 0; surge < surges.length; surge++) {
      double chance =
          (1 - SURGY) * surges[surge] + SURGY * (surge < SURGES.length ? SURGES[surge] : 0);
      for (int degree = 0; degree < forecast.length; degree++) {
        add(
            RISK * (1 - presence) * forecast[degree] * chance,
            Offences.slowdown(degree),
            Math.max(lookups, usualLookups * Offences.slowdown(surge)));
      }
    }

    double fetchRatio = Math.max(1e-9, model.fetchesPerLookupAt(model.homeBytes));
    harmPerFetchRatio =
        BLAME_WEIGHT * model.urgentBlame.get() / fetchRatio
            + WAIT_WEIGHT * lookupsPerPage * speed.usualNanos() * speed.slowdown() / goalNanos;
  }

  static double ofSlowPages(double slowPages) {
    double budgetUsed = slowPages / 0.01;
    return budgetUsed * budgetUsed / (1 + budgetUsed * budgetUsed) + SLOW_PAGE_WEIGHT * slowPages;
  }

  double at(double fetchesPerLookup) {
    double missingPages = 1 - Math.exp(-fetchesPerLookup * lookupsPerPage);
    double harm =
        harmPerFetchRatio * fetchesPerLookup
            + pastHarm * Math.pow(fetchesPerLookup, BackendModel.ELASTICITY);
    for (State state : states) {
      double overload = overloadChance(fetchesPerLookup * state.lookups * state.slowdown);

      harm +=
          state.chance
              * (overload * (1 + SLOW_PAGE_WEIGHT * missingPages)
                  + (1 - overload) * ofSlowPages(missingPages * state.partOverGoal));
    }
    return harm;
  }

  /** Returns the part of its known or likely ceiling that the backend would use right now. */
  double load(double fetchesPerLookup) {
    double ceiling = Math.max(speed.provenPerSecond(), speed.hasKnownCeiling() ? 0 : likelyCeiling);
    return ceiling > 0 ? fetchesPerLookup * lookups * speed.slowdown() / ceiling : 0;
  }

  /** Half stays as it is. The other half goes wherever spells at least this bad have gone. */
  private void addPresent(double presence, double[] forecast) {
    add(presence / 2, speed.slowdown(), lookups);
    int least = (int) Math.ceil(Offences.degree(speed.slowdown()));
    double total = 0;
    for (int degree = least; degree < forecast.length; degree++) {
      total += forecast[degree];
    }
    for (int degree = least; degree < forecast.length; degree++) {
      double slowdown = Math.max(speed.slowdown(), Offences.slowdown(degree));
      add(RISK * presence / 2 * forecast[degree] / total, slowdown, lookups);
    }
  }

  private void add(double chance, double slowdown, double lookupsPerSecond) {
    if (chance > 1e-7 && STATES > 0)
      states.add(
          new State(chance, slowdown, lookupsPerSecond, speed.partOver(goalNanos / slowdown)));
  }

  /**
   * Returns the chance that this load, counted as if the backend were well, is over its ceiling. An
   * unknown ceiling is log-logistic about the likely one, and no lower than what has been proved.
   */
  private double overloadChance(double load) {
    double proven = speed.provenPerSecond();
    if (proven == 0) {
      return 0;
    }
    if (speed.hasKnownCeiling() && KNOWN > 0) {
      double square = load * load / (proven * proven);
      double sixth = square * square * square;
      return sixth / (1 + sixth);
    }
    double loadPower = power(load / (likelyCeiling + 1e-9));
    return trust * Math.max(0, loadPower - provenPower) / (loadPower + 1);
  }

  private static double power(double x) {
    double y = x * x;
    return K == 2 ? y : K == 3 ? y * x : K == 4 ? y * y : y * y * y;
  }

  /** Returns the chance of overload that it would foresee with no discount. */
  double foreseen(double fetchesPerLookup) {
    double sum = 0;
    for (State state : states) {
      sum += state.chance * overloadChance(fetchesPerLookup * state.lookups * state.slowdown);
    }
    return speed.hasKnownCeiling() ? 0 : sum / trust;
  }
}
