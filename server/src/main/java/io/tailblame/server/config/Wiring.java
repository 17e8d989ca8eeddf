package io.tailblame.server.config;

import io.tailblame.cluster.link.Network;
import io.tailblame.plugin.PluginContext;

/** What a process lends to one backend's {@link Connector}. */
public interface Wiring extends PluginContext {
  /** Returns the process's event loops, with the fleet's secret and TLS settings. */
  Network network();
}
