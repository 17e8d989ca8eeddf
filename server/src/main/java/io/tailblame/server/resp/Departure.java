package io.tailblame.server.resp;

import io.tailblame.cluster.link.Address;
import org.jspecify.annotations.Nullable;

/**
 * Moves one Redis client to a new connection, if that can be done with no failed command.
 *
 * <p>Most clients fail a command that crosses a close, and some fail the next command whenever it
 * is sent. So only the libraries that have been shown to bear a move are moved. Lettuce is sent
 * {@code MOVING}, and ioredis, which sends unanswered commands again, is closed.
 *
 * <p>Asking for notifications is not enough. node-redis asks, and once it has followed one it can
 * never again reconnect by itself.
 */
final class Departure {
  /** How long a client is told that it has for the move. */
  private static final int MOVING_SECONDS = 5;

  private final @Nullable Address balancer;
  private boolean lettuce;
  private boolean ioredis;
  private boolean wantsNotifications;
  private boolean asked;
  private boolean notified;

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

  /** Returns false if the client cannot be moved. */
  boolean ask() {
    asked = balancer != null && (ioredis || (lettuce && wantsNotifications));
    return asked;
  }

  boolean wantsClose() {
    return asked && ioredis;
  }

  /** Writes the notification, if one is due. Call it only between replies. */
  void notifyIfDue(Encoder out) {
    if (asked && !notified && lettuce && out.protocol() == 3) {
      notified = true;
      out.push(4);
      out.simple("MOVING");
      out.integer(1);
      out.integer(MOVING_SECONDS);
      out.simple(String.valueOf(balancer));
    }
  }
}
