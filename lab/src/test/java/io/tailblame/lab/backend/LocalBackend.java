package io.tailblame.lab.backend;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.BackendSettings;
import io.tailblame.lab.fleet.Ports;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A scenario's first backend, on sockets but in this process, with a server's way to it. */
public final class LocalBackend implements AutoCloseable {
  private final Network network = new Network(Security.NONE, 1);
  private final Network own = new Network(Security.NONE, 1);
  private final Scenario scenario;
  private final BackendPorts ports;
  private final SimulatedBackend backend;

  public LocalBackend(Scenario scenario, Path directory) throws IOException {
    int port = Ports.findFree(3);
    this.scenario = scenario;
    this.ports = new BackendPorts(0, Address.loopback(port), Address.loopback(port + 1), port + 2);
    this.backend =
        new SimulatedBackend(scenario, new Timeline(scenario), ports, own, own, directory);
  }

  public Address address() {
    return ports.fetch();
  }

  public BackendSettings connect() {
    String name = scenario.backends().get(0).name();
    return BackendSettings.of(name, new SimulatedSource(network, ports.fetch(), "server"))
        .withFeed(new FeedClient(network, List.of(ports.feed())).feed(name))
        .withDeadlineNanos(scenario.deadlineNanos());
  }

  @Override
  public void close() throws IOException {
    network.close();
    own.close();
    backend.close();
  }
}
