package io.tailblame.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.cluster.link.Address;
import io.tailblame.lab.fleet.HealthCheck;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.load.Balancer;
import io.tailblame.lab.load.LoadPost;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.scenario.Timeline;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Says which machine sends which pages. A server's pages come from its own machine if that sends
 * any, as an app's would; the other servers are dealt out in turn.
 */
record LoadPlan(Layout layout) {
  private static final int PAGES_A_SECOND_A_THREAD = 4000;

  /** A slow server needs a new connection for each page, which costs far more than the page. */
  private static final int FEWEST_THREADS = 4;

  /** Returns the machines that send pages, or none if {@code bench} sends them itself. */
  List<String> hosts() {
    return layout.hosts().getOrDefault(Role.DRIVER, List.of());
  }

  Address address(String host) {
    return new Address(host, layout.loadPort());
  }

  /** Returns a number that machines share if they would send the same pages the same way. */
  long digest() {
    String plan = List.of(layout.scenario(), layout.hosts().get(Role.SERVER), hosts()).toString();
    return UUID.nameUUIDFromBytes(plan.getBytes(UTF_8)).getLeastSignificantBits();
  }

  LoadPost.Part part(String host) {
    List<Node> servers = layout.nodes(Role.SERVER);
    Set<Integer> own =
        servers.stream()
            .filter(server -> sender(server).equals(host))
            .map(Node::index)
            .collect(Collectors.toUnmodifiableSet());
    return new LoadPost.Part(layout.scenario(), digest(), own::contains, threads());
  }

  /** Returns when the last of a sender's servers goes down for the rest of the run, if all do. */
  long idleFromNanos(String host, Timeline timeline) {
    return layout.nodes(Role.SERVER).stream()
        .filter(server -> sender(server).equals(host))
        .mapToLong(server -> lostFromNanos(server, timeline))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns when a server goes down for the rest of the run, if it does. */
  long lostFromNanos(Node server, Timeline timeline) {
    return timeline.spells(Effect.RESTART_SERVERS, server.index()).stream()
        .filter(spell -> spell.endNanos() >= layout.scenario().endNanos())
        .mapToLong(Spell::startNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** On several machines a server may die at any time, so its health is checked. */
  Balancer balancer(Timeline timeline, Set<String> pagelessHosts) {
    IntPredicate ready = server -> HealthCheck.isReady(layout.admin(Node.server(server)));
    Balancer balancer = new Balancer(layout.scenario(), timeline, layout.isSpread() ? ready : null);
    layout.nodes(Role.SERVER).stream()
        .filter(server -> pagelessHosts.contains(layout.host(server)))
        .forEach(server -> balancer.withhold(server.index()));
    return balancer;
  }

  private String sender(Node server) {
    String home = layout.host(server);
    return hosts().contains(home) ? home : hosts().get(server.index() % hosts().size());
  }

  /** Returns how many threads this machine should send its pages with. */
  int threads() {
    int machines = Math.max(1, hosts().size());
    double wanted =
        Math.max(
            FEWEST_THREADS, layout.scenario().pages().peakPerSecond() / PAGES_A_SECOND_A_THREAD);
    int spareCores = Runtime.getRuntime().availableProcessors() - 1;
    return Math.max(1, Math.min((int) Math.ceil(wanted / machines), spareCores));
  }
}
