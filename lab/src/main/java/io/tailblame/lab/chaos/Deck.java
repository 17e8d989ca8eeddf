package io.tailblame.lab.chaos;

import io.tailblame.lab.chaos.Impairment.Direction;
import io.tailblame.lab.chaos.Impairment.Effect;
import io.tailblame.lab.fleet.Link;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deals a run's faults from a seed.
 *
 * <p>The deck has a card for each kind of fault on each role and each kind of link. It is shuffled
 * and dealt to the end before any card comes again, so a run of a minute or so meets every kind,
 * which independent draws would not promise. Targets and lengths are drawn as a card is dealt.
 * About three faults are in force at a time, since the bugs worth finding need a coincidence.
 */
final class Deck {
  private static final long MS = 1_000_000;
  private static final long MEAN_GAP_NANOS = 900 * MS;
  private static final long LONGEST_NANOS = 6000 * MS;
  private static final List<Role> ROLES =
      List.of(Role.SERVER, Role.CONTROLLER, Role.RELAY, Role.BACKENDS);

  private final Faults faults;
  private final Random random;
  private final List<LongFunction<Fault.Timed>> cards = new ArrayList<>();

  /** Takes each zone's servers, or no zones if the fleet has only one. */
  Deck(Faults faults, Collection<List<Node>> zones, @Nullable WallClocks clocks, long seed) {
    this.faults = faults;
    this.random = new Random(seed);
    for (Role role : ROLES) {
      List<Node> nodes = faults.nodes(role);
      if (!nodes.isEmpty()) {
        addProcessCards(nodes);
        if (clocks != null) {
          cards.add(at -> faults.clockJump(clocks, any(nodes), jumpSeconds()).at(at, longer()));
        }
      }
    }
    List<Node> servers = faults.nodes(Role.SERVER);
    addProcessCards(servers);
    for (Disk.Fate fate : List.of(Disk.Fate.OLD, Disk.Fate.EMPTY, Disk.Fate.CORRUPT)) {
      cards.add(at -> faults.kill(List.of(any(servers)), fate).at(at, shorter()));
    }
    // Old and swapped files need an earlier stop, so these keep to two servers.
    List<Node> deployed = servers.subList(0, Math.min(2, servers.size()));
    for (CacheFiles.Fate fate : CacheFiles.Fate.values()) {
      cards.add(at -> faults.deploy(any(deployed), fate).at(at, longer()));
    }
    cards.add(at -> faults.deploy(any(deployed), CacheFiles.Fate.KEPT).at(at, longer()));
    cards.add(at -> faults.replace(any(servers)).at(at, longer()));
    cards.add(
        at -> faults.split(1 + random.nextInt(Math.max(1, servers.size() - 1))).at(at, longer()));
    cards.add(at -> faults.kill(faults.nodes(Role.CONTROLLER), Disk.Fate.KEPT).at(at, longer()));
    cards.add(at -> isolate(any(servers)).at(at, longer()));
    cards.add(at -> faults.writeStorm().at(at, longer()));
    for (Link.Kind kind : Link.Kind.values()) {
      addLinkCards(link -> link.kind() == kind && link.to().role() != Role.RELAY);
    }
    addLinkCards(link -> link.to().role() == Role.RELAY);
    if (!zones.isEmpty()) {
      addZoneCards(List.copyOf(zones));
    }
  }

  /** Returns faults in order of their start, all over by {@code endNanos}. */
  List<Fault.Timed> deal(long endNanos) {
    List<Fault.Timed> dealt = new ArrayList<>();
    List<LongFunction<Fault.Timed>> left = new ArrayList<>();
    for (long at = gap(); at < endNanos; at += gap()) {
      if (left.isEmpty()) {
        left.addAll(cards);
        Collections.shuffle(left, random);
      }
      LongFunction<Fault.Timed> card = left.remove(0);
      Fault.Timed next = card.apply(at);
      if (next.endNanos() <= endNanos && dealt.stream().noneMatch(past -> clash(past, next))) {
        dealt.add(next);
      } else {
        left.add(card);
      }
    }
    return dealt;
  }

  /** Two faults on one process would undo each other. */
  private static boolean clash(Fault.Timed past, Fault.Timed next) {
    return past.endNanos() >= next.atNanos()
        && !Collections.disjoint(past.fault().hit(), next.fault().hit());
  }

  private void addProcessCards(List<Node> nodes) {
    cards.add(at -> faults.kill(List.of(any(nodes)), Disk.Fate.KEPT).at(at, either()));
    cards.add(at -> faults.pause(List.of(any(nodes))).at(at, shorter()));
    cards.add(at -> faults.pause(List.of(any(nodes))).at(at, longer()));
  }

  private void addZoneCards(List<List<Node>> zones) {
    cards.add(at -> faults.kill(any(zones), Disk.Fate.KEPT).at(at, longer()));
    cards.add(at -> faults.pause(any(zones)).at(at, shorter()));
    cards.add(at -> faults.pause(any(zones)).at(at, longer()));
    cards.add(at -> cutOff(any(zones)).at(at, shorter()));
    cards.add(at -> cutOff(any(zones)).at(at, longer()));
    cards.add(at -> spoilFetches(any(zones), Effect.CUT, 0).at(at, longer()));
    cards.add(at -> spoilFetches(any(zones), Effect.DELAY, delay()).at(at, longer()));
  }

  private Fault cutOff(List<Node> zone) {
    return faults.split("the zone of " + zone, zone::contains);
  }

  private Fault spoilFetches(List<Node> zone, Effect effect, long delayNanos) {
    List<Link> links =
        faults.links().stream()
            .filter(link -> link.kind() == Link.Kind.FETCH && zone.contains(link.from()))
            .toList();
    Impairment impairment = new Impairment(effect, anyWay(), delayNanos, 1);
    return faults.impair("fetch links from the zone of " + zone, links, impairment);
  }

  private void addLinkCards(Predicate<Link> kind) {
    List<Link> links = faults.links().stream().filter(kind).toList();
    if (links.isEmpty()) {
      return;
    }
    for (Direction way : Direction.values()) {
      cards.add(at -> impair(links, Effect.CUT, way, 0).at(at, either()));
    }
    cards.add(at -> impair(links, Effect.DELAY, anyWay(), delay()).at(at, longer()));
    cards.add(at -> impair(links, Effect.RESET, Direction.BOTH, 0).at(at, shorter()));
    // A client whose connection never recovers cannot be told from one whose server never answers.
    if (links.get(0).kind() != Link.Kind.CLIENT) {
      cards.add(at -> impair(links, Effect.BLACK_HOLE, anyWay(), 0).at(at, shorter()));
    }
  }

  /** Impairs one link, all those from its one end, or all those to its other. */
  private Fault impair(List<Link> links, Effect effect, Direction way, long delayNanos) {
    Link drawn = any(links);
    boolean oneDialler = drawn.from() == null || drawn.from().equals(Node.DRIVER);
    int scope = oneDialler ? 0 : random.nextInt(3);
    boolean anyFrom = scope == 1 || drawn.from() == null;
    boolean anyTo = scope == 2;
    List<Link> chosen =
        links.stream()
            .filter(link -> anyFrom || Objects.equals(link.from(), drawn.from()))
            .filter(link -> anyTo || link.to().equals(drawn.to()))
            .toList();
    // All of a server's peers dial one proxy, so a partial partition takes some of its connections.
    double share = drawn.kind() == Link.Kind.PEER && random.nextBoolean() ? 0.5 : 1;
    String which =
        "%s links from %s to %s"
            .formatted(
                Faults.lower(drawn.kind()),
                anyFrom ? "any" : drawn.from(),
                anyTo ? "any" : drawn.to());
    return faults.impair(which, chosen, new Impairment(effect, way, delayNanos, share));
  }

  /** Leaves a server its clients, and so its deadline, but cuts its other links. */
  private Fault isolate(Node server) {
    List<Link> links =
        faults.links().stream()
            .filter(link -> link.kind() != Link.Kind.CLIENT)
            .filter(link -> server.equals(link.from()) || server.equals(link.to()))
            .toList();
    Impairment cut = new Impairment(Effect.CUT, Direction.BOTH, 0, 1);
    return faults.impair(server + " from all but its clients", links, cut);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Direction anyWay() {
    return any(List.of(Direction.values()));
  }

  private long gap() {
    return (long) (MEAN_GAP_NANOS * random.nextExponential());
  }

  /** Returns a time under the 2 s of a lease. */
  private long shorter() {
    return random.nextLong(100 * MS, 2000 * MS);
  }

  private long longer() {
    return random.nextLong(2000 * MS, LONGEST_NANOS);
  }

  private long either() {
    return random.nextInt(3) == 0 ? shorter() : longer();
  }

  /** Returns from 3 ms to 3 s, as often in each decade. */
  private long delay() {
    return (long) (3 * MS * Math.pow(10, random.nextDouble(3)));
  }

  private long jumpSeconds() {
    return any(List.of(-86_400, -3_600, -5, 5, 3_600, 86_400));
  }
}
