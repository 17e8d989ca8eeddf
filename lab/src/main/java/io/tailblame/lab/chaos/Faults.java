package io.tailblame.lab.chaos;

import io.tailblame.lab.check.Checker;
import io.tailblame.lab.fleet.Fleet;
import io.tailblame.lab.fleet.Link;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Role;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/** Makes the faults that one fleet can suffer. They must all be run on one thread. */
final class Faults {
  private static final int STORM_WRITES_PER_SECOND = 100_000;

  private final Fleet fleet;
  private final Network network;
  private final Checker checker;
  private final IntConsumer extraWrites;
  private final Map<Node, Disk> disks = new HashMap<>();

  Faults(Fleet fleet, Network network, Checker checker, IntConsumer extraWrites, long seed) {
    this.fleet = fleet;
    this.network = network;
    this.checker = checker;
    this.extraWrites = extraWrites;
    SplittableRandom random = new SplittableRandom(seed);
    for (Node server : nodes(Role.SERVER)) {
      disks.put(server, new Disk(fleet.dataDirectory(server), random));
    }
  }

  List<Node> nodes(Role role) {
    return fleet.nodes(role);
  }

  List<Link> links() {
    return network.links();
  }

  /** Kills the nodes with SIGKILL, and starts them again at the end. Only servers have disks. */
  Fault kill(List<Node> nodes, Disk.Fate fate) {
    return new Fault(
        "kill " + nodes + (fate == Disk.Fate.KEPT ? "" : ", disk " + lower(fate)),
        nodes,
        () -> nodes.forEach(node -> kill(node, fate)),
        () -> nodes.forEach(fleet::start));
  }

  private void kill(Node node, Disk.Fate fate) {
    fleet.kill(node);
    Disk disk = disks.get(node);
    if (disk != null) {
      disk.suffer(fate);
      if (fate != Disk.Fate.KEPT) {
        checker.diskLost(node.index(), Clock.SYSTEM.nanos());
      }
    }
  }

  Fault pause(List<Node> nodes) {
    return new Fault(
        "pause " + nodes,
        nodes,
        () -> nodes.forEach(fleet::pause),
        () -> nodes.forEach(fleet::resume));
  }

  Fault impair(String which, List<Link> links, Impairment impairment) {
    List<LinkState> states = links.stream().map(network::state).toList();
    return new Fault(
        impairment + ": " + which,
        links.stream().filter(link -> link.kind() == Link.Kind.CLIENT).map(Link::to).toList(),
        () -> states.forEach(state -> state.impair(impairment)),
        () -> states.forEach(state -> state.heal(impairment)));
  }

  Fault writeStorm() {
    return new Fault(
        "write storm",
        List.of(),
        () -> extraWrites.accept(STORM_WRITES_PER_SECOND),
        () -> extraWrites.accept(0));
  }

  Fault clockJump(WallClocks clocks, Node node, long seconds) {
    return new Fault(
        "move the wall clock of %s by %+d s".formatted(node, seconds),
        List.of(),
        () -> clocks.shift(node, seconds),
        () -> clocks.shift(node, 0));
  }

  static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
