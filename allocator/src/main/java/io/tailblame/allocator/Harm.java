package io.tailblame.allocator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The harm to expect from one backend, as a function of its fetches for each lookup. A harm of 1 is
 * a p99 that is over the goal all the time.
 *
 * <p>Space fills slowly, so it has to be in place before it is needed. The harm is therefore a mean
 * over the states that the backend may be in while the space lasts: each a slowdown and a rate of
 * lookups. In each state, fetches do harm if they are more than the backend can serve, or if they
 * are just slow. Overload is a breach, but with a {@link Throttle} only the excess makes slow
 * pages. The present state counts for more when the cache turns over quickly, and when the spell
 * has already lasted long.
 *
 * <p>Three terms need no model, and cover what it gets wrong: the slow pages that the backend has
 * caused, its present blame, and the mean wait, which settles what nothing else does.
 */
final class Harm {
  /** The chance of each {@link Spells degree} of traffic over a day with an ordinary peak. */
  private static final double[] ORDINARY_DAY = {0.70, 0.12, 0.09, 0.05, 0.025, 0.015, 0, 0, 0, 0};

  private static final double ORDINARY_DAY_WEIGHT = 0.3;

  /**
   * A calm record speaks only for ordinary loads: up to this many times that of a plain cache. Past
   * that, the guess at a ceiling counts in full.
   */
  private double ORDINARY = Truth.knob("ordinary", 1.5);

  private static final double SHORTEST_SPELL_SECONDS = 30;
  private static final double NEGLIGIBLE_CHANCE = 1e-7;

  /** The harm of all pages being slow, on top of the breach itself. */
  private static final double SLOW_PAGE_WEIGHT = 6;

  private final double EXCESS = Truth.knob("excess", 6);

  private final double PAST_WEIGHT = Truth.knob("past", 0.2);
  private final double OTHERS = Truth.knob("others", 0);
  private final double PRODUCT = Truth.knob("product", 0);
  private final double SUDDEN = Truth.knob("sudden", 0);

  /** The harm of all the blame, with the p99 at the goal. */
  private final double BLAME_WEIGHT = Truth.knob("blame", 0.02);

  /** The harm of each page's waits adding up to the goal. */
  private final double WAIT_WEIGHT = Truth.knob("wait", 0.002);

  /** Its load is lookups a second times slowdown: its fetches if all missed and it were well. */
  private record State(double chance, double load, double partOverGoal) {}

  final double ORACLE = Truth.knob("oracle", 0);
  final double HORIZON = Truth.knob("horizon", 1);
  Truth truth;
  private final List<Truth.State> believed = new ArrayList<>();
  final Ceiling ceiling;

  private final List<State> states = new ArrayList<>();
  private final BackendModel model;
  private final Outlook outlook;
  private final double lookupsPerPage;
  private final double plainRatio;
  private final double harmPerRatio;

  Harm(BackendModel model, Outlook outlook) {
    this.model = model;
    this.outlook = outlook;
    plainRatio = model.fetchRatioAt(model.plainBytes);
    truth =
        ORACLE == 0 ? null : Truth.SOURCE.get().apply(model.name, HORIZON * outlook.lagSeconds());
    ceiling =
        ORACLE == 2 ? new Ceiling(truth.ceiling(), true, 1, 4) : Ceiling.of(model, plainRatio);
    lookupsPerPage = model.lookupsPerSecond.get() / outlook.pagesPerSecond();
    if (SUDDEN > 0) {
      double refill = model.plainBytes / Math.max(1e-9, model.fillPerSecond.get());
      ORDINARY = 1 + (ORDINARY - 1) * Math.min(1, SUDDEN * outlook.suddenness() / refill);
    }
    double presentRatio = Math.max(1e-9, model.fetchRatioAt(model.homeBytes));
    harmPerRatio =
        BLAME_WEIGHT * model.urgentBlame.get() / presentRatio
            + ofWaits(model.speed.usualNanos() * model.speed.slowdown());

    double[] slowdowns = model.slowdowns.forecast(outlook.slowdowns(), outlook.novelty());
    double spellSeconds = Math.max(SHORTEST_SPELL_SECONDS, model.slowdowns.presentSeconds());
    double presence = spellSeconds / (spellSeconds + Truth.knob("lag", 1) * outlook.lagSeconds());
    addPresent(presence, slowdowns);
    addFuture(1 - presence, slowdowns);
    if (ORACLE >= 3) {
      truth = new Truth(truth.workers(), truth.serviceSeconds(), truth.sigma(), believed);
    }
  }

  /** Returns the harm of this part of all pages being over the goal, where 1% is a breach. */
  static double ofSlowPages(double part) {
    double odds = (part / 0.01) * (part / 0.01);
    return odds / (1 + odds) + SLOW_PAGE_WEIGHT * part;
  }

  /** Returns the harm of every lookup waiting this long, the tail aside. */
  double ofWaits(double nanos) {
    return WAIT_WEIGHT * lookupsPerPage * nanos / outlook.goalNanos();
  }

  double at(double fetchRatio) {
    if (ORACLE == 1 || ORACLE >= 3) {
      return truth.slowPages(fetchRatio, outlook.goalNanos() / 1e9) / outlook.pagesPerSecond()
          + 1e-3 * fetchRatio * ofWaits(model.speed.usualNanos());
    }
    double missingPages = 1 - Math.exp(-fetchRatio * lookupsPerPage);
    double doubt = ceiling.measured() ? 0 : (1 - outlook.trust());
    double ordinaryRatio = Math.min(fetchRatio, ORDINARY * plainRatio);
    double harm =
        harmPerRatio * fetchRatio
            + PAST_WEIGHT * (1 - outlook.novelty()) * model.pastHarmAt(fetchRatio)
            + OTHERS * outlook.novelty() * outlook.plainHarm() * Math.pow(fetchRatio / Math.max(0.02, plainRatio), 3);
    for (State state : states) {
      double overload =
          ceiling.chanceOfOverload(fetchRatio * state.load)
              - doubt * ceiling.chanceOfOverload(ordinaryRatio * state.load);
      double excess = 1 - Math.sqrt(Math.sqrt(1 - overload));
      double overloaded = overload + EXCESS * missingPages * excess;
      double otherwise = ofSlowPages(missingPages * state.partOverGoal);
      harm += state.chance * (overloaded + (1 - overload) * otherwise);
    }
    return harm;
  }

  /** Returns the part of the time that a guessed ceiling, fully trusted, says it will queue. */
  double guessedOverload(double fetchRatio) {
    return ceiling.measured()
        ? 0
        : states.stream()
            .mapToDouble(state -> state.chance * ceiling.chanceOfOverload(fetchRatio * state.load))
            .sum();
  }

  /** Half stays as it is. The other half goes wherever spells at least this bad have gone. */
  private void addPresent(double chance, double[] slowdowns) {
    double slowdown = model.speed.slowdown();
    double lookups = model.lookupsPerSecond.get();
    add(chance / 2, slowdown, lookups);
    int least = (int) Math.ceil(Spells.degree(slowdown));
    double total = Arrays.stream(slowdowns, least, Spells.DEGREES).sum();
    for (int degree = least; degree < Spells.DEGREES; degree++) {
      add(
          chance / 2 * slowdowns[degree] / total,
          Math.max(slowdown, Spells.multiple(degree)),
          lookups);
    }
  }

  private void addFuture(double chance, double[] slowdowns) {
    double[] surges = model.surges.forecast(ORDINARY_DAY, ORDINARY_DAY_WEIGHT);
    if (PRODUCT > 0) {
      double[] own = model.ownSurges.history();
      double[] fleet = model.peaks.forecast(ORDINARY_DAY, ORDINARY_DAY_WEIGHT);
      double[] both = new double[2 * Spells.DEGREES];
      for (int i = 0; i < Spells.DEGREES; i++) {
        for (int j = 0; j < Spells.DEGREES; j++) {
          double level = Math.max(j, Spells.degree(model.peak));
          double at = i + level;
          both[(int) at] += own[i] * fleet[j] * (1 - at % 1);
          both[(int) at + 1] += own[i] * fleet[j] * (at % 1);
        }
      }
      surges = both;
    }
    for (int surge = 0; surge < surges.length; surge++) {
      double surged = model.usualLookupsPerSecond.get() * Spells.multiple(surge);
      double lookups = Math.max(model.lookupsPerSecond.get(), surged);
      for (int degree = 0; degree < Spells.DEGREES; degree++) {
        add(chance * surges[surge] * slowdowns[degree], Spells.multiple(degree), lookups);
      }
    }
  }

  private void add(double chance, double slowdown, double lookupsPerSecond) {
    if (chance > NEGLIGIBLE_CHANCE) {
      if (chance > 1e-5 && lookupsPerSecond > 0) {
        believed.add(new Truth.State(chance, slowdown, lookupsPerSecond, Math.min(lookupsPerSecond, outlook.pagesPerSecond())));
      }
      double partOverGoal = model.speed.partOver(outlook.goalNanos() / slowdown);
      states.add(new State(chance, lookupsPerSecond * slowdown, partOverGoal));
    }
  }
}
