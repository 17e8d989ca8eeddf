package io.tailblame.internal.store;

/** Why a server keeps an entry, which decides the part of its backend's share that it uses. */
public enum Tier {
  /** This server is the key's home, or the backend is not pooled. A hit saves a fetch. */
  HOME,

  /** The key's home is another server. A hit saves a hop. */
  COPY
}
