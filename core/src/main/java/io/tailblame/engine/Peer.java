package io.tailblame.engine;

/** Another server of the cell, and what has been heard of it. Guarded by its {@link Asker}. */
final class Peer {
  static final long NO_PING = Long.MIN_VALUE;

  final String name;
  final Asker asker;

  /** Whether it answers promptly. It is home to no key until it has shown that it does. */
  boolean prompt;

  /** When it last answered. Its own asks do not count: a link can be cut one way. */
  long heardNanos;

  /** When the ping that it has yet to answer was sent. */
  long pingedNanos = NO_PING;

  Peer(String name, Asker asker) {
    this.name = name;
    this.asker = asker;
  }
}
