package io.tailblame.spring.cache;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An eviction's row that names the instance which sent it, so that the instance's own put outlasts
 * it. It reads <code>{17}@instance:prices::{17}EUR</code>. An instance that knows no signatures
 * takes it for a write to the group that it begins with, which is wider, and so safe.
 *
 * @param row the row as it is with no signature
 */
record SignedRow(String signer, String row) {
  private static final Pattern FORM =
      Pattern.compile("\\{[^}]*}@([0-9a-f]{16}):(.*)", Pattern.DOTALL);

  static String newSigner() {
    return "%016x".formatted(UUID.randomUUID().getLeastSignificantBits());
  }

  /** Returns the row unsigned if no group can stand for its change. */
  static String of(String signer, Eviction eviction) {
    String change = eviction.change();
    String group = change.substring(0, change.indexOf('}') + 1);
    boolean standsForIt =
        change.startsWith("{") && CacheKey.groupOf(group.substring(1)).startsWith(group);
    return standsForIt ? group + '@' + signer + ':' + eviction.row() : eviction.row();
  }

  static @Nullable SignedRow parse(String text) {
    if (!text.contains("}@")) {
      return null;
    }
    Matcher parts = FORM.matcher(text);
    return parts.matches() ? new SignedRow(parts.group(1), parts.group(2)) : null;
  }
}
