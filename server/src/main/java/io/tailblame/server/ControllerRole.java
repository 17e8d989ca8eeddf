package io.tailblame.server;

import io.tailblame.cluster.ControllerNode;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.status.FleetStatus;

/** A controller. */
final class ControllerRole implements Role {
  private final String id;
  private final ControllerNode controller;
  private volatile ControllerSettings settings;

  ControllerRole(Node node, Address listen) {
    this.id = node.id();
    this.settings = settings(node.fleet());
    this.controller = node.own(new ControllerNode(node.network(), listen, id, settings));
  }

  private static ControllerSettings settings(Fleet fleet) {
    return new ControllerSettings(fleet.policy(), fleet.allocatorSettings(), fleet.observeOnly());
  }

  @Override
  public Address address() {
    return controller.address();
  }

  @Override
  public void apply(Fleet fleet) {
    settings = settings(fleet);
    controller.configure(settings);
  }

  @Override
  public FleetStatus status() {
    return FleetStatus.of(id, settings, controller.status());
  }
}
