package io.tailblame.lab.chaos;

import io.netty.channel.Channel;
import io.tailblame.lab.check.PolicyWatch;
import io.tailblame.lab.fleet.Fleet;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Router;
import io.tailblame.lab.load.Run;
import java.util.Map;
import java.util.function.IntConsumer;

/** Faults that need a hold on a fleet's links, or that go beyond the scenario's own events. */
public interface Disturbance extends AutoCloseable {
  Disturbance NONE = new Disturbance() {};

  default Router router() {
    return Router.DIRECT;
  }

  /** Is shown each connection that the load opens to a server, on its event loop. */
  default void connected(Channel channel, int server) {}

  /** Returns further environment variables for a process that is about to start. */
  default Map<String, String> environment(Node node) {
    return Map.of();
  }

  /** Starts the faults, and returns at once. The fleet is ready and the load is about to begin. */
  default void begin(Fleet fleet, Run run, PolicyWatch watch, IntConsumer extraWritesPerSecond) {}

  /** Stops the faults once the load has ended, and returns figures to report. */
  default Map<String, Object> end() {
    return Map.of();
  }

  @Override
  default void close() {}
}
