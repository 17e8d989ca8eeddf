package io.tailblame.allocator;

import io.tailblame.policy.Share;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One backend's position in one step: what it has, what it bids, and how far it may move. Sizes are
 * parts of the cache, from 0 to 1.
 */
final class Claim {
  /** Every backend keeps this much of an equal share, so that its hottest keys never miss. */
  private static final double LEAST_OF_EQUAL = 0.02;

  /** A donor's fetches may grow by this part each second, and by less as it nears its ceiling. */
  private static final double BEARABLE_GROWTH = 0.05;

  /** A backend that uses less than this part of its ceiling can bear as much as one that does. */
  private static final double IDLE = 0.1;

  /** Nor does a donor lose more than this each second, in case its curve is wrong. */
  private static final double FASTEST_SHRINK = 0.01;

  /** A share grows this many times as fast as it can be filled, so it never holds filling back. */
  private static final double LEAD = 4;

  /** It may be this many times what the mean server holds, since servers fill unevenly. */
  private static final double SLACK = 1.5;

  private static final double SHORTEST_HOP_NANOS = 100_000;

  final BackendRule rule;

  /** Its space for homes and for copies under the allocation in force. */
  final double home;

  final double copy;

  private final BackendModel model;
  private final Harm harm;
  private final Bid homeBid;
  private final double capacityBytes;
  private final double held;
  private final double least;

  /** Takes the share in force, or null if there is none and what is held must stand for it. */
  Claim(BackendModel model, BackendRule rule, @Nullable Share share, Outlook outlook) {
    this.model = model;
    this.rule = rule;
    capacityBytes = outlook.capacityBytes();
    held = model.homeBytes / capacityBytes;
    least = LEAST_OF_EQUAL / outlook.backends();
    copy = share == null ? model.copyBytes / capacityBytes : Split.part(share.copyMillionths());
    home = share == null ? held : Split.part(share.millionths()) - copy;
    harm = new Harm(model, outlook);
    homeBid = new Bid(size -> harm.at(fetchRatio(size)));
  }

  /** Puts its forecast on record, to be checked against what comes. */
  void foresee(double seconds) {
    model.foreseenSeconds += harm.guessedOverload(fetchRatio(held)) * seconds;
  }

  /** Returns the lot for its copies. A copy saves only a hop, but the hottest save very many. */
  Bid.Lot copyLot(boolean pooled) {
    double harmPerMiss = harm.ofWaits(Math.max(SHORTEST_HOP_NANOS, model.pool.hopNanos()));
    var bid = new Bid(size -> harmPerMiss * model.copies.missesAt(size * capacityBytes));
    double most = pooled ? rule.ceiling() / 2 : 0;
    return new Bid.Lot(bid, Math.min(most, least / 2), most, copy);
  }

  /** Returns the lot for its homes, were there no hurry, beside copies of this size. */
  Bid.Lot idealLot(double copies) {
    double most = Math.max(0, rule.ceiling() - copies);
    return new Bid.Lot(homeBid, Math.min(most, Math.max(least, rule.floor() - copies)), most, home);
  }

  /**
   * Returns the lot for its homes in this step. It can lose at once what it has not filled, and
   * then what its backend can bear. It can gain what it is about to fill.
   *
   * @param seconds the length of the step, less for what was not heard
   */
  Bid.Lot stepLot(double copies, double seconds, double ageSeconds) {
    double fill = model.fillPerSecond.get() / capacityBytes;
    double lowest = shrunk(Math.min(home, held + fill * ageSeconds), seconds);
    double reach = held * SLACK + least + fill * (LEAD + seconds + ageSeconds);
    double highest = Math.min(reach, home + (least + fill * LEAD) * seconds);
    Bid.Lot ideal = idealLot(copies);
    double from = Math.max(lowest, ideal.least());
    return new Bid.Lot(homeBid, from, Math.max(from, Math.min(highest, ideal.most())), home);
  }

  /** Returns whether it draws much of the blame, and twice the space would hardly change that. */
  boolean isBeyondHelp() {
    return model.urgentBlame.get() > 0.2 && fetchRatio(2 * held + 0.01) > 0.95 * fetchRatio(held);
  }

  /** Says why its share moves from one size to another, or stays. */
  String reason(double from, double to) {
    if (from != to && (from < rule.floor() || from > rule.ceiling())) {
      return "moving within its configured limits";
    }
    double now = Math.max(1e-9, fetchRatio(held));
    String standing =
        String.format(
            Locale.ROOT,
            "blocks %.0f%% of tail pages, %s, and is at %.0f%% of its %s ceiling; ",
            100 * model.blame.get(),
            state(),
            100 * used(now),
            harm.ceiling.measured() ? "measured" : "assumed");
    if (to <= from && isBeyondHelp()) {
      return standing + "more space will not help, since its misses are of new or changed keys";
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

  private String state() {
    if (model.speed.isQueueing()) {
      return "is queueing";
    }
    if (model.speed.slowdown() > 1) {
      return String.format(Locale.ROOT, "is %.1f times slower than usual", model.speed.slowdown());
    }
    long spells = Math.round(model.slowdowns.count());
    return spells == 0
        ? "has not been slow"
        : String.format(Locale.ROOT, "has had %d slow spell%s", spells, spells == 1 ? "" : "s");
  }

  /** Returns the smallest size that the backend can bear to go to from this one. */
  private double shrunk(double size, double seconds) {
    double before = fetchRatio(size);
    double used = Math.max(1e-3, used(before));
    double growth = BEARABLE_GROWTH * Math.max(1, IDLE / used) * Math.max(0.1, 1 - used);
    double bearable = before * (1 + growth * seconds);
    double low = Math.max(0, size - FASTEST_SHRINK * seconds);
    double high = size;
    for (int i = 0; i < 16 && fetchRatio(low) > bearable; i++) {
      double middle = (low + high) / 2;
      if (fetchRatio(middle) > bearable) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private double used(double fetchRatio) {
    return harm.ceiling.used(fetchRatio * model.lookupsPerSecond.get() * model.speed.slowdown());
  }

  private double fetchRatio(double size) {
    return model.fetchRatioAt(size * capacityBytes);
  }
}
