package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.HeatScale;
import io.tailblame.internal.stats.Series;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * What one tier of one backend would miss at each size, learned from the servers' key samples.
 *
 * <p>Each class of heat has a density: the uses that a byte of it draws. Densities change slowly
 * and are noisy, so they are averaged, and forced to rise with heat by pooling neighbours that
 * disagree. The bytes in each class are taken as last reported. A cache of some size holds the
 * densest classes, and misses the rest along with whatever no size would cure.
 */
public final class MissCurve implements Inheritable {
  private static final int CLASSES = HeatScale.CLASSES;
  private static final double MARGIN = 0.3;

  /** A thin sample's count of first sightings can be short by this part. */
  private static final double NOISE = 0.25;

  /** A class whose mean size has decayed to this is empty. Its density would grow without bound. */
  private static final double EMPTY_BYTES = 1e-6;

  private final Series usesSeries;
  private final Series bytesSeries;

  /** Decayed sums: of uses, and of bytes times the lookups that they were exposed to. */
  private final double[] uses = new double[CLASSES];

  private final double[] exposure = new double[CLASSES];
  private double lookups;

  private final double[] bytes = new double[CLASSES];
  private final double[] density = new double[CLASSES];

  /** The part of recent uses that the sample did not count, less the part that it could explain. */
  private final Average unexplained = new Average();

  MissCurve(Series usesSeries, Series bytesSeries) {
    this.usesSeries = usesSeries;
    this.bytesSeries = bytesSeries;
  }

  /**
   * Learns from a stretch of time. Misses are counted against all the backend's lookups.
   *
   * @param usesPerSecond how often this tier was asked, exactly
   * @param kept the weight left to earlier stretches
   */
  void learn(BackendObservation backend, double usesPerSecond, double seconds, double kept) {
    double[] sampledUses = backend.get(usesSeries);
    double[] sampledBytes = backend.get(bytesSeries);
    double newLookups = backend.perSecond(Counter.LOOKUPS) * seconds;
    lookups = lookups * kept + newLookups;
    double counted = Arrays.stream(sampledUses).sum();
    double uncounted = (usesPerSecond - counted) * seconds;
    for (int heat = 0; heat < CLASSES; heat++) {
      double newUses = heat == HeatScale.HOTTEST ? uncounted : sampledUses[heat] * seconds;
      uses[heat] = uses[heat] * kept + newUses;
      exposure[heat] = exposure[heat] * kept + sampledBytes[heat] * newLookups;
      bytes[heat] = sampledBytes[heat];
    }
    uses[HeatScale.HOTTEST] = Math.max(0, uses[HeatScale.HOTTEST]);
    fitDensities();
    double explained = counted - (1 - NOISE) * sampledUses[HeatScale.UNSEEN];
    unexplained.add(
        (usesPerSecond - counted - explained) / Math.max(1, usesPerSecond),
        seconds,
        Average.kept(seconds, BackendModel.RECENT_SECONDS));
  }

  /**
   * Returns whether most repeated uses are of keys of which the sample has none, so that nothing
   * says how much space they take. A scan of many keys can thin a sample that far.
   */
  public boolean lacksItsHotKeys() {
    return bytes[HeatScale.HOTTEST] == 0 && unexplained.get() > 0;
  }

  /** Returns the part of repeated uses that find their key neither changed nor expired. */
  public double unchangedPart() {
    double repeats = Arrays.stream(uses, HeatScale.CHANGED, CLASSES).sum();
    return repeats > 0 ? 1 - uses[HeatScale.CHANGED] / repeats : 1;
  }

  /** Returns whether it has yet to see a lookup. */
  public boolean isBlank() {
    return lookups == 0;
  }

  /**
   * Only the sums are inherited, so a successor must complete the curve even if it learns nothing.
   */
  void fitIfInherited(BackendObservation backend) {
    if (seenBytes() == 0) {
      System.arraycopy(backend.get(bytesSeries), 0, bytes, 0, CLASSES);
      fitDensities();
    }
  }

  /** Returns the bytes of all the keys that the mean server remembers. */
  double seenBytes() {
    return Arrays.stream(bytes).sum();
  }

  /** Returns the misses for each lookup that no size would cure. */
  double incurable() {
    return lookups > 0 ? (uses[HeatScale.UNSEEN] + uses[HeatScale.CHANGED]) / lookups : 0;
  }

  /** Returns the misses for each lookup that more than this many bytes would cure. */
  public double curableAt(double sizeBytes) {
    return exactly(sizeBytes) - incurable();
  }

  /** Returns the first sightings for each lookup. */
  public double unseen() {
    return lookups > 0 ? uses[HeatScale.UNSEEN] / lookups : 0;
  }

  /**
   * Returns the misses for each lookup, if every server kept this many bytes. The sample may be
   * short of the true bytes, so this is the mean of that size and a smaller one. That buys a margin
   * for a backend whose keys only just fit.
   */
  public double missesAt(double sizeBytes) {
    return (exactly(sizeBytes) + exactly((1 - MARGIN) * sizeBytes)) / 2;
  }

  private double exactly(double sizeBytes) {
    double misses = incurable();
    double left = sizeBytes;
    for (int heat = HeatScale.HOTTEST; heat >= HeatScale.COLDEST; heat--) {
      double held = Math.min(left, bytes[heat]);
      misses += (bytes[heat] - held) * density[heat];
      left -= held;
    }
    return misses;
  }

  /** Returns its classes that have keys, the hottest first. */
  List<Profile.Band> bands() {
    return IntStream.iterate(HeatScale.HOTTEST, heat -> heat >= HeatScale.COLDEST, heat -> heat - 1)
        .filter(heat -> bytes[heat] > 0)
        .mapToObj(heat -> new Profile.Band(bytes[heat], density[heat]))
        .toList();
  }

  /** Pools adjacent violators, from the coldest class up. */
  private void fitDensities() {
    int[] start = new int[CLASSES];
    double[] pooledUses = new double[CLASSES];
    double[] pooledExposure = new double[CLASSES];
    int pools = 0;
    for (int heat = HeatScale.COLDEST; heat < CLASSES; heat++) {
      if (exposure[heat] <= EMPTY_BYTES * lookups) {
        continue;
      }
      start[pools] = heat;
      pooledUses[pools] = uses[heat];
      pooledExposure[pools++] = exposure[heat];
      while (pools > 1
          && pooledUses[pools - 1] * pooledExposure[pools - 2]
              <= pooledUses[pools - 2] * pooledExposure[pools - 1]) {
        pools--;
        pooledUses[pools - 1] += pooledUses[pools];
        pooledExposure[pools - 1] += pooledExposure[pools];
      }
    }
    for (int pool = 0; pool < pools; pool++) {
      Arrays.fill(density, start[pool], CLASSES, pooledUses[pool] / pooledExposure[pool]);
    }
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    Inheritable.exchange(uses, exchange);
    Inheritable.exchange(exposure, exchange);
    lookups = exchange.applyAsDouble(lookups);
  }
}
