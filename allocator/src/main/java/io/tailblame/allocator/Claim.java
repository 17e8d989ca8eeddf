package io.tailblame.allocator;

import java.util.Locale;

/** One backend's position in one step: what it has, what it bids, and how far it may move. */
final class Claim {
  /** Every backend keeps this much of an equal share, so that its hottest keys never miss. */
  private static final double LEAST_OF_EQUAL = 0.02;

  /** A donor's fetches may grow by this part each second, less as it nears its ceiling. */
  private static final double BEARABLE_GROWTH = Tune.of("bearable", 0.05);

  /** Nor does it lose more than this part of the cache each second, lest its curve be wrong. */
  private static final double FASTEST_SHRINK = Tune.of("shrink", 0.01);

  /** A share runs ahead of what is held by what would arrive in this time. */
  private static final double LEAD_SECONDS = Tune.of("lead", 4);

  private static final double SLACK = Tune.of("slack", 2);

  final BackendModel model;
  final BackendRule rule;
  final boolean pooled;
  final Bid homeBid;
  final Bid copyBid;

  /** Its parts of the cache, for homes and for copies, under the allocation in force. */
  final double home;

  final double copy;

  private final Harm harm;
  private final double capacityBytes;
  private final double least;

  Claim(
      BackendModel model,
      BackendRule rule,
      boolean pooled,
      double home,
      double copy,
      Outlook outlook,
      double capacityBytes,
      int backends) {
    this.model = model;
    this.rule = rule;
    this.pooled = pooled;
    this.home = home;
    this.copy = copy;
    this.capacityBytes = capacityBytes;
    this.least = LEAST_OF_EQUAL / backends;
    this.harm = new Harm(model, outlook, capacityBytes / backends);
    this.homeBid = new Bid(part -> harm.at(fetchRatio(part)));
    double harmPerHop =
        Harm.WAIT_WEIGHT * model.lookupsPerSecond.get() / Math.max(1e-9, outlook.pagesPerSecond());
    double hopNanos = Math.max(100_000, model.pool.hopNanos());
    this.copyBid =
        new Bid(
            part ->
                harmPerHop
                    * hopNanos
                    / outlook.goalNanos()
                    * model.copies.missesAt(part * capacityBytes));
  }

  /** Returns the lot for its copies, which may take up to half of its ceiling. */
  Bid.Lot copyLot() {
    double most = pooled ? rule.ceiling() / 2 : 0;
    return new Bid.Lot(copyBid, Math.min(most, least / 2), most, copy);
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
    double held = model.homeBytes / capacityBytes;
    double fill = model.fillPerSecond.get() / capacityBytes;
    double lowest = shrunk(Math.min(home, held + fill * ageSeconds), seconds);
    double reach = held * SLACK + least + fill * (LEAD_SECONDS + seconds + ageSeconds);
    double highest =
        Math.max(lowest, Math.min(reach, home + (least + fill * LEAD_SECONDS) * seconds));
    Bid.Lot ideal = idealLot(copies);
    double most = Math.max(ideal.least(), Math.max(lowest, Math.min(highest, ideal.most())));
    return new Bid.Lot(homeBid, Math.max(lowest, ideal.least()), most, home);
  }

  /** Returns the harm of one more miss a second. */
  double cost() {
    double ratio = Math.max(1e-3, fetchRatio(model.homeBytes / capacityBytes));
    double slope = 1e-9;
    for (double factor : new double[] {0.5, 0.7, 0.9, 1.2}) {
      slope = Math.max(slope, (harm.at(ratio) - harm.at(factor * ratio)) / (ratio - factor * ratio));
    }
    return slope / Math.max(1, model.lookupsPerSecond.get());
  }

  double foreseen() {
    return harm.foreseen(fetchRatio(model.homeBytes / capacityBytes));
  }

  /** Says why its share moves from one part of the cache to another. */
  String reason(double from, double to) {
    if (from < rule.floor() || from > rule.ceiling()) {
      return "moving within its configured limits";
    }
    double held = model.homeBytes / capacityBytes;
    double now = Math.max(1e-9, fetchRatio(held));
    double other = fetchRatio(Math.max(0, held + (to > from ? 0.01 : -0.01)));
    Speed speed = model.speed;
    return String.format(
        Locale.ROOT,
        "blocks %.0f%% of tail pages, %s, at %.0f%% of its %s ceiling; 1%% %s of the cache %s its"
            + " fetches by %.1f%%",
        100 * model.blame.get(),
        state(speed),
        100 * harm.load(now),
        speed.hasKnownCeiling() ? "measured" : "assumed",
        to > from ? "more" : "less",
        to > from ? "cuts" : "raises",
        100 * Math.abs(other - now) / now);
  }

  private String state(Speed speed) {
    if (speed.isQueueing()) {
      return "is queueing";
    }
    return speed.slowdown() > 1
        ? String.format(Locale.ROOT, "is %.1f times slower than usual", speed.slowdown())
        : String.format(
            Locale.ROOT, "is slow %.0f%% of the time", 100 * (1 - model.offences.history()[0]));
  }

  /** Returns the smallest part that the backend can bear to go to from {@code part}. */
  private double shrunk(double part, double seconds) {
    double before = fetchRatio(part);
    double slack = Math.max(0.1, 1 - harm.load(before));
    // An idle backend can bear many times its present fetches.
    double base = before * Math.max(1, 0.1 / Math.max(1e-3, harm.load(before)));
    double bearable = before + base * BEARABLE_GROWTH * slack * seconds;
    double low = Math.max(0, part - FASTEST_SHRINK * seconds);
    double high = part;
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

  private double fetchRatio(double part) {
    return model.fetchesPerLookupAt(part * capacityBytes);
  }

  String debug() {
    double held = model.homeBytes / capacityBytes;
    double x = fetchRatio(held);
    return String.format(
        Locale.ROOT,
        "held %.4f copy %.4f x %.4f curve %.4f incur %.4f all %.4f fetch/s %.0f proven %.0f %s load %.2f s %.1f %s off %.3f harm %.5f blame %.2f",
        held,
        model.copyBytes / capacityBytes,
        x,
        model.homes.missesAt(model.homeBytes),
        model.homes.incurable(),
        model.homes.missesAt(0),
        x * model.lookupsPerSecond.get(),
        model.speed.provenPerSecond(),
        model.speed.hasKnownCeiling() ? "K" : "-",
        harm.load(x),
        model.speed.slowdown(),
        model.speed.isQueueing() ? "Q" : "-",
        1 - model.offences.history()[0],
        harm.at(x),
        model.blame.get());
  }
}
