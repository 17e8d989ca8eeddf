package io.tailblame.lab.sim;

import static io.tailblame.lab.scenario.Scenarios.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.feed.Mirror;
import io.tailblame.cluster.feed.StandIns;
import io.tailblame.cluster.feed.StandIns.OpenedFeed;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.data.Key;
import io.tailblame.lab.sim.SimTransport.Socket;
import io.tailblame.lab.sim.SimTransport.Way;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Relays and servers that only read feeds, with the shipping code in virtual time. Every answer
 * that a server gets is checked against the backend's true history.
 */
final class FeedFleet {
  /** Write number {@code n} changes the key {@code n}, at this many times that interval. */
  private static final long WRITE_EVERY_NANOS = SECOND / 20;

  private static final long POLL_EVERY_NANOS = SECOND / 4;
  private static final long START_NANOS = SECOND / 10;
  private static final Protocol PEERS = new Protocol("peers", 1, 1 << 20);

  /** One feed, and what the fleet has made of it. */
  static final class Feed {
    final String name;
    final boolean keepsHistory;
    final Set<Host> standIns = new HashSet<>();
    int mostStandIns;
    int resets;
    volatile boolean stalled;

    /** The oldest evidence that a running server has had. */
    long oldestNanos;

    Feed(String name, boolean keepsHistory) {
      this.name = name;
      this.keepsHistory = keepsHistory;
    }

    @Override
    public String toString() {
      return "%s: at most %d stand-ins, %d resets, evidence up to %d ms old"
          .formatted(name, mostStandIns, resets, oldestNanos / 1_000_000);
    }

    int standIns() {
      standIns.removeIf(Host::isDead);
      return standIns.size();
    }
  }

  /** A relay's or a server's machine. */
  final class Node {
    final int number;
    final Host machine = time.newServer();
    final Socket socket = new Socket(machine);
    final Map<String, StandIns.State> states = new HashMap<>();
    Host process = machine.spawn();

    /** Nodes reach each other only if they have the same. */
    int side;

    boolean hasPassword = true;
    boolean ofEarlierRelease;

    Node(int number) {
      this.number = number;
    }

    int zone() {
      return number % zones;
    }

    void kill() {
      process.kill();
    }

    void pause() {
      process.setPaused(true);
    }

    /** Ends whichever fault it has. */
    void recover() {
      side = 0;
      machine.at(time.observer().nanos() + 2 * time.stepNanos, this::resume);
    }

    private void resume() {
      process.setPaused(false);
      if (process.isDead()) {
        process = machine.spawn();
        states.clear();
        start(this);
      }
    }
  }

  final List<Feed> feeds = List.of(new Feed("log", true), new Feed("stream", false));
  final List<Node> relays;
  final List<Node> servers;
  final SplittableRandom random;
  private final VirtualTime time = new VirtualTime(VirtualTime.SHORT_STEP_NANOS, true);
  private final List<Node> nodes = new ArrayList<>();
  private final int zones;

  FeedFleet(long seed, int relayCount, int serverCount, int zones) {
    this.zones = zones;
    random = new SplittableRandom(seed);
    IntStream.range(0, relayCount + serverCount).forEach(number -> nodes.add(new Node(number)));
    relays = nodes.subList(0, relayCount);
    servers = nodes.subList(relayCount, nodes.size());
  }

  /** Schedules a fault or a check, which runs while no node does. */
  void at(double seconds, Runnable action) {
    time.observer().at((long) (seconds * SECOND), action);
  }

  /** Runs once. */
  void run(double seconds) {
    nodes.forEach(this::start);
    time.run((long) (seconds * SECOND), 1);
  }

  private void start(Node node) {
    SimTransport transport =
        new SimTransport(
            node.machine, node.process, random.split(), to -> way(node, nodes.get(to.port())));
    if (relays.contains(node)) {
      FeedServer server = new FeedServer(transport, address(node));
      for (Feed feed : feeds) {
        server.offer(feed.name, Mirror.follow(feed.name, open(feed, node), node.process));
      }
      return;
    }
    FeedClient client = new FeedClient(transport, relays.stream().map(this::address).toList());
    if (!node.ofEarlierRelease) {
      join(node, transport, new StandIns(client, Runnable::run));
    }
    long phaseNanos = random.nextLong(POLL_EVERY_NANOS);
    for (Feed feed : feeds) {
      Reader reader = new Reader(feed, client.feed(feed.name), node.process);
      node.process.schedule(phaseNanos, reader::keepPolling);
    }
  }

  private void join(Node node, SimTransport transport, StandIns standIns) {
    for (Feed feed : feeds) {
      var unused =
          standIns.add(
              new StandIns.Part(
                  feed.name,
                  "",
                  "",
                  !feed.keepsHistory,
                  () -> standIn(feed, node),
                  state -> node.states.put(feed.name, state)));
    }
    String name = "server-" + node.number;
    LinkHandler links = standIns.join(name, "zone-" + node.zone());
    transport.listen(address(node), PEERS, name, links);
    // As in a real fleet, each of two peers dials the other.
    transport.dial(
        servers.stream().filter(peer -> peer != node).map(this::address).toList(),
        PEERS,
        name,
        links);
  }

  private Address address(Node node) {
    return new Address("node", node.number);
  }

  private static Way way(Node from, Node to) {
    return new Way(to.socket, nanos -> from.side == to.side);
  }

  private OpenedFeed standIn(Feed feed, Node node) {
    Host process = node.process;
    feed.standIns.add(process);
    feed.mostStandIns = Math.max(feed.mostStandIns, feed.standIns());
    return new OpenedFeed(open(feed, node), () -> feed.standIns.remove(process));
  }

  /** A feed takes a moment to start. One that keeps no history knows nothing from before then. */
  private static ChangeFeed open(Feed feed, Node node) {
    Host process = node.process;
    long startedNanos = process.nanos() + START_NANOS;
    long oldest = feed.keepsHistory ? 0 : startedNanos / WRITE_EVERY_NANOS;
    return since -> {
      if (feed.stalled) {
        return CompletableFuture.failedFuture(new IOException("the backend does not answer"));
      }
      if (!node.hasPassword || process.nanos() < startedNanos) {
        return CompletableFuture.failedFuture(
            new IOException(node.hasPassword ? "the feed is starting" : "wrong password"));
      }
      Position head = new Position(1, process.nanos() / WRITE_EVERY_NANOS);
      return CompletableFuture.completedFuture(
          since == null || since.offset() < oldest
              ? Changes.startAt(head)
              : new Changes(since, head, keysBetween(since, head), 0, false));
    };
  }

  private static List<Key> keysBetween(Position from, Position to) {
    return LongStream.rangeClosed(from.offset() + 1, to.offset())
        .mapToObj(write -> Key.of(Long.toString(write)))
        .toList();
  }

  /** Follows one feed as a server's engine does. */
  private static final class Reader {
    private final Feed feed;
    private final ChangeFeed changes;
    private final Host process;
    private Position position;
    private long evidenceNanos = -1;
    private long polledNanos;

    Reader(Feed feed, ChangeFeed changes, Host process) {
      this.feed = feed;
      this.changes = changes;
      this.process = process;
    }

    void keepPolling() {
      process.schedule(POLL_EVERY_NANOS, this::keepPolling);
      long sentNanos = process.nanos();
      if (sentNanos - polledNanos > POLL_EVERY_NANOS) {
        evidenceNanos = -1; // It was paused.
      }
      polledNanos = sentNanos;
      Position asked = position;
      noteAge();
      var unused =
          changes
              .changesSince(asked)
              .thenAccept(answer -> process.schedule(0, () -> take(asked, sentNanos, answer)));
    }

    private void noteAge() {
      if (evidenceNanos >= 0) {
        feed.oldestNanos = Math.max(feed.oldestNanos, process.nanos() - evidenceNanos);
      }
    }

    private void take(Position asked, long sentNanos, Changes answer) {
      if (asked != null && answer.from() != null) {
        assertThat(answer.from()).isEqualTo(asked);
        assertThat(new HashSet<>(answer.keys()).containsAll(keysBetween(asked, answer.to())))
            .as("every change is named")
            .isTrue();
        assertThat(answer.to().offset())
            .as("the evidence is true")
            .isGreaterThanOrEqualTo((sentNanos - answer.ageNanos()) / WRITE_EVERY_NANOS);
      }
      if (Objects.equals(asked, position)) {
        noteAge();
        feed.resets += asked != null && answer.from() == null ? 1 : 0;
        position = answer.to();
        if (sentNanos == polledNanos || evidenceNanos >= 0) {
          evidenceNanos = Math.max(evidenceNanos, sentNanos - answer.ageNanos());
        }
      }
    }
  }
}
