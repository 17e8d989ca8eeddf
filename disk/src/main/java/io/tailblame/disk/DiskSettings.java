package io.tailblame.disk;

import java.util.random.RandomGenerator;

/**
 * How a {@link Disk} is run. Any of these may differ from the last process's.
 *
 * @param secret what the keys are derived from. It must not be stored on the device. A disk that
 *     was written under another secret starts empty, so it can include the names of its owners.
 * @param writeBytesPerSecond the budget. Everything that is written counts, but only values are
 *     refused. Up to ten seconds of it can be saved, or the size of the largest value if more.
 * @param maxIndexBytes past this, a new value displaces an old one. A value takes 18 to 37 bytes.
 * @param patienceNanos how long a read may take
 * @param random the source of salts and nonces: a {@code SecureRandom}, except in a simulation
 */
@SuppressWarnings("ArrayRecordComponent")
public record DiskSettings(
    byte[] secret,
    long writeBytesPerSecond,
    long maxIndexBytes,
    long patienceNanos,
    RandomGenerator random) {
  /** The smallest device. */
  public static final long MIN_BYTES = 1 << 20;

  /** The largest device. */
  public static final long MAX_BYTES = 2L << 40;

  public DiskSettings {
    if (secret.length == 0 || writeBytesPerSecond <= 0 || patienceNanos <= 0) {
      throw new IllegalArgumentException("a disk needs a secret, a budget and some patience");
    }
  }

  /** Returns a limit for the index: enough for values of 8 KB, or of 1 KB on a small disk. */
  public static long indexBytesFor(long diskBytes, long cacheBytes) {
    return Math.min(cacheBytes / 4, Math.max(diskBytes / 256, Math.min(diskBytes / 32, 16 << 20)));
  }

  /**
   * Returns how long a change may wait to be written with others: half a second, or up to ten if
   * the budget is so small that part-filled blocks would take much of it.
   */
  public long lingerNanos() {
    double seconds = 32.0 * Device.BLOCK / writeBytesPerSecond;
    return (long) (Math.min(10, Math.max(0.5, seconds)) * 1e9);
  }
}
