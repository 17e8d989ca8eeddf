package io.tailblame.lab.load;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.net.InetSocketAddress;
import java.util.List;

/** Plain ways to servers, for tests. */
public final class Loads {
  private Loads() {}

  public static Sidecars to(Scenario scenario, List<InetSocketAddress> servers) {
    Balancer balancer = new Balancer(scenario, new Timeline(scenario), null);
    return new Sidecars(servers, null, balancer, (channel, server) -> {});
  }
}
