package io.tailblame.lab.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.time.Clock;

/**
 * Tells how early a reply that an event loop has just read can have arrived, so that a client that
 * falls behind does not blame the server. For that loop only, and ends with it.
 *
 * <p>The loop reads all its sockets between any two beats. So what it reads now was not yet there
 * at the beat before last. While it keeps up, that is at most 4 ms ago.
 */
public final class Pulse {
  private static final long BEAT_MILLIS = 2;

  private long lastNanos;
  private long beforeLastNanos;

  @SuppressWarnings("FutureReturnValueIgnored") // Never cancelled.
  public Pulse(EventLoop loop) {
    loop.scheduleWithFixedDelay(this::beat, 0, BEAT_MILLIS, MILLISECONDS);
  }

  private void beat() {
    beforeLastNanos = lastNanos;
    lastNanos = Clock.SYSTEM.nanos();
  }

  /** Returns an instant at which whatever is being read now, or is still awaited, had not come. */
  public long notBeforeNanos() {
    return beforeLastNanos;
  }
}
