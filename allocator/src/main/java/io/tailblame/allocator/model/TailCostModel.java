package io.tailblame.allocator.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The harm to expect from one backend, as a function of its fetches for each lookup. A harm of 1 is
 * a p99 that is over the goal all the time.
 *
 * <p>Space fills slowly, so it has to be in place before it is needed. The harm is therefore a mean
 * over the states that the backend may be in while the space lasts: each a slowdown and a rate of
 * lookups. In each state, fetches do harm if they are more than the backend can serve, or if they
 * are just slow. Overload is a breach, but with a fetch budget only the excess makes slow pages.
 * The present state counts for more when its space refills quickly, and when the spell has already
 * lasted long.
 *
 * <p>Nothing says how bad a backend's next spell will be, or how near its ceiling that will take
 * it. So the fetches that it has beyond those of one shared cache also pay {@linkplain #ofRegret
 * insurance}. That lapses while a spell is under way, so that the slow backend can borrow.
 *
 * <p>Each kind of page that uses the backend has a {@link Claim} on it. The harm is the sum over
 * those, each against its own limit, and with as much of its weight as its {@link Presence} earns.
 *
 * <p>Two terms need no model, and cover what it gets wrong: the backend's present blame, and the
 * mean wait, which settles what nothing else does.
 */
public final class TailCostModel {
  /** The chance of each {@link SpellHistory degree} of traffic over a day with an ordinary peak. */
  private static final double[] ORDINARY_DAY = {0.70, 0.12, 0.09, 0.05, 0.025, 0.015, 0, 0, 0, 0};

  private static final double ORDINARY_DAY_WEIGHT = 0.3;

  /**
   * A calm record speaks only for ordinary loads: up to this many times that of one shared cache.
   * Past that, the guess at a ceiling counts in full.
   */
  private static final double ORDINARY = 1.5;

  private static final double SHORTEST_SPELL_SECONDS = 30;
  private static final double NEGLIGIBLE_CHANCE = 1e-7;

  /** With this part of the pages slow, the p99 is over the goal. */
  private static final double BREACH = 0.01;

  /** The harm of all pages being slow, on top of the breach itself. */
  private static final double SLOW_PAGE_WEIGHT = 30;

  /** The harm of all the blame, with the p99 at the goal. */
  private static final double BLAME_WEIGHT = 0.02;

  /** The harm of each page's waits adding up to the goal. */
  private static final double WAIT_WEIGHT = 0.002;

  /** Its load is lookups a second times slowdown: its fetches if all missed and it were well. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
  private record State(
      double chance, double load, double[] partLateByClaim, ThroughputCeiling ceiling) {}

  private final ThroughputCeiling ceiling;

  private final List<State> states = new ArrayList<>();
  private final BackendModel model;
  private final FleetForecast outlook;
  private final List<Claim> claims;
  private final double sharedRatio;
  private final double harmPerRatio;

  /** The part of the time ahead that it will spend in a spell which has yet to begin. */
  private final double spellChance;

  public TailCostModel(BackendModel model, FleetForecast outlook) {
    this.model = model;
    this.outlook = outlook;
    sharedRatio = model.sharedFetchRatio();
    ceiling = ThroughputCeiling.of(model, sharedRatio);
    claims =
        model.kinds.claims().isEmpty()
            ? List.of(
                Claim.ofEveryPage(
                    model.cachedPart() * model.lookupsPerSecond.get() / outlook.pagesPerSecond(),
                    outlook.goalNanos()))
            : model.kinds.claims();
    double presentRatio = Math.max(1e-9, model.fetchRatioAt(model.homeBytes));
    harmPerRatio =
        BLAME_WEIGHT * model.urgentBlame.get() / presentRatio
            + ofWaits(model.speed.usualNanos() * model.speed.slowdown());

    double[] slowdowns = model.slowdowns.forecast(outlook.slowdowns(), outlook.novelty());
    double spellSeconds = Math.max(SHORTEST_SPELL_SECONDS, model.slowdowns.presentSeconds());
    double lagSeconds = model.refillSeconds() + outlook.lagSeconds();
    double presence = spellSeconds / (spellSeconds + lagSeconds);
    spellChance = outlook.calm() ? (1 - presence) * (1 - slowdowns[0]) : 0;
    addPresent(presence, slowdowns);
    addFuture(1 - presence, slowdowns);
  }

  public ThroughputCeiling ceiling() {
    return ceiling;
  }

  /** Returns the harm of this part of a kind's pages being over the goal, where 1% is a breach. */
  private static double ofSlowPages(double part, Presence kind) {
    double odds = (part / BREACH) * (part / BREACH);
    return kind.ofGoal() * odds / (1 + odds) + kind.ofPages() * SLOW_PAGE_WEIGHT * part;
  }

  /** Returns the harm of every lookup waiting this long, the tail aside. */
  public double ofWaits(double nanos) {
    double harm = 0;
    for (Claim claim : claims) {
      double waitNanos = claim.optional() ? Math.min(nanos, claim.limitNanos()) : nanos;
      double weight = claim.weight() * claim.presence().ofPages();
      harm += weight * WAIT_WEIGHT * claim.lookupsPerPage() * waitNanos / claim.goalNanos();
    }
    return harm;
  }

  public double at(double fetchRatio) {
    // Fresh reads load the backend, but say nothing of how often the other lookups miss.
    double missRatio = Math.max(0, fetchRatio - model.freshRatio()) / model.cachedPart();
    // No page waits for a refresh, until an overload holds refreshes back.
    double awaitedRatio = Math.max(0, missRatio - model.refreshRatio.get() / model.cachedPart());
    double[] missingPages = byClaim(claim -> claim.pagesWaiting(missRatio));
    double[] waitingPages = byClaim(claim -> claim.pagesWaiting(awaitedRatio));
    double doubt = ceiling.measured() ? 0 : 1 - outlook.trust();
    double ordinaryRatio = Math.min(fetchRatio, ORDINARY * sharedRatio);
    double harm = harmPerRatio * fetchRatio + ofRegret(fetchRatio);
    for (State state : states) {
      double overload =
          state.ceiling.chanceOfOverload(fetchRatio * state.load)
              - doubt * ceiling.chanceOfOverload(ordinaryRatio * state.load);
      double excess = 1 - Math.sqrt(Math.sqrt(1 - overload));
      for (int i = 0; i < claims.size(); i++) {
        Claim claim = claims.get(i);
        Presence kind = claim.presence();
        // An overload harms the backend itself, even if pages can do without it.
        double overloaded =
            claim.weight() * kind.ofGoal() * overload
                + claim.lateWeight() * kind.ofPages() * SLOW_PAGE_WEIGHT * missingPages[i] * excess;
        double otherwise = ofSlowPages(waitingPages[i] * state.partLateByClaim[i], kind);
        harm += state.chance * (overloaded + claim.lateWeight() * (1 - overload) * otherwise);
      }
    }
    return harm;
  }

  private double[] byClaim(ToDoubleFunction<Claim> figure) {
    double[] figures = new double[claims.size()];
    Arrays.setAll(figures, i -> figure.applyAsDouble(claims.get(i)));
    return figures;
  }

  /**
   * Returns the harm of the breaches that one shared cache would have avoided: {@code P(spell) * (1
   * - shared / fetches)}.
   *
   * <p>A spell overloads a backend if it is worse than ceiling / fetches, and a spell twice as bad
   * is half as likely. So {@code 1 - shared / fetches} of all overloads are owed to the extra
   * fetches, wherever the ceiling lies. Fetches that are too few to make a breach are free.
   */
  private double ofRegret(double fetchRatio) {
    double harm = 0;
    for (Claim claim : claims) {
      double free = Math.max(sharedRatio, BREACH / claim.lookupsPerPage());
      double weight = claim.lateWeight() * claim.presence().ofGoal();
      harm += fetchRatio > free ? weight * spellChance * (1 - free / fetchRatio) : 0;
    }
    return harm;
  }

  /** Returns the part of the time that a guessed ceiling, fully trusted, says it will queue. */
  public double guessedOverload(double fetchRatio) {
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
    int least = (int) Math.ceil(SpellHistory.degree(slowdown));
    double total = Arrays.stream(slowdowns, least, SpellHistory.DEGREES).sum();
    for (int degree = least; degree < SpellHistory.DEGREES; degree++) {
      add(
          chance / 2 * slowdowns[degree] / total,
          Math.max(slowdown, SpellHistory.multiple(degree)),
          lookups);
    }
  }

  private void addFuture(double chance, double[] slowdowns) {
    double[] surges = model.surges.forecast(ORDINARY_DAY, ORDINARY_DAY_WEIGHT);
    for (int surge = 0; surge < SpellHistory.DEGREES; surge++) {
      double surged = model.usualLookupsPerSecond.get() * SpellHistory.multiple(surge);
      double lookups = Math.max(model.lookupsPerSecond.get(), surged);
      for (int degree = 0; degree < SpellHistory.DEGREES; degree++) {
        add(chance * surges[surge] * slowdowns[degree], SpellHistory.multiple(degree), lookups);
      }
    }
  }

  private void add(double chance, double slowdown, double lookupsPerSecond) {
    if (chance > NEGLIGIBLE_CHANCE) {
      double[] partLate = byClaim(claim -> model.speed.partOver(claim.limitNanos() / slowdown));
      boolean untried =
          slowdown == 1 && !model.speed.isQueueing() && model.speed.hasQueuedOnlyWhenSlow();
      states.add(
          new State(
              chance,
              lookupsPerSecond * slowdown,
              partLate,
              untried ? ceiling.asGuess() : ceiling));
    }
  }
}
