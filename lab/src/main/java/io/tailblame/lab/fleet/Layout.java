package io.tailblame.lab.fleet;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tailblame.cluster.link.Address;
import io.tailblame.lab.backend.BackendPorts;
import io.tailblame.lab.scenario.Scenario;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which processes a fleet has, and where each listens. It follows from its fields alone, so
 * machines that are given the same flags agree on it without talking.
 *
 * @param counts how many processes each role has
 * @param hosts the machines that each role's processes are dealt out to; loopback if it has none
 * @param cellSize the most servers in one cell
 * @param clientPort server 0's port for the Redis protocol. The other servers' follow it.
 * @param otherPort the first of {@link #otherPorts} ports for everything else
 */
public record Layout(
    Scenario scenario,
    Map<Role, Integer> counts,
    Map<Role, List<String>> hosts,
    int cellSize,
    int clientPort,
    int otherPort) {
  public static final String LOOPBACK = "127.0.0.1";

  private static final List<Role> ADMINISTERED = List.of(Role.SERVER, Role.CONTROLLER, Role.RELAY);
  private static final int PORTS_A_NODE = 2;
  private static final int PORTS_A_BACKEND = 3;

  public List<Node> nodes(Role role) {
    return IntStream.range(0, count(role)).mapToObj(index -> new Node(role, index)).toList();
  }

  /** Returns every process, in the order in which to start them. */
  public List<Node> nodes() {
    return Stream.of(Role.BACKENDS, Role.RELAY, Role.CONTROLLER, Role.SERVER)
        .flatMap(role -> nodes(role).stream())
        .toList();
  }

  public String host(Node node) {
    List<String> machines = hosts.getOrDefault(node.role(), List.of(LOOPBACK));
    return machines.get(node.index() % machines.size());
  }

  /** Returns whether the processes are on named machines, rather than all on loopback. */
  @JsonIgnore
  public boolean isSpread() {
    return !hosts.isEmpty();
  }

  public Address client(Node server) {
    return new Address(host(server), clientPort + server.index());
  }

  /** Returns where a server takes its peers, a controller its servers, or a relay its readers. */
  public Address link(Node node) {
    int before =
        ADMINISTERED.stream().takeWhile(role -> role != node.role()).mapToInt(this::count).sum();
    return new Address(host(node), otherPort + PORTS_A_NODE * (before + node.index()));
  }

  public Address admin(Node node) {
    return new Address(host(node), link(node).port() + 1);
  }

  /** Returns a server's zone, unless the fleet has only one. */
  public Optional<String> zone(Node server) {
    return scenario.zones() == 1
        ? Optional.empty()
        : Optional.of("zone-" + scenario.zoneOf(server.index()));
  }

  /** Returns a server's cell, which never spans zones. */
  public String cell(Node server) {
    return "cell-" + scenario.cellOf(server.index(), cellSize);
  }

  /** Returns the process that holds a backend. */
  public Node holder(int backend) {
    return new Node(Role.BACKENDS, backend % count(Role.BACKENDS));
  }

  public List<BackendPorts> backends() {
    return IntStream.range(0, scenario.backends().size()).mapToObj(this::backend).toList();
  }

  private BackendPorts backend(int backend) {
    String host = host(holder(backend));
    int port = otherPort + nodePorts() + PORTS_A_BACKEND * backend;
    return new BackendPorts(
        backend, new Address(host, port), new Address(host, port + 1), port + 2);
  }

  public int otherPorts() {
    return nodePorts() + PORTS_A_BACKEND * scenario.backends().size() + 1;
  }

  /** Returns where a machine that sends pages hears from the driver. */
  public int loadPort() {
    return otherPort + otherPorts() - 1;
  }

  private int nodePorts() {
    return PORTS_A_NODE * ADMINISTERED.stream().mapToInt(this::count).sum();
  }

  private int count(Role role) {
    return counts.getOrDefault(role, 0);
  }

  public static InetSocketAddress socket(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
