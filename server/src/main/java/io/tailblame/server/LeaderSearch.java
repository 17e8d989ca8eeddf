package io.tailblame.server;

import static java.util.Objects.requireNonNull;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a fleet's controllers for their statuses in turn, until one of them leads. */
final class LeaderSearch {
  /** A process that answered. */
  record Found(Address address, InetAddress machine, Status status) {}

  private final StatusClient client;
  private final PrintWriter complaints;
  private final Iterator<Address> addresses;
  private final Deque<InetAddress> machines = new ArrayDeque<>();
  private final List<Address> mismatched = new ArrayList<>();
  private @Nullable Address address;
  private @Nullable InetAddress answered;

  /** Given an HTTP port, it asks only that. */
  LeaderSearch(Fleet fleet, @Nullable Address http, PrintWriter complaints) {
    this.client = new StatusClient(fleet);
    this.complaints = complaints;
    this.addresses =
        http == null
            ? fleet.controllers().stream().map(ControllerCommand::httpOf).iterator()
            : List.of(http).iterator();
  }

  /**
   * Returns those that answered, the last first. It stops at a leader, a server or a relay, and a
   * later call goes on from there.
   */
  List<Found> find() {
    List<Found> found = new ArrayList<>();
    while (!machines.isEmpty() || addresses.hasNext()) {
      Found next = machines.isEmpty() ? resolveNext() : askNext();
      if (next != null) {
        found.add(0, next);
        if (!(next.status() instanceof FleetStatus controller) || controller.leads()) {
          break;
        }
      }
    }
    return found;
  }

  private @Nullable Found resolveNext() {
    Address next = addresses.next();
    address = next;
    answered = null;
    try {
      machines.addAll(List.of(InetAddress.getAllByName(next.host())));
    } catch (UnknownHostException e) {
      complain(next, e);
      return null;
    }
    return askNext();
  }

  private @Nullable Found askNext() {
    Address at = requireNonNull(address);
    InetAddress machine = machines.removeFirst();
    if (answered != null && machine.getClass() != answered.getClass()) {
      return null; // A name's IPv4 and IPv6 addresses stand for the same machines.
    }
    try {
      Found found = new Found(at, machine, client.read(at, machine));
      answered = machine;
      return found;
    } catch (IOException e) {
      complain(new Address(machine.getHostAddress(), at.port()), e);
      return null;
    }
  }

  /** Returns the processes so far that run with another name, secret or TLS than the file's. */
  List<Address> mismatched() {
    return List.copyOf(mismatched);
  }

  private void complain(Address at, IOException failure) {
    if (failure.getCause() instanceof StatusClient.Mismatch) {
      mismatched.add(at);
    }
    complaints.println("tailblame: no status from " + at + ": " + failure.getMessage());
  }
}
