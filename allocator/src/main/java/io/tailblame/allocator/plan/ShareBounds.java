package io.tailblame.allocator.plan;

import io.tailblame.allocator.model.Average;
import io.tailblame.allocator.model.BackendModel;
import io.tailblame.allocator.model.FleetForecast;
import io.tailblame.allocator.model.MarginalValue;
import io.tailblame.allocator.model.TailCostModel;
import io.tailblame.internal.peer.Redundancy;
import io.tailblame.policy.Share;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One backend's position in one step: what it has, what its misses cost, and how far it may move.
 * Sizes are parts of the cache, from 0 to 1.
 */
final class ShareBounds {
  /** Every backend keeps this much of an equal share, so that its hottest keys never miss. */
  private static final double LEAST_OF_EQUAL = 0.02;

  /** A donor's fetches may grow by this part each second, and by less as it nears its ceiling. */
  private static final double BEARABLE_GROWTH = 0.05;

  /** Under this part of the load that it has been seen to serve, a donor is known to be safe. */
  private static final double SAFE_OF_PROVEN = 0.7;

  /**
   * Each second its fetches may go this part of the way to that load, and it may lose this much.
   */
  private static final double SAFE_APPROACH = 0.3;

  private static final double FASTEST_SAFE_SHRINK = 0.05;

  /** Nor does a donor lose more than this each second, in case its curve is wrong. */
  private static final double FASTEST_SHRINK = 0.01;

  /** A share runs ahead of what is held by what would arrive in this time. */
  private static final double LEAD_SECONDS = 4;

  /** Space is idle if, at the present growth, it would not be filled in this time. */
  private static final double UNHURRIED_SECONDS = 60;

  /** More space, or prefetching, is of no use if it would cut fetches by less than this part. */
  private static final double NEGLIGIBLE_CUT = 0.01;

  /** A backend that fetches for a smaller part of its lookups is weighed as if it had this one. */
  private static final double LEAST_FETCH_RATIO = 1e-3;

  /** The operator is told that twice the space helps if it would cut fetches by this part. */
  private static final double LEAST_HELP = 0.05;

  /** It may hold this many times the space that is of use, since the curve is from a sample. */
  private static final double SLACK = 2;

  private static final double SKEW_WITHIN_SLACK = 1.5;
  private static final double SLACK_OF_CACHE = 0.01;

  /** Costs look at these multiples of the fetches, to see past a flat stretch to a steep one. */
  private static final double[] NEARBY = {0.5, 0.7, 0.9, 1.2};

  /** Prefetching is taken to save at most this part of the first sightings. */
  private static final double PREFETCH_SAVES = 0.25;

  /** It pays slowly and hides its own need, so once begun it is judged this much more kindly. */
  private static final double PREFETCH_LOYALTY = 4;

  /** The space for copies takes about this long to follow its ideal. */
  private static final double COPY_SECONDS = 10;

  /** Once pooling stops, copies spare the backend and not just a hop, so they go more slowly. */
  private static final double LEFTOVER_COPY_SECONDS = 300;

  private static final double SHORTEST_HOP_NANOS = 100_000;

  final BackendRule rule;

  final boolean pooled;

  /** Its space for copies under the allocation in force. */
  final double copy;

  private final BackendModel model;
  private final TailCostModel harm;
  private final double capacityBytes;
  private final double held;
  private final double least;
  private final double guaranteed;
  private final double allowed;
  private final boolean prefetched;

  /** Takes the share in force, or null if there is none and what is held must stand for it. */
  ShareBounds(
      BackendModel model,
      BackendRule rule,
      boolean pooled,
      @Nullable Share share,
      FleetForecast outlook) {
    this.model = model;
    this.rule = rule;
    this.pooled = pooled;
    capacityBytes = outlook.capacityBytes();
    held = model.homeBytes() / capacityBytes;
    least = Math.min(rule.ceiling(), LEAST_OF_EQUAL / outlook.backends());
    copy = share == null ? model.copyBytes() / capacityBytes : Split.part(share.copyMillionths());
    guaranteed = share == null ? held : Split.part(share.terms().leastMillionths());
    allowed = share == null ? 1 : Split.part(share.terms().mostMillionths());
    prefetched = share != null && share.prefetched();
    harm = new TailCostModel(model, outlook);
  }

  /** Puts its forecast on record, to be checked against what comes. */
  void foresee(double seconds) {
    model.foresee(harm.guessedOverload(fetchRatio(held)) * seconds);
  }

  /** Returns the lot for its copies. A copy saves only a hop, but the hottest save very many. */
  MarginalValue.Lot copyLot() {
    double harmPerMiss = harm.ofWaits(Math.max(SHORTEST_HOP_NANOS, model.hopNanos()));
    var bid =
        new MarginalValue(size -> harmPerMiss * model.copies().missesAt(size * capacityBytes));
    double most = pooled ? rule.ceiling() / 2 : 0;
    return new MarginalValue.Lot(bid, Math.min(most, least / 2), most, copy);
  }

  /** Returns its space for copies, this many seconds along the way to the ideal. */
  double copiesToward(double ideal, double seconds) {
    double kept = Average.kept(seconds, pooled ? COPY_SECONDS : LEFTOVER_COPY_SECONDS);
    // Copies may have filled idle space, far past their part.
    double from = pooled ? copy : model.copyBytes() / capacityBytes;
    return Math.min(rule.ceiling() / (pooled ? 2 : 1), kept * from + (1 - kept) * ideal);
  }

  MarginalValue.Lot homeLot() {
    double most = Math.max(0, rule.ceiling() - copy);
    var bid = new MarginalValue(size -> harm.at(fetchRatio(size)));
    return new MarginalValue.Lot(
        bid, Math.min(most, Math.max(least, rule.floor() - copy)), most, held);
  }

  /** Returns the harm of one more fetch a second. */
  double missCost() {
    double fresh = model.freshRatio();
    double ratio = Math.max(LEAST_FETCH_RATIO, fetchRatio(held) - fresh);
    double now = harm.at(fresh + ratio);
    double steepest = 0;
    for (double multiple : NEARBY) {
      double other = multiple * ratio;
      steepest = Math.max(steepest, (harm.at(fresh + other) - now) / (other - ratio));
    }
    return steepest / Math.max(1e-3, model.lookupsPerSecond());
  }

  /**
   * Returns the part of its keys' uses that space can turn into hits. A store counts every use,
   * even one that finds its key changed.
   */
  double curablePart() {
    return model.homes().unchangedPart();
  }

  boolean canBePriced() {
    return model.canBePriced();
  }

  private boolean isBlamed() {
    return model.urgentBlame() > 0.2;
  }

  double fetchesPerSecond() {
    return fetchRatio(held) * model.lookupsPerSecond();
  }

  /**
   * Returns the least that its backend can bear it to hold by the next step, with these copies.
   *
   * @param seconds the time to the next step, less for what was not heard
   * @param ageSeconds the time since its reports, likewise. What it held then may have shrunk
   *     since, but its guarantee is known as it is now.
   * @param yielding whether an idle floor is waiting. Its guarantee then falls even if nothing is
   *     taken, or a floor that is never filled would never be granted.
   */
  double bearable(double seconds, double ageSeconds, double copies, boolean yielding) {
    // Space that was only lent past a ceiling is not protected. A new one starts from what is held.
    double earned = Math.max(guaranteed, Math.min(allowed, held + copies));
    double lawful =
        yielding && earned <= rule.ceiling() ? guaranteed : Math.max(rule.ceiling(), earned);
    double from = Math.max(0, lawful - copies);
    boolean forced = from < held || lawful > rule.ceiling();
    double homes = shrunk(Math.min(from, held), forced ? seconds : seconds + ageSeconds);
    return Math.max(granted(), Math.min(lawful, Math.max(least, homes) + copies));
  }

  /** Returns as much of its floor as it has been given so far. */
  double granted() {
    return Math.min(rule.floor(), guaranteed);
  }

  /** Returns whether it lacks part of its floor, and is in no hurry to fill the part it has. */
  boolean awaitsIdleFloor() {
    double soonBytes =
        model.homeBytes() + model.copyBytes() + UNHURRIED_SECONDS * model.growthPerSecond();
    return Split.millionths(guaranteed) < Split.millionths(rule.floor())
        && soonBytes < guaranteed * capacityBytes;
  }

  /**
   * Returns the most that it may take from others, with these copies. A store counts a key's uses,
   * and cannot tell which were misses all the same, so it would pay for a costly backend's expired
   * and changed keys. The miss curve can tell.
   */
  double most(double copies) {
    if (model.homes().isBlank() || model.homes().lacksItsHotKeys()) {
      return rule.ceiling();
    }
    double fewest = fetchRatio(1);
    double enough =
        fewest + NEGLIGIBLE_CUT * Math.max(LEAST_FETCH_RATIO, fewest - model.freshRatio());
    // The curve is the mean server's, and a smaller or busier one needs a larger part of its cache.
    double useful = smallestWith(enough, 0, 1) * Math.max(1, model.skew() / SKEW_WITHIN_SLACK);
    int homes = pooled ? Redundancy.needed(1 / Math.max(1e-6, fewest)) : 1;
    return Math.min(rule.ceiling(), (SLACK + homes - 1) * useful + SLACK_OF_CACHE + copies);
  }

  /** Returns what its homes could hold soon, if every arrival were kept, at a pace from 0 to 1. */
  double reach(double pace) {
    return held + pace * (least + LEAD_SECONDS * model.fillPerSecond() / capacityBytes);
  }

  /**
   * Returns whether servers should spend its idle time on keys that they have yet to see. It must
   * have all the space that would help, and the harm saved must pay for as much again at the going
   * price. It need not have done harm yet: a feed names few keys in the length of one spell.
   */
  boolean isWorthPrefetching(double price) {
    double ratio = Math.max(0, fetchRatio(1));
    // Where few lookups hit, the keys are too many for the feed to name much of what will be read.
    double reach = PREFETCH_SAVES * Math.pow(Math.max(0, 1 - ratio), 4);
    double saved = Math.min(ratio, reach * model.homes().unseen());
    double worth = harm.at(ratio) - harm.at(ratio - saved);
    double loyalty = prefetched ? PREFETCH_LOYALTY : 1;
    return loyalty * saved
            > Math.max(NEGLIGIBLE_CUT * ratio, model.homes().curableAt(model.homeBytes()))
        && loyalty * worth > price * held;
  }

  Decision.FetchForecast forecast() {
    boolean known = cutThatMatters() >= LEAST_HELP || !model.moreSpace().isEarly();
    return new Decision.FetchForecast(
        known ? cutThatMatters() : null, model.measuredSharedFetchRatio(), model.profile());
  }

  private double cutThatMatters() {
    return model.moreSpace().matters() ? model.moreSpace().cut() : 0;
  }

  /** Returns whether it draws much of the blame, and twice the space would hardly change that. */
  boolean isBeyondHelp() {
    return isBlamed() && model.moreSpace().cut() < LEAST_HELP && !model.moreSpace().isEarly();
  }

  /** Says why its share moves from one size to another, or stays. */
  String reason(double from, double to, double costOverMean) {
    if (from != to && (from < rule.floor() || from > rule.ceiling())) {
      return "moving within its configured limits";
    }
    double now = Math.max(1e-9, fetchRatio(held));
    String standing =
        String.format(
            Locale.ROOT,
            "%s, and %s; a miss costs %s; ",
            state(),
            harm.ceiling().standing(load(now)),
            inWords(costOverMean));
    if (to <= from && isBeyondHelp()) {
      return standing
          + "for now, more space will not help, since its misses are of new or changed keys"
          + (prefetched ? ", so servers fetch new ones as the feed names them" : "");
    }
    if (to > from && cutThatMatters() < LEAST_HELP) {
      return standing + "this is room to grow, which for now saves next to none of its fetches";
    }
    if (to < from && to > held) {
      return standing
          + String.format(
              Locale.ROOT, "it holds %.1f%% of the cache, so it loses no entry", 100 * held);
    }
    double other = fetchRatio(Math.max(0, held + (to > from ? 0.01 : -0.01)));
    if (other > 2 * now) {
      return standing + "1% less of the cache would more than double its fetches";
    }
    String effect = to > from ? "more of the cache cuts" : "less of the cache raises";
    return standing
        + String.format(
            Locale.ROOT, "1%% %s its fetches by %.1f%%", effect, 100 * Math.abs(other / now - 1));
  }

  private static String inWords(double costOverMean) {
    if (costOverMean < 0.01) {
      return "next to nothing";
    }
    return costOverMean > 1000
        ? "over 1,000 times the mean"
        : String.format(Locale.ROOT, "%.2f times the mean", costOverMean);
  }

  private String state() {
    if (model.speed().isQueueing()) {
      return "is queueing";
    }
    if (model.speed().slowdown() > 1) {
      return String.format(
          Locale.ROOT, "is %.1f times slower than usual", model.speed().slowdown());
    }
    long spells = Math.round(model.slowSpells());
    return spells == 0
        ? "has not been slow"
        : String.format(Locale.ROOT, "has had %d slow spell%s", spells, spells == 1 ? "" : "s");
  }

  /** Returns the smallest size that the backend can bear to go to from this one. */
  private double shrunk(double size, double seconds) {
    double before = fetchRatio(size);
    double load = Math.max(1e-3, model.lookupsPerSecond() * model.speed().slowdown());
    double safe = SAFE_OF_PROVEN * harm.ceiling().proven() / load;
    double growth =
        BEARABLE_GROWTH * Math.max(0.1, 1 - harm.ceiling().used(load(before))) * seconds * before;
    double approach = Math.min(1, SAFE_APPROACH * seconds) * (safe - before);
    double fastest = approach > growth ? FASTEST_SAFE_SHRINK : FASTEST_SHRINK;
    double lowest = Math.max(0, size - fastest * seconds);
    return smallestWith(before + Math.max(growth, approach), lowest, size);
  }

  /** Returns about the smallest size in a range that makes no more fetches than {@code ratio}. */
  private double smallestWith(double ratio, double low, double high) {
    for (int i = 0; i < 16 && fetchRatio(low) > ratio; i++) {
      double middle = (low + high) / 2;
      if (fetchRatio(middle) > ratio) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private double load(double fetchRatio) {
    return fetchRatio * model.lookupsPerSecond() * model.speed().slowdown();
  }

  private double fetchRatio(double size) {
    return model.fetchRatioAt(size * capacityBytes);
  }
}
