package io.tailblame.lab.backend;

import io.netty.buffer.ByteBuf;
import io.tailblame.lab.scenario.BackendSpec;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Fills a value with a slice of one fixed random text. So making a value is one copy, and checking
 * it is one comparison.
 */
final class RandomLetters implements Filling {
  static final RandomLetters INSTANCE = new RandomLetters();

  private static final int PLACE_BITS = 16;

  private final byte[] letters = new byte[BackendSpec.MAX_VALUE_BYTES + (1 << PLACE_BITS)];

  private RandomLetters() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < letters.length; i++) {
      letters[i] = (byte) ('a' + random.nextInt(26));
    }
  }

  @Override
  public String opening() {
    return "";
  }

  @Override
  public void write(long hash, int length, ByteBuf out) {
    out.writeBytes(letters, place(hash), length);
  }

  @Override
  public boolean matches(long hash, int length, byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, letters, place(hash), place(hash) + length);
  }

  private static int place(long hash) {
    return (int) (hash >>> (Long.SIZE - PLACE_BITS));
  }
}
