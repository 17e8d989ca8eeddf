package io.tailblame.spring.cache;

import io.tailblame.time.Clock;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An eviction's row that names the instance which sent it, so that the instance's own put outlasts
 * it. It reads <code>{17}@instance-time:prices::{17}EUR</code>. An instance that knows no
 * signatures takes it for a write to the group that it begins with, which is wider, and so safe.
 *
 * @param sentNanos by its signer's clock
 * @param row the row as it is with no signature
 */
record SignedRow(String signer, long sentNanos, String row) {
  private static final Pattern FORM =
      Pattern.compile("\\{[^}]*}@([0-9a-f]{16})-([0-9a-f]{1,15}):(.*)", Pattern.DOTALL);

  static String newSigner() {
    return "%016x".formatted(UUID.randomUUID().getLeastSignificantBits());
  }

  /** Returns whether a group can stand for a change. */
  static boolean canSign(String change) {
    return change.startsWith("{")
        && CacheKey.groupOf(change.substring(1)).startsWith(groupOf(change));
  }

  private static String groupOf(String change) {
    return change.substring(0, change.indexOf('}') + 1);
  }

  /** Returns the row unsigned if it cannot be signed. */
  static String of(String signer, Eviction eviction) {
    String change = eviction.change();
    return canSign(change)
        ? groupOf(change)
            + '@'
            + signer
            + '-'
            + Long.toHexString(Clock.SYSTEM.nanos())
            + ':'
            + eviction.row()
        : eviction.row();
  }

  static @Nullable SignedRow parse(String text) {
    if (!text.contains("}@")) {
      return null;
    }
    Matcher parts = FORM.matcher(text);
    return parts.matches()
        ? new SignedRow(parts.group(1), Long.parseLong(parts.group(2), 16), parts.group(3))
        : null;
  }
}
