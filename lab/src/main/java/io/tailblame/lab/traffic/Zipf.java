package io.tailblame.lab.traffic;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Draws ranks from 1 to a count, each with weight {@code rank^-exponent}. Any thread may call it.
 *
 * <p>Ranks are cut into bands about 3% wide. An alias table picks a band as if all its ranks
 * weighed as much as its first, a rank is drawn evenly from it, and rejection corrects the excess.
 * That is exact, fits the processor's cache whatever the count, and needs a power only for the few
 * draws that land between the band's lowest and highest weight.
 */
public final class Zipf {
  private final double exponent;
  private final long[] firstRank;
  private final double[] surelyAccepted;
  private final double[] kept;
  private final int[] alias;

  public Zipf(long count, double exponent) {
    this.exponent = exponent;
    firstRank =
        LongStream.concat(
                LongStream.iterate(1, rank -> rank <= count, rank -> rank + 1 + rank / 32),
                LongStream.of(count + 1))
            .toArray();
    int bands = firstRank.length - 1;
    surelyAccepted = new double[bands];
    Arrays.setAll(surelyAccepted, band -> relativeWeight(band, firstRank[band + 1] - 1));
    kept = new double[bands];
    Arrays.setAll(kept, band -> width(band) * StrictMath.pow((double) firstRank[band], -exponent));
    alias = aliasesFor(kept);
  }

  /** Vose's method. It turns each weight into the chance that its column keeps a draw. */
  private static int[] aliasesFor(double[] weights) {
    double mean = Arrays.stream(weights).average().orElseThrow();
    int[] aliases = new int[weights.length];
    Deque<Integer> light = new ArrayDeque<>();
    Deque<Integer> heavy = new ArrayDeque<>();
    for (int column = 0; column < weights.length; column++) {
      aliases[column] = column;
      weights[column] /= mean;
      (weights[column] < 1 ? light : heavy).push(column);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int receiver = light.pop();
      int donor = heavy.pop();
      aliases[receiver] = donor;
      weights[donor] -= 1 - weights[receiver];
      (weights[donor] < 1 ? light : heavy).push(donor);
    }
    return aliases;
  }

  public long draw(RandomGenerator random) {
    while (true) {
      double position = random.nextDouble() * kept.length;
      int column = (int) position;
      int band = position - column < kept[column] ? column : alias[column];
      double within = random.nextDouble() * width(band);
      long rank = firstRank[band] + (long) within;
      double chance = within - (long) within;
      if (chance < surelyAccepted[band] || chance < relativeWeight(band, rank)) {
        return rank;
      }
    }
  }

  private double width(int band) {
    return (double) (firstRank[band + 1] - firstRank[band]);
  }

  private double relativeWeight(int band, long rank) {
    return Math.pow(firstRank[band] / (double) rank, exponent);
  }
}
