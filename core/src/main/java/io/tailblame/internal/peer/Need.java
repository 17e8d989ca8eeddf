package io.tailblame.internal.peer;

import io.tailblame.data.TraceParent;
import io.tailblame.internal.fetch.Standing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What an ask says of one key. In a frame it takes 8 bytes:
 *
 * <pre>
 * 1 | leg 1 bit | flags 6 bits | remaining time 16 bits, in steps of 100 µs | whether a standing follows 1 bit | whether it asks the price 1 bit | greatest age 38 bits, in µs
 * </pre>
 *
 * <p>The leg's bit and one of the flags give the {@link Leg}.
 *
 * @param maxAgeNanos how old the value's evidence may be when the ask arrives
 * @param remainingNanos how long the asker would still wait as it sent the ask
 * @param background whether no page is waiting for it
 * @param leg what the receiver may do if it lacks the key
 * @param plainOnly whether the asker cannot unpack values
 * @param askerAiling whether the backend gives the asker no timely values either. An ailing home
 *     then fetches all the same, so that a backend in trouble is still asked for each key once.
 * @param retry whether the asker's own fetch has failed or is overdue.
 * @param asksPrice whether an overloaded backend's price must be told in place of a fetch
 * @param standing its page's. Any but the usual one takes 2 more bytes.
 * @param page the span of the page that waits, if it is being traced. That takes 24 more bytes.
 */
record Need(
    long maxAgeNanos,
    long remainingNanos,
    boolean background,
    Leg leg,
    boolean plainOnly,
    boolean askerAiling,
    boolean retry,
    boolean asksPrice,
    int standing,
    @Nullable TraceParent page) {

  private static final long MARK = 1L << 63;
  private static final long AMONG_CELLS = 1L << 62;
  private static final int AGE_BITS = 40;
  private static final long HAS_STANDING = 1L << (AGE_BITS - 1);
  private static final long ASKS_PRICE = HAS_STANDING >>> 1;
  private static final long MAX_AGE_STEPS = ASKS_PRICE - 1;
  private static final long AGE_STEP_NANOS = 1000;
  private static final long MAX_REMAINING_STEPS = 0xffff;
  private static final long REMAINING_STEP_NANOS = 100_000;
  private static final long BACKGROUND = 1L << 56;
  private static final long LATER_LEG = 1L << 57;
  private static final long RETRY = 1L << 58;
  private static final long TRACED = 1L << 59;
  private static final long ASKER_AILING = 1L << 60;
  private static final long PLAIN_ONLY = 1L << 61;

  static Need read(ByteBuffer in) {
    long word = in.getLong();
    if ((word & MARK) == 0) {
      throw new IllegalArgumentException("an ask is damaged");
    }
    return new Need(
        (word & MAX_AGE_STEPS) * AGE_STEP_NANOS,
        ((word >>> AGE_BITS) & MAX_REMAINING_STEPS) * REMAINING_STEP_NANOS,
        (word & BACKGROUND) != 0,
        legIn(word),
        (word & PLAIN_ONLY) != 0,
        (word & ASKER_AILING) != 0,
        (word & RETRY) != 0,
        (word & ASKS_PRICE) != 0,
        (word & HAS_STANDING) == 0 ? Standing.USUAL : in.getShort(),
        (word & TRACED) == 0 ? null : new TraceParent(in.getLong(), in.getLong(), in.getLong()));
  }

  void writeTo(Frame frame) {
    frame.room(Long.BYTES).putLong(packed());
    if (standing != Standing.USUAL) {
      frame.room(Short.BYTES).putShort((short) standing);
    }
    if (page != null) {
      frame
          .room(3 * Long.BYTES)
          .putLong(page.traceHigh())
          .putLong(page.traceLow())
          .putLong(page.span());
    }
  }

  private long packed() {
    return MARK
        | (background ? BACKGROUND : 0)
        | legBits()
        | (retry ? RETRY : 0)
        | (asksPrice ? ASKS_PRICE : 0)
        | (standing != Standing.USUAL ? HAS_STANDING : 0)
        | (page != null ? TRACED : 0)
        | (plainOnly ? PLAIN_ONLY : 0)
        | (askerAiling ? ASKER_AILING : 0)
        | steps(remainingNanos, REMAINING_STEP_NANOS, MAX_REMAINING_STEPS) << AGE_BITS
        | steps(maxAgeNanos, AGE_STEP_NANOS, MAX_AGE_STEPS);
  }

  private static Leg legIn(long word) {
    boolean later = (word & LATER_LEG) != 0;
    if ((word & AMONG_CELLS) != 0) {
      return later ? Leg.WITNESS : Leg.FLEET;
    }
    return later ? Leg.LAST : Leg.HOME;
  }

  private long legBits() {
    return switch (leg) {
      case START, HOME -> 0;
      case FLEET -> AMONG_CELLS;
      case WITNESS -> AMONG_CELLS | LATER_LEG;
      case LAST -> LATER_LEG;
    };
  }

  private static long steps(long nanos, long stepNanos, long most) {
    return Math.max(0, Math.min(most, nanos / stepNanos));
  }
}
