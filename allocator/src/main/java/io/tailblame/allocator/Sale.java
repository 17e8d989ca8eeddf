package io.tailblame.allocator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One step's sale of the cache, which is held twice. The first has no limits but the operator's,
 * and gives the ideal split and the space for copies. The second keeps within what each backend can
 * fill or bear to lose in this step, and gives the shares. Each result is a part of the cache, by
 * backend.
 */
final class Sale {
  /** The space for copies takes about this long to follow its ideal. */
  private static final double COPY_SECONDS = 10;

  /** Reports this old halve the pace. */
  private static final double STALE_SECONDS = 10;

  final double[] ideal;
  final double[] shares;
  final double[] copies;

  Sale(List<Claim> claims, List<Bid.Lot> copyLots, Observation observation) {
    int count = claims.size();
    Stream<Bid.Lot> homeLots = claims.stream().map(claim -> claim.idealLot(claim.copy));
    double[] sold = Bid.sell(Stream.concat(homeLots, copyLots.stream()).toList(), 1);
    ideal = each(count, i -> sold[i] + sold[count + i]);

    double age = observation.ageSeconds();
    double seconds = observation.seconds() * observation.coverage() / (1 + age / STALE_SECONDS);
    double kept = Average.kept(seconds, COPY_SECONDS);
    IntToDoubleFunction following = i -> kept * claims.get(i).copy + (1 - kept) * sold[count + i];
    copies = each(count, i -> Math.min(copyLots.get(i).most(), following.applyAsDouble(i)));

    List<Bid.Lot> lots =
        IntStream.range(0, count)
            .mapToObj(i -> claims.get(i).stepLot(copies[i], seconds, age))
            .toList();
    double[] homes = Bid.sell(lots, 1 - Arrays.stream(copies).sum());
    shares = each(count, i -> homes[i] + copies[i]);
    makeWhole(claims);
    // Space that nobody bid for is going nowhere, so it counts toward its holder's ideal.
    approach(ideal, i -> Math.max(ideal[i], shares[i]));
  }

  /**
   * Makes the shares add up to the whole. If floors ask for more than donors can bear in one step,
   * the floors wait. Space that nobody bid for goes back to who had it, then to who will want it,
   * and then to all alike.
   */
  private void makeWhole(List<Claim> claims) {
    double[] before = claims.stream().mapToDouble(claim -> claim.home + claim.copy).toArray();
    double[] ceilings = claims.stream().mapToDouble(claim -> claim.rule.ceiling()).toArray();
    if (Arrays.stream(shares).sum() > 1) {
      approach(shares, i -> Math.min(shares[i], before[i]));
      approach(shares, i -> 0);
    } else {
      approach(shares, i -> Math.max(shares[i], Math.min(ceilings[i], before[i])));
      approach(shares, i -> Math.max(shares[i], Math.min(ceilings[i], ideal[i])));
      approach(shares, i -> Math.max(shares[i], ceilings[i]));
    }
  }

  /** Moves every part the same fraction of the way to its goal, until they add up to the whole. */
  private static void approach(double[] parts, IntToDoubleFunction goal) {
    double[] goals = each(parts.length, goal);
    double sum = Arrays.stream(parts).sum();
    double gap = Arrays.stream(goals).sum() - sum;
    double fraction = gap == 0 ? 0 : Math.max(0, Math.min(1, (1 - sum) / gap));
    Arrays.setAll(parts, i -> parts[i] + fraction * (goals[i] - parts[i]));
  }

  private static double[] each(int count, IntToDoubleFunction value) {
    return IntStream.range(0, count).mapToDouble(value).toArray();
  }
}
