package io.tailblame.internal.disk;

import java.util.function.DoubleSupplier;

/**
 * Spends the disk's budget of writes on the values that are worth most for each byte. Any thread
 * may call it.
 *
 * <p>A value is ranked among the bytes that were offered lately. With the whole budget in hand, any
 * value is written. With half of it, only those in the better half are. So what is in hand settles
 * where the writes match the budget, and there is no threshold to tune.
 *
 * <p>On a crowded disk, a write also turns the log, and not every old value can be carried on. So a
 * value must then not be far worse than those that it would displace, however ample the budget is.
 */
final class WritePrice {
  /** Worths are counted by their powers of two, from 1 down. */
  private static final int LEVELS = 80;

  /** The counts fade in about eight seconds. */
  private static final double KEPT_A_TICK = 1 - 1 / 32.0;

  /** This part of the budget is left for notes, and for carrying values on. */
  private static final double RESERVE = 0.1;

  /** A disk is crowded once this much of it holds values. */
  private static final double CROWDED = 0.7;

  /** A value is far worse than another if it is this many levels below it. */
  private static final int FAR_LEVELS = 5;

  /** While nothing is displaced, a level more is let in every ten minutes, to look again. */
  private static final double LEVELS_A_TICK = 1 / 2400.0;

  /** So much of no worth counts as written, since notes turn the log even when no value does. */
  private static final double IDLE_BYTES = 4096;

  private final DoubleSupplier budgetLeft;
  private final double[] offeredBytes = new double[LEVELS];

  /** The part of the offered bytes that is at a better level, with half of the level's own. */
  private final double[] ranks = new double[LEVELS];

  private double writtenBytes;
  private double writtenLevels;
  private double displacedBytes;
  private double displacedLevels;

  /** The mean level of the values that were last displaced. */
  private double tailLevel = LEVELS;

  private boolean crowded;

  WritePrice(DoubleSupplier budgetLeft) {
    this.budgetLeft = budgetLeft;
  }

  private static int levelOf(double worth) {
    return Math.max(0, Math.min(LEVELS - 1, -Math.getExponent(worth)));
  }

  /** Returns whether a value of this worth would be written now. */
  boolean isMetBy(double worth) {
    double left = budgetLeft.getAsDouble();
    synchronized (this) {
      int level = levelOf(worth);
      return left > RESERVE + (1 - 2 * RESERVE) * ranks[level]
          && !(crowded && level > tailLevel + FAR_LEVELS);
    }
  }

  /** Does the same, and counts the value as offered. */
  boolean admits(double worth, int sizeBytes) {
    boolean met = isMetBy(worth);
    synchronized (this) {
      offeredBytes[levelOf(worth)] += sizeBytes;
      writtenBytes += met ? sizeBytes : 0;
      writtenLevels += met ? (double) sizeBytes * levelOf(worth) : 0;
    }
    return met;
  }

  /** Returns whether a value is worth more than the new ones that would take its place. */
  synchronized boolean beatsNewValues(double worth) {
    return levelOf(worth) * (writtenBytes + IDLE_BYTES) < writtenLevels + LEVELS * IDLE_BYTES;
  }

  /** Takes note of a value whose part of the log is about to be overwritten. */
  synchronized void displaced(double worth, int sizeBytes) {
    displacedBytes += sizeBytes;
    displacedLevels += (double) sizeBytes * levelOf(worth);
  }

  /** Takes the part of the disk that holds values. */
  synchronized void tick(double heldPart) {
    crowded = heldPart > CROWDED;
    tailLevel = displacedBytes > 0 ? displacedLevels / displacedBytes : tailLevel + LEVELS_A_TICK;
    displacedBytes = 0;
    displacedLevels = 0;
    double allBytes = 1;
    for (double bytes : offeredBytes) {
      allBytes += bytes;
    }
    double betterBytes = 0;
    for (int level = 0; level < LEVELS; level++) {
      ranks[level] = (betterBytes + offeredBytes[level] / 2) / allBytes;
      betterBytes += offeredBytes[level];
      offeredBytes[level] = Math.floor(offeredBytes[level] * KEPT_A_TICK);
    }
    if (writtenBytes > 1) {
      writtenBytes *= KEPT_A_TICK;
      writtenLevels *= KEPT_A_TICK;
    }
  }
}
