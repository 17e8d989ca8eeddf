package io.tailblame.sources.timing;

import java.util.Base64;
import java.util.Random;

/**
 * What a backend holds: under each key from 0 up, a different text of random letters. The keys past
 * those that are timed have small values, so that a warm-up makes enough misses to compile the
 * code.
 */
enum Corpus {
  SMALL(100, Corpus.KEYS),
  LARGE(100_000, 2_000);

  static final int KEYS = 50_000;

  private static final String LETTERS = letters();

  final int valueBytes;
  final int timedKeys;

  Corpus(int valueBytes, int timedKeys) {
    this.valueBytes = valueBytes;
    this.timedKeys = timedKeys;
  }

  String text(String key) {
    int start = Integer.parseInt(key);
    return LETTERS.substring(start, start + lengthAt(start));
  }

  private int lengthAt(int key) {
    return key < timedKeys ? valueBytes : SMALL.valueBytes;
  }

  /** Looks only at the length and the start, so that checking adds little to a client's time. */
  void check(String key, String text) {
    int start = Integer.parseInt(key);
    if (text.length() != lengthAt(start) || !text.regionMatches(0, LETTERS, start, 32)) {
      throw new IllegalStateException("key " + key + " gave a wrong value");
    }
  }

  private static String letters() {
    byte[] noise = new byte[200_000];
    new Random(1).nextBytes(noise);
    return Base64.getUrlEncoder().encodeToString(noise);
  }
}
