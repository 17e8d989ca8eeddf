package io.tailblame.server.resp;

import io.tailblame.cluster.link.Address;
import org.jspecify.annotations.Nullable;

/**
 * Moves one Redis client to a new connection, if that can be done with no failed command.
 *
 * <p>Most clients fail a command that crosses a close, and some fail the next command whenever it
 * is sent. So only two sorts of client are moved: one that has asked for maintenance notifications
 * is sent {@code MOVING}, and ioredis, which sends unanswered commands again, is closed.
 */
final class Departure {
  /** How long a client is told that it has for the move. */
  private static final int MOVING_SECONDS = 5;

  private enum Way {
    NONE,
    NOTIFY,
    CLOSE
  }

  private final @Nullable Address balancer;
  private Way way = Way.NONE;
  private boolean asked;
  private boolean notified;

  Departure(@Nullable Address balancer) {
    this.balancer = balancer;
  }

  /** A notification names where to go: node-redis ends its process at one that does not. */
  boolean canNotify() {
    return balancer != null;
  }

  void setNotifications(boolean on) {
    way = on ? Way.NOTIFY : Way.NONE;
  }

  void setLibrary(String name) {
    if (balancer != null && way == Way.NONE && name.startsWith("ioredis")) {
      way = Way.CLOSE;
    }
  }

  /** Returns false if the client cannot be moved. */
  boolean ask() {
    asked = way != Way.NONE;
    return asked;
  }

  boolean wantsClose() {
    return asked && way == Way.CLOSE;
  }

  /** Writes the notification, if one is due. Call it only between replies. */
  void notifyIfDue(Encoder out) {
    if (asked && !notified && way == Way.NOTIFY && out.protocol() == 3) {
      notified = true;
      out.push(4);
      out.simple("MOVING");
      out.integer(1);
      out.integer(MOVING_SECONDS);
      out.simple(String.valueOf(balancer));
    }
  }
}
