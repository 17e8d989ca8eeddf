package io.tailblame.engine;

/** Carries messages to the other servers of a cell, which hand them to {@code Pool.receive}. */
@FunctionalInterface
public interface PeerNetwork {
  /** Sends a message, or drops it. Any thread may call this, so it must not block or call back. */
  void send(String peer, PeerMessage message);
}
