package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A feed's answer.
 *
 * @param from the position that was asked for, or null if the feed cannot go on from there. Then
 *     anything may have changed, and the reader starts afresh at {@code to}.
 * @param to the position to ask for next
 * @param keys every key that changed after {@code from}, up to and including {@code to}. Repeats
 *     and extra keys are harmless. {@link Wildcards} name many keys at once.
 * @param ageNanos the evidence: every write acknowledged this long before the request arrived is at
 *     or before {@code to}. It is 0 from the backend itself, more from a relay, and {@link
 *     #NO_EVIDENCE} if the feed cannot say.
 * @param more whether further changes are waiting, so that the reader should ask again at once
 * @param reason why the feed cannot go on, if {@code from} is null, and otherwise empty. It is
 *     logged, so it should name the cause and the fix, and must hold no value and no secret.
 * @param provisional whether a key may be named before its write commits, and then again every
 *     second until it has. What is fetched within 2 s of such a naming is not renewed.
 * @param values the new values that some of those changes carry. Each stands for one mention of its
 *     key in {@code keys}, and a key that has more mentions than values is fetched again. So it is
 *     always safe to leave values out, but a change with no value must keep a mention of its own.
 */
public record Changes(
    @Nullable Position from,
    Position to,
    List<Key> keys,
    long ageNanos,
    boolean more,
    String reason,
    boolean provisional,
    List<CarriedValue> values) {
  /** The age of an answer that renews nothing. */
  public static final long NO_EVIDENCE = Long.MAX_VALUE;

  /** The most keys that one answer should hold. */
  public static final int MAX_KEYS = 8192;

  public Changes {
    if (ageNanos < 0) {
      throw new IllegalArgumentException("a feed's age cannot be negative");
    }
  }

  /** Makes an answer that carries no values. */
  public Changes(
      @Nullable Position from,
      Position to,
      List<Key> keys,
      long ageNanos,
      boolean more,
      String reason,
      boolean provisional) {
    this(from, to, keys, ageNanos, more, reason, provisional, List.of());
  }

  /** Makes an answer with no reason, of writes that have committed. */
  public Changes(
      @Nullable Position from, Position to, List<Key> keys, long ageNanos, boolean more) {
    this(from, to, keys, ageNanos, more, "", false);
  }

  /** Returns the answer for a reader that has no position yet. */
  public static Changes startAt(Position position) {
    return startAt(position, "");
  }

  /** Returns the answer for a reader whose position is too old or in another epoch. */
  public static Changes startAt(Position position, String reason) {
    return new Changes(null, position, List.of(), NO_EVIDENCE, true, reason, false);
  }

  /** Returns the same answer with other evidence. */
  public Changes withAgeNanos(long ageNanos) {
    return new Changes(from, to, keys, ageNanos, more, reason, provisional, values);
  }

  /** Returns the same answer with other keys, and no values. */
  public Changes withKeys(List<Key> keys) {
    return new Changes(from, to, keys, ageNanos, more, reason, provisional);
  }

  /** Returns the same answer, provisional or not. */
  public Changes withProvisional(boolean provisional) {
    return new Changes(from, to, keys, ageNanos, more, reason, provisional, values);
  }

  /** Returns the same answer with other values. */
  public Changes withValues(List<CarriedValue> values) {
    return new Changes(from, to, keys, ageNanos, more, reason, provisional, values);
  }
}
