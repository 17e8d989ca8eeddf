package io.tailblame.server.config;

/** How a backend's changes reach the servers. A backend that allows one allows those before it. */
public enum FeedRoute {
  /** They do not, so an entry is served for under 2 s. */
  NONE,

  /** Relays read the backend's feed, and servers read the relays, or their stand-ins. */
  RELAY,

  /** Each server reads the backend's feed. */
  DIRECT
}
