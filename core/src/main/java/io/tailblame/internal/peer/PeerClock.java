package io.tailblame.internal.peer;

import java.nio.ByteBuffer;

/**
 * Splits a round trip to one peer into its two ways. Guarded by the pool's lock.
 *
 * <p>A reply has a <em>stamp</em>, which is the peer's clock as it took up the ask. The two clocks
 * need not agree. The stamp's lead over the time of sending is their difference plus the way there,
 * so whatever it exceeds the least lead by is time that the ask spent in queues: on this server's
 * way out, on the peer's way in, or waiting for the peer's loop. LEDBAT measures its queue so.
 *
 * <p>Stamps count microseconds, roughly, and wrap around. Nothing but {@link Inflow} goes by them.
 */
final class PeerClock {
  /** In a reply, this comes in the place of an {@link Outcome}'s index, before a stamp. */
  private static final short STAMP_FOLLOWS = -2;

  private static final int STAMP_BYTES = Short.BYTES + Integer.BYTES;
  private static final int UNIT_BITS = 10;

  /** The peer's clock may gain one part in so many, which is twice the most that NTP slews. */
  private static final int DRIFT = 1000;

  private boolean known;
  private int leastLead;
  private long leastLeadNanos;

  static void stamp(Frame reply, long nowNanos) {
    reply.room(STAMP_BYTES).putShort(STAMP_FOLLOWS).putInt(units(nowNanos));
  }

  /** Reads a reply's stamp, and returns how long its ask was queued. With no stamp that is 0. */
  long queuedNanos(ByteBuffer reply, long sentNanos, long nowNanos) {
    if (reply.remaining() < STAMP_BYTES || reply.getShort(reply.position()) != STAMP_FOLLOWS) {
      return 0;
    }
    short unused = reply.getShort();
    int lead = reply.getInt() - units(sentNanos);
    long queuedNanos =
        ((long) (lead - leastLead) << UNIT_BITS) - (nowNanos - leastLeadNanos) / DRIFT;
    // An ask cannot have been queued for longer than its round trip, unless a clock has leapt.
    if (known && queuedNanos > 0 && queuedNanos <= nowNanos - sentNanos) {
      return queuedNanos;
    }
    known = true;
    leastLead = lead;
    leastLeadNanos = nowNanos;
    return 0;
  }

  private static int units(long nanos) {
    return (int) (nanos >> UNIT_BITS);
  }
}
