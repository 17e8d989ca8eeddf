package io.tailblame.lab.traffic;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.SplittableRandom;

/** Derives unrelated streams of randomness from one seed, so that no user of one shifts another. */
public final class Seeds {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Seeds() {}

  /** Returns the seed of the stream with this purpose and number. */
  public static long derive(long seed, String purpose, long number) {
    return HASHER.hashLongLongLongToLong(seed, HASHER.hashCharsToLong(purpose), number);
  }

  public static SplittableRandom random(long seed, String purpose, long number) {
    return new SplittableRandom(derive(seed, purpose, number));
  }

  /** Returns a number from 0 up to 1 that depends only on its arguments. */
  static double fraction(long salt, long value) {
    return (HASHER.hashLongLongToLong(salt, value) >>> 11) * 0x1.0p-53;
  }
}
