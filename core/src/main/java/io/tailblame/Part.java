package io.tailblame;

import io.tailblame.time.Clock;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The result of a lookup that its page may go without. It is one of three things: a value, "not
 * found", or left out. A key that was left out may exist: its backend failed, was busy, or did not
 * answer within the {@linkplain PageKind#optional page's wait}.
 *
 * @param value is empty if the backend has no such key, or if the key was left out
 * @param <V> the type of the value
 */
public record Part<V>(Optional<V> value, boolean isLeftOut) {
  /** When the thread last read a part that was left out, whichever page that came from. */
  private static final ThreadLocal<@Nullable Long> GAP_READ_NANOS = new ThreadLocal<>();

  public Part {
    if (isLeftOut && value.isPresent()) {
      throw new IllegalArgumentException("a part that was left out has no value");
    }
  }

  @Override
  public Optional<V> value() {
    noteRead();
    return value;
  }

  @Override
  public boolean isLeftOut() {
    noteRead();
    return isLeftOut;
  }

  /** Returns whether the backend answered that it has no such key. */
  public boolean isNotFound() {
    return !isLeftOut() && value.isEmpty();
  }

  private void noteRead() {
    if (isLeftOut) {
      GAP_READ_NANOS.set(Clock.SYSTEM.nanos());
    }
  }

  /** Returns whether the thread has read a part that was left out, at or after an instant. */
  static boolean wasGapReadSince(long nanos) {
    Long readNanos = GAP_READ_NANOS.get();
    return readNanos != null && readNanos >= nanos;
  }

  static <V> Part<V> answered(Optional<V> value) {
    return new Part<>(value, /* isLeftOut= */ false);
  }

  static <V> Part<V> leftOut() {
    return new Part<>(Optional.empty(), /* isLeftOut= */ true);
  }
}
