package io.tailblame.plugin;

import io.tailblame.time.Scheduler;
import java.util.Optional;

/** What a process lends to one backend's source or feed. */
public interface PluginContext {
  /** Returns the backend's name. */
  String backend();

  /** Returns the id of this server or relay, which stays the same across restarts. */
  String processId();

  /**
   * Returns whether a server is opening this feed to stand in for the relays. Any server may do so
   * for a while, so the feed must leave nothing behind at its backend.
   */
  default boolean standsIn() {
    return false;
  }

  Scheduler scheduler();

  /** Returns {@code resource}, which is closed when the backend is removed or the process stops. */
  <T extends AutoCloseable> T own(T resource);

  /** Returns something that the process shares with its sources, if it has one of this type. */
  default <T> Optional<T> shared(Class<T> type) {
    return Optional.empty();
  }
}
