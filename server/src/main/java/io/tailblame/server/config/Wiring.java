package io.tailblame.server.config;

import io.tailblame.cluster.link.Network;
import io.tailblame.time.Scheduler;

/** What a process lends to one backend's {@link Connector}. */
public interface Wiring {
  String backend();

  /** Returns the id of this server or relay, which stays the same across restarts. */
  String processId();

  /** Returns the process's event loops, with the fleet's secret and TLS settings. */
  Network network();

  Scheduler scheduler();

  /** Returns {@code resource}, which is closed when the backend is removed or the process stops. */
  <T extends AutoCloseable> T own(T resource);
}
