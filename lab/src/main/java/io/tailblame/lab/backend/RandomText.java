package io.tailblame.lab.backend;

import io.netty.buffer.ByteBuf;
import io.tailblame.lab.scenario.BackendSpec;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Fills a value with a slice of one fixed random text. So making a value is one copy, and checking
 * it is one comparison.
 */
final class RandomText implements Filling {
  static final RandomText LETTERS = new RandomText('a', 'z');

  /** Too varied to be worth compressing, where letters alone would shrink by two fifths. */
  static final RandomText PRINTABLE = new RandomText('!', '~');

  /** Slices start at so many places that a dictionary could hold only a thirtieth of them. */
  private static final int PLACE_BITS = 19;

  private final byte[] text = new byte[BackendSpec.MAX_VALUE_BYTES + (1 << PLACE_BITS)];

  private RandomText(char first, char last) {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) random.nextInt(first, last + 1);
    }
  }

  @Override
  public String opening() {
    return "";
  }

  @Override
  public void write(long hash, int length, ByteBuf out) {
    out.writeBytes(text, place(hash), length);
  }

  @Override
  public boolean matches(long hash, int length, byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, text, place(hash), place(hash) + length);
  }

  private static int place(long hash) {
    return (int) (hash >>> (Long.SIZE - PLACE_BITS));
  }
}
