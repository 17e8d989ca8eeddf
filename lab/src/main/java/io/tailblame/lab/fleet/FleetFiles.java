package io.tailblame.lab.fleet;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.cluster.link.Address;
import io.tailblame.lab.backend.BackendHost;
import io.tailblame.lab.backend.BackendPorts;
import io.tailblame.lab.fleet.Link.Kind;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.policy.PageKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the file that each process reads. For one thread at a time.
 *
 * <p>Servers, controllers and relays get an ordinary fleet file, which tells them nothing of a
 * backend but its name, its addresses and whether it has a feed. Each gets its own, because a
 * {@link Router} may give each its own way to the others.
 */
final class FleetFiles {

  private record Route(Link link, Address target) {}

  private final Setup setup;
  private final Layout layout;
  private final Scenario scenario;
  private final Router router;
  private final ObjectMapper json = new ObjectMapper();
  private final Map<Route, String> routes = new HashMap<>();

  FleetFiles(Setup setup, Router router) {
    this.setup = setup;
    this.layout = setup.layout();
    this.scenario = layout.scenario();
    this.router = router;
  }

  void write(Node node, Path file) throws IOException {
    if (node.role() == Role.BACKENDS) {
      BackendHost.writePlan(
          file,
          scenario,
          layout.backends().stream()
              .filter(ports -> layout.holder(ports.backend()).equals(node))
              .toList());
    } else {
      // JSON is YAML.
      json.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), fleet(node));
    }
  }

  private Map<String, Object> fleet(Node node) {
    Map<String, Object> fleet = new LinkedHashMap<>();
    fleet.put("cache", scenario.cacheBytes() + "B");
    Scenario.Disk disk = scenario.disk();
    if (disk != null) {
      fleet.put("disk", disk.bytes() + "B");
      fleet.put("disk_writes", (long) Math.ceil(disk.writeBytesPerSecond()) + "B");
      fleet.put("disk_key", "these values are made up");
    }
    fleet.put("goal", duration(scenario.goalNanos()));
    fleet.put("deadline", duration(scenario.deadlineNanos()));
    fleet.put("policy", setup.policy());
    fleet.put("pool", setup.pooled());
    if (layout.isSpread()) {
      fleet.put("secret", "${" + Setup.SECRET_VARIABLE + "}");
    }
    fleet.put("controllers", all(node, Kind.CONTROL, Role.CONTROLLER));
    fleet.put("relays", all(node, Kind.FEED, Role.RELAY));
    if (setup.pooled()) {
      fleet.put("cells", cells());
    }
    fleet.put("backends", layout.backends().stream().map(ports -> backend(node, ports)).toList());
    if (scenario.namesKinds()) {
      fleet.put("pages", scenario.kindsForFleet().all().stream().map(FleetFiles::page).toList());
    }
    return fleet;
  }

  private static Map<String, Object> page(PageKind kind) {
    Map<String, String> optional = new LinkedHashMap<>();
    kind.optional().forEach((backend, waitNanos) -> optional.put(backend, duration(waitNanos)));
    Map<String, Object> page = new LinkedHashMap<>();
    page.put("name", kind.name());
    page.put("goal", duration(kind.goalNanos()));
    page.put("deadline", duration(kind.deadlineNanos()));
    page.put("priority", kind.priority());
    page.put("optional", optional);
    return page;
  }

  /** Does not round, since the checker holds the servers to the scenario's very deadlines. */
  private static String duration(long nanos) {
    return BigDecimal.valueOf(nanos, 6).stripTrailingZeros().toPlainString() + "ms";
  }

  private List<String> all(Node from, Kind kind, Role role) {
    return layout.nodes(role).stream()
        .map(to -> dial(from.role() == Role.SERVER, new Link(kind, from, to), layout.link(to)))
        .toList();
  }

  private Map<String, List<String>> cells() {
    Map<String, List<String>> cells = new LinkedHashMap<>();
    for (Node server : layout.nodes(Role.SERVER)) {
      cells
          .computeIfAbsent(layout.cell(server), name -> new ArrayList<>())
          .add(peerAddress(server));
    }
    return cells;
  }

  /** Returns where a server's peers dial it. */
  String peerAddress(Node server) {
    return dial(true, new Link(Kind.PEER, null, server), layout.link(server));
  }

  private Map<String, Object> backend(Node from, BackendPorts ports) {
    BackendSpec spec = scenario.backends().get(ports.backend());
    Node to = layout.holder(ports.backend());
    Role feedReader = layout.nodes(Role.RELAY).isEmpty() ? Role.SERVER : Role.RELAY;
    String fetch = dial(from.role() == Role.SERVER, new Link(Kind.FETCH, from, to), ports.fetch());
    String feed =
        dial(spec.feed() && from.role() == feedReader, new Link(Kind.FEED, from, to), ports.feed());
    Map<String, Object> backend = new LinkedHashMap<>();
    backend.put("name", spec.name());
    backend.put("type", "simulated");
    backend.put("source", Map.of("fetch", fetch, "feed", feed));
    if (!spec.feed()) {
      backend.put("feed", "none");
    }
    return backend;
  }

  /** Returns the address to write. The router is asked only about links that will be used. */
  private String dial(boolean used, Link link, Address target) {
    if (!used) {
      return target.toString();
    }
    return routes.computeIfAbsent(
        new Route(link, target),
        route -> {
          InetSocketAddress routed = router.route(link, Layout.socket(target));
          return new Address(routed.getHostString(), routed.getPort()).toString();
        });
  }
}
