package io.tailblame.server.resp;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.link.Address;
import io.tailblame.time.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Moves one Redis client to a new connection, if that can be done with no failed command.
 *
 * <p>Most clients fail a command that crosses a close, and some fail the next command whenever it
 * is sent. So only the libraries that have been shown to bear a move are moved. Lettuce and ioredis
 * are sent {@code MOVING}, if they have asked for that. Otherwise ioredis, which sends unanswered
 * commands again, is closed.
 *
 * <p>Asking for notifications is not enough. node-redis asks, and once it has followed one it can
 * never again reconnect by itself.
 *
 * <p>A client that has dropped a key must not read that key's old value, and its next server may
 * not have heard yet. So it stays here until the freshness bound has passed.
 */
final class Departure {
  /** How long a client is told that it has for the move. */
  private static final int MOVING_SECONDS = 5;

  /** By then no server serves a value from before a write. */
  private static final long DROP_HEARD_NANOS = SECONDS.toNanos(2);

  private final @Nullable Address balancer;
  private boolean lettuce;
  private boolean ioredis;
  private boolean wantsNotifications;
  private boolean asked;

  /** A client that is still here by then has failed to move, and may be asked again. */
  private long movingUntilNanos = Long.MIN_VALUE;

  private long staysUntilNanos = Long.MIN_VALUE;

  Departure(@Nullable Address balancer) {
    this.balancer = balancer;
  }

  /** A notification names where to go. */
  boolean canNotify() {
    return balancer != null;
  }

  void setNotifications(boolean on) {
    wantsNotifications = on;
  }

  void setLibrary(String name) {
    lettuce = name.startsWith("Lettuce");
    ioredis = name.startsWith("ioredis");
  }

  /**
   * Notes a drop, and returns how long its reply must wait, for a client that is already leaving.
   */
  long dropped(long nowNanos) {
    staysUntilNanos = nowNanos + DROP_HEARD_NANOS;
    asked = false;
    return isMoving(nowNanos) ? DROP_HEARD_NANOS : 0;
  }

  private boolean isMoving(long nowNanos) {
    return nowNanos < movingUntilNanos;
  }

  boolean hasJustDropped(long nowNanos) {
    return nowNanos < staysUntilNanos;
  }

  /** Returns false if the client cannot be moved. */
  boolean ask() {
    asked = balancer != null && (ioredis || (lettuce && wantsNotifications));
    return asked;
  }

  boolean wantsClose() {
    return asked && !wantsNotifications;
  }

  /** Writes the notification, if one is due. Call it only between replies. */
  void notifyIfDue(Encoder out, Clock clock) {
    if (!asked || !wantsNotifications || out.protocol() != 3) {
      return;
    }
    asked = false;
    if (!isMoving(clock.nanos())) {
      movingUntilNanos = clock.nanos() + SECONDS.toNanos(MOVING_SECONDS);
      out.push(4);
      out.simple("MOVING");
      out.integer(1);
      out.integer(MOVING_SECONDS);
      out.simple(String.valueOf(balancer));
    }
  }
}
