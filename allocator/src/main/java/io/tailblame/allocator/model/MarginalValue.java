package io.tailblame.allocator.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/**
 * What one claimant offers for each slice of the cache: the harm that the slice would remove.
 *
 * <p>Offers come from the convex hull of the harm, so they never rise with size. A backend that
 * only a large grant can save thus bids its mean worth for the whole grant, and not nothing for the
 * first byte. Selling slices to the highest offers then gives the least total harm.
 */
public final class MarginalValue {
  /** The sizes at which harm is worked out: nothing, then six to each doubling up to the whole. */
  private static final double[] SIZES = new double[80];

  static {
    Arrays.setAll(SIZES, i -> i == 0 ? 0 : Math.pow(2, (i + 1 - SIZES.length) / 6.0));
  }

  /** The least and the most that a claimant may be sold, and what it need not bid to keep. */
  public record Lot(MarginalValue bid, double least, double most, double owned) {}

  /** What each lot got, and the lowest offer that won: 0 if some space was left unsold. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
  public record Sold(double[] sizes, double price) {}

  private record Slice(int lot, double size, double price) {}

  /** An offer must beat the owner's by this factor, since a move throws entries away. */
  private static final double INCUMBENCY = 1.15;

  private final double[] ends = new double[SIZES.length];
  private final double[] harms = new double[SIZES.length];
  private int corners;

  /** Takes the harm as a function of the claimant's part of the cache. */
  public MarginalValue(DoubleUnaryOperator harmAt) {
    for (double size : SIZES) {
      double harm = harmAt.applyAsDouble(size);
      while (corners >= 2
          && (harms[corners - 1] - harm) / (size - ends[corners - 1]) >= price(corners - 1)) {
        corners--;
      }
      ends[corners] = size;
      harms[corners++] = harm;
    }
  }

  /**
   * Gives each lot its least, and sells the rest of {@code total}. What nobody offers anything for
   * stays unsold.
   */
  public static Sold sell(List<Lot> lots, double total) {
    double[] sold = lots.stream().mapToDouble(Lot::least).toArray();
    List<Slice> slices = new ArrayList<>();
    for (int i = 0; i < sold.length; i++) {
      Lot lot = lots.get(i);
      double owned = Math.max(lot.least, Math.min(lot.most, lot.owned));
      lot.bid.offer(slices, i, lot.least, owned, INCUMBENCY);
      lot.bid.offer(slices, i, owned, lot.most, 1);
    }
    slices.sort(Comparator.comparingDouble(Slice::price).reversed());
    double left = total - Arrays.stream(sold).sum();
    double price = 0;
    for (int i = 0; i < slices.size() && left > 0; i++) {
      Slice slice = slices.get(i);
      sold[slice.lot] += Math.min(left, slice.size);
      left -= slice.size;
      price = left > 0 ? 0 : slice.price;
    }
    return new Sold(sold, price);
  }

  private void offer(List<Slice> slices, int lot, double from, double to, double factor) {
    for (int corner = 1; corner < corners; corner++) {
      double size = Math.min(to, ends[corner]) - Math.max(from, ends[corner - 1]);
      if (size > 0 && price(corner) > 0) {
        slices.add(new Slice(lot, size, factor * price(corner)));
      }
    }
  }

  private double price(int corner) {
    return (harms[corner - 1] - harms[corner]) / (ends[corner] - ends[corner - 1]);
  }
}
