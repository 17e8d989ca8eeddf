package io.tailblame.cluster.link;

import io.netty.buffer.ByteBuf;

/**
 * Takes what happens on links. All calls for one link come in order from its event loop, so they
 * must not block. Calls for different links may come at the same time.
 */
@FunctionalInterface
public interface LinkHandler {
  /** The other end has proved that it knows the secret. */
  default void opened(Link link) {}

  /** Takes a frame, which is valid only during this call. Throwing closes the link. */
  void received(Link link, ByteBuf frame);

  /** A listener has refused a dialler, which gave this name and need not have proved it. */
  default void turnedAway(String name) {}

  /** An opened link has closed. */
  default void closed(Link link) {}
}
