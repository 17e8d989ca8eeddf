package io.tailblame.internal.freshness;

import io.tailblame.data.Key;

/** Hears what {@link Freshness} does to entries. It is called under locks, so it must be quick. */
public interface EntryListener {
  /** The feed named a key that is held, or had named it since the fetch of a new entry. */
  default void changed(Key key) {}

  /** The feed named a key. This follows {@link #changed} if the key is held. */
  default void named(Key key) {}

  /** The key's entry was replaced or dropped. */
  default void settled(Key key) {}
}
