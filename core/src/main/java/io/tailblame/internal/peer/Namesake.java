package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server right while another process runs under its name. Peers send each drop to only one
 * of the two, so neither may rely on drops. Their entries last only for the usual bound, and those
 * that they had before or took meanwhile are never renewed. Guarded by the pool's lock.
 */
final class Namesake {
  private static final Logger LOG = LoggerFactory.getLogger(Namesake.class);

  /** The news is repeated at least every 3 s. Ticks are counted, so that a pause ends nothing. */
  private static final long TICKS_TO_LEAVE = SECONDS.toNanos(10) / StallHistory.TICK_NANOS;

  private final String name;
  private final UnreadDrops unread;
  private long ticksLeft;

  Namesake(String name, UnreadDrops unread) {
    this.name = name;
    this.unread = unread;
  }

  void isRunning(BackendTable backends, long nowNanos) {
    ticksLeft = TICKS_TO_LEAVE;
    if (!unread.hasNamesake) {
      unread.hasNamesake = true;
      backends.missedDrops(nowNanos);
      LOG.error(
          "Another server of this fleet is also named {}, and may get this one's drops. Entries"
              + " will last under 2 s until each has its own id",
          name);
    }
  }

  void tick(BackendTable backends, long nowNanos) {
    if (unread.hasNamesake && --ticksLeft == 0) {
      backends.missedDrops(nowNanos);
      unread.hasNamesake = false;
      LOG.info("No other server is named {} any more", name);
    }
  }
}
