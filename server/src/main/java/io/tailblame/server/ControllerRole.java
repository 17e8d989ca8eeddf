package io.tailblame.server;

import io.tailblame.cluster.ControllerNode;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Status;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Identity;
import io.tailblame.server.ask.FleetQuestions;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.dashboard.Dashboard;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Sizing;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Instant;

/** A controller. */
final class ControllerRole implements Role {
  private final String id;
  private final ControllerNode controller;
  private final Dashboard dashboard;
  private final boolean hasDisks;
  private volatile ControllerSettings settings;

  ControllerRole(Node node, Address listen) {
    this.id = node.id();
    node.network().identify(Identity.ofController(node.fleet().controllers()));
    this.settings = settings(node.fleet());
    this.controller = node.own(new ControllerNode(node.network(), listen, id, settings));
    this.hasDisks = node.fleet().disk() != null;
    this.dashboard = Dashboard.live(id);
    controller.watch(round -> node.scheduler().schedule(0, () -> record(round)));
  }

  private static ControllerSettings settings(Fleet fleet) {
    return new ControllerSettings(fleet.policy(), fleet.allocatorSettings(), fleet.observeOnly());
  }

  @Override
  public Address address() {
    return controller.address();
  }

  @Override
  public void apply(Fleet fleet, boolean missedEdits) {
    settings = settings(fleet);
    controller.configure(settings);
  }

  @Override
  public void route(HttpPort http) {
    dashboard.route(http);
    new FleetQuestions(
            controller.asker(),
            controller::unlinked,
            controller::remember,
            controller::status,
            this::sizing)
        .route(http);
    controller.advertise(reachable(http.address()));
  }

  private Sizing sizing() {
    if (hasDisks) {
      throw new IllegalArgumentException(
          "there is no forecast for a fleet with disks, since the miss curves cover only memory");
    }
    return new Sizing(settings, controller.status());
  }

  /** A port that is open on every interface goes by the machine's name. */
  private static Address reachable(Address http) {
    try {
      return InetAddress.getByName(http.host()).isAnyLocalAddress()
          ? new Address(InetAddress.getLocalHost().getHostName(), http.port())
          : http;
    } catch (UnknownHostException e) {
      return http; // Only a link on the other dashboards is lost.
    }
  }

  private void record(Status round) {
    dashboard.add(
        Instant.now().toEpochMilli() / 1e3, FleetStatus.of(id, settings, round, hasDisks));
  }

  @Override
  public FleetStatus status() {
    return FleetStatus.of(id, settings, controller.status(), hasDisks);
  }
}
