package io.tailblame.server.config;

import java.util.Collection;

/** Guesses which field a misspelt name meant. */
final class Spelling {
  private Spelling() {}

  static String advice(String typed, Collection<String> known) {
    return known.stream()
        .filter(name -> close(name, typed))
        .findFirst()
        .map(name -> "did you mean '" + name + "'?")
        .orElse("check its indent, or remove it. The fields here are: " + String.join(", ", known));
  }

  /** Returns whether two names start alike, and differ in just one run of at most two letters. */
  static boolean close(String a, String b) {
    int shorter = Math.min(a.length(), b.length());
    int prefix = 0;
    while (prefix < shorter && a.charAt(prefix) == b.charAt(prefix)) {
      prefix++;
    }
    int suffix = 0;
    while (prefix + suffix < shorter
        && a.charAt(a.length() - 1 - suffix) == b.charAt(b.length() - 1 - suffix)) {
      suffix++;
    }
    return prefix > 0 && prefix + suffix >= Math.max(2, Math.max(a.length(), b.length()) - 2);
  }
}
