package io.tailblame.sources.support;

/**
 * A host's name in each mix of capitals and small letters. The JVM's cache tells those apart, and
 * DNS and certificates do not.
 */
record Spellings(String host) {
  /** The JVM may keep every spelling that it has looked up. */
  private static final int MOST_LETTERS_RESPELT = 12;

  int count() {
    return 1 << Math.min(host.chars().filter(Spellings::hasCase).count(), MOST_LETTERS_RESPELT);
  }

  /** Changes the case of each letter whose bit is set, so that 0 gives the name as it is. */
  String get(int bits) {
    char[] text = host.toCharArray();
    for (int i = 0, rest = bits; rest != 0; i++) {
      if (hasCase(text[i])) {
        text[i] = (char) (text[i] ^ ((rest & 1) * ('a' - 'A')));
        rest >>= 1;
      }
    }
    return new String(text);
  }

  private static boolean hasCase(int c) {
    return c < 128 && Character.isLetter(c);
  }
}
