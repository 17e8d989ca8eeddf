package io.tailblame.sources.timing;

import java.util.Base64;
import java.util.Random;

/** What a backend holds: under each key from 0 up, a different text of random letters. */
enum Corpus {
  SMALL(100, 50_000),
  LARGE(100_000, 2_000);

  private static final String LETTERS = letters();

  final int valueBytes;
  final int keys;

  Corpus(int valueBytes, int keys) {
    this.valueBytes = valueBytes;
    this.keys = keys;
  }

  String text(String key) {
    int start = Integer.parseInt(key);
    return LETTERS.substring(start, start + valueBytes);
  }

  /** Looks only at the length and the start, so that checking adds little to a client's time. */
  void check(String key, String text) {
    if (text.length() != valueBytes || !text.regionMatches(0, LETTERS, Integer.parseInt(key), 32)) {
      throw new IllegalStateException("key " + key + " gave a wrong value");
    }
  }

  private static String letters() {
    byte[] noise = new byte[200_000];
    new Random(1).nextBytes(noise);
    return Base64.getUrlEncoder().encodeToString(noise);
  }
}
