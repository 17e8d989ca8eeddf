package io.tailblame.faults;

import static java.util.stream.Collectors.toMap;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.Disk;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One run of an engine, with wires to its backends. It judges every fetch and every reply. */
final class Server {
  static final long CAPACITY_BYTES = 8 << 20;

  private static final int OFFER_FORM = 6;
  private static final int BATCH_FORM = 7;
  private static final int MARKS_IN_DROP = 66;
  private static final int EMPTY_BATCH_BYTES = 84;
  private static final int BATCH_BYTES_A_MARK = 24;
  private static final int FORM_IN_DROP = 9;

  /** One lookup of a page. */
  static final class Read {
    static final String WAITING = "waiting";
    static final String FAILED = "failed";
    static final String LEFT_OUT = "left out";

    final Origin origin;
    final String key;
    String content = WAITING;
    boolean skipsCache;

    /** Whether a drop that repairs the feed may be out of reach, so that the bound cannot hold. */
    boolean mayPassItsBound;

    boolean hit;
    long tookNanos;

    /** It must reflect every write up to this instant, beyond the usual 2 s. */
    private long notBeforeNanos;

    private long boundNanos;

    Read(Origin origin, String key) {
      this.origin = origin;
      this.key = key;
    }

    @Override
    public String toString() {
      return origin.name + ":" + key + " gave " + content + (hit ? " as a hit" : "");
    }
  }

  private record Fetch(long beganNanos, long untilNanos) {}

  final String name;
  final Host host;
  final Engine engine;
  final Pool pool;
  final Wire fetchRequests;
  final Wire fetchReplies;
  final Wire feedRequests;
  final Wire feedReplies;

  // Its link to its peers, each way.
  final Nic sending;
  final Nic receiving;

  /** Whether the values that it fetches come over that link too. */
  boolean fetchesUseLink;

  /** How long its loop takes over each frame from a peer. */
  long frameNanos;

  Function<Origin, ChangeFeed> feeds = Origin::log;

  /** The shares of fetches that the backend refuses, and whose connection breaks. */
  double refused;

  double broken;

  /** The keys for which the backend has only an error. */
  Predicate<String> badKeys = key -> false;

  /** The kinds of frame that are lost, whichever peer it sends them to. */
  final Set<MessageKind> lostFrames = EnumSet.noneOf(MessageKind.class);

  /** Whether the frames that ask to bypass a hub are lost too. */
  boolean losesRepeats;

  /** Whether its offers of drops arrive, but not the drops that it sends. */
  boolean passesNoDropsOn;

  /** Whether it gets no frame of drops, though it answers for values. */
  boolean hearsNoDrops;

  /** Whether its frames about spot checks are lost, to other cells too. */
  boolean tellsNoVerdicts;

  /** Whether its sources say that their feeds omit changes. */
  boolean accusesFeeds;

  int fetches;

  int asksSent;

  /** Leaves out pings and pongs, which take the place of the links' heartbeats. */
  int framesToOtherCells;

  /** The pings, pongs and empty batches of drops that those leave out, by their receiver. */
  final Map<String, Integer> probesToOtherCells = new HashMap<>();

  final Set<String> peersAsked = new HashSet<>();
  long lastPingNanos;

  /** Is shown each frame that it sends to a peer. */
  Consumer<byte[]> tap = frame -> {};

  private final Cell cell;
  private Set<String> otherCells = Set.of();
  private final Map<String, Fetch> outstanding = new HashMap<>();
  private final Map<String, Long> droppedNanos = new HashMap<>();
  private final Map<String, Long> backlogs = new HashMap<>();
  private final Map<String, String> aliases = new HashMap<>();
  private final Map<String, String> trueNames = new HashMap<>();

  Server(
      Cell cell,
      String name,
      Host host,
      ArenaStore store,
      Disk disk,
      UnaryOperator<BackendSettings> settings) {
    this.cell = cell;
    this.name = name;
    this.host = host;
    sending = new Nic(cell.time);
    receiving = new Nic(cell.time);
    fetchRequests = cell.wire();
    fetchReplies = cell.wire();
    feedRequests = cell.wire();
    feedReplies = cell.wire();
    engine =
        new Engine(
            store, disk, new ZstdCompressor(Runnable::run), host, host, cell.random.nextLong());
    pool = cell.pools ? engine.joinCell(name, new Network(), host) : null;

    cell.origins.values().forEach(origin -> add(origin, settings));
  }

  void add(Origin origin, UnaryOperator<BackendSettings> settings) {
    engine.addBackend(
        settings.apply(
            BackendSettings.of(origin.name, sourceOf(origin))
                .withFeed(since -> changesSince(origin, since))));
  }

  static ArenaStore emptyStore() {
    return new ArenaStore(CAPACITY_BYTES).successor();
  }

  /** Stops cleanly, and returns the store that the next process on this machine would find. */
  ArenaStore stop() {
    engine.close();
    host.kill();
    ArenaStore store = (ArenaStore) engine.store();
    return store.close() ? store.successor() : emptyStore();
  }

  /** Kills the process, and returns the same. */
  ArenaStore crash() {
    host.kill();
    return ((ArenaStore) engine.store()).successor();
  }

  /** Sends a page of one backend's keys. */
  List<Read> send(Origin origin, String... keys) {
    return send(Stream.of(keys).map(key -> new Read(origin, key)).toList());
  }

  /** Sends a page, whose reads are filled in when its last lookup ends. */
  List<Read> send(List<Read> reads) {
    return send(engine.pageKinds().main(), reads);
  }

  List<Read> send(PageKind kind, List<Read> reads) {
    if (host.isDead()) {
      return reads;
    }
    long sentNanos = cell.time.now();
    long deadlineNanos =
        reads.stream()
            .mapToLong(read -> kind.deadlineOr(backend(read.origin).settings().deadlineNanos()))
            .max()
            .orElse(0);
    host.run(() -> lookUp(kind, reads, sentNanos, deadlineNanos));
    cell.time.after(
        deadlineNanos,
        () ->
            cell.require(
                !reads.get(0).content.equals(Read.WAITING) || host.stoppedSince(sentNanos),
                "answered by the deadline",
                name + " " + reads));
    return reads;
  }

  /** Sends a page of one lookup that skips every cache. */
  Read sendFresh(Origin origin, String key) {
    Read read = new Read(origin, key);
    read.skipsCache = true;
    send(List.of(read));
    return read;
  }

  /** Looks up one key, and lets time pass until it has ended. */
  Read read(Origin origin, String key) {
    Read read = send(origin, key).get(0);
    while (read.content.equals(Read.WAITING)) {
      cell.time.pass(Time.MS);
    }
    return read;
  }

  /** Returns what the keys that are hits would give, with no judgement of it. */
  List<String> peek(Origin origin, String... keys) {
    Round round = engine.openPage().round();
    HeapSink sink = new HeapSink();
    List<String> hits = new ArrayList<>();
    for (String key : keys) {
      if (round.lookup(backend(origin), Key.of(key), sink) == null) {
        hits.add(origin.contentOf(key, sink.value()));
      }
    }
    return hits;
  }

  /** Makes another server this one's only peer, under a name that is not its own. */
  void knowAs(String alias, Server peer) {
    aliases.put(peer.name, alias);
    trueNames.put(alias, peer.name);
    pool.setMembers(List.of(alias));
  }

  /** Applies a first policy, which asks for this backend's keys to be prefetched. */
  void prefetch(Origin origin) {
    var share = new Share(0, 0, true, true, Terms.guaranteeing(0, Share.WHOLE));
    var allocation = new Allocation(Allocation.Mode.LENDING, Map.of(origin.name, share));
    engine.apply(new Policy(new PolicyVersion(1, "c", 0), allocation));
  }

  /** Grants headroom at this backend every second from now on, as a controller would. */
  void grant(Origin origin, float refetchesPerSecond) {
    grantUntil(origin, refetchesPerSecond, Long.MAX_VALUE);
  }

  void grantUntil(Origin origin, float refetchesPerSecond, long endNanos) {
    Backend backend = backend(origin);
    if (backend != null) {
      backend.grant(cell.time.now() < endNanos ? refetchesPerSecond : 0);
    }
    host.schedule(Time.SECOND, () -> grantUntil(origin, refetchesPerSecond, endNanos));
  }

  void drop(Origin origin, String key) {
    long askedNanos = cell.time.now();
    host.run(
        () -> {
          backend(origin).drop(Key.of(key));
          droppedNanos.merge(slot(origin, key), askedNanos, Math::max);
        });
  }

  private long lastDropOf(Read read) {
    String group = read.key.replaceFirst("^(\\{[^}]+}).*", "$1*");
    return Stream.of(read.key, group, "{}*")
        .mapToLong(drop -> droppedNanos.getOrDefault(slot(read.origin, drop), 0L))
        .max()
        .orElseThrow();
  }

  private static String slot(Origin origin, String key) {
    return origin.name + ":" + key;
  }

  Backend backend(Origin origin) {
    return engine.backend(origin.name);
  }

  private void lookUp(PageKind kind, List<Read> reads, long sentNanos, long deadlineNanos) {
    Page page = engine.openPage(kind, host.nanos());
    Round round = page.round(deadlineNanos);
    List<Runnable> replies = new ArrayList<>();
    for (Read read : reads) {
      HeapSink sink = new HeapSink();
      Backend backend = backend(read.origin);
      Key key = Key.of(read.key);
      Miss miss =
          read.skipsCache ? round.lookupFresh(backend, key) : round.lookup(backend, key, sink);
      read.notBeforeNanos = read.skipsCache ? sentNanos : lastDropOf(read);
      read.boundNanos = backend.settings().maxStalenessNanos();
      read.hit = miss == null;
      replies.add(
          () -> reply(read, read.hit ? sink.value() : miss.value(), sentNanos, deadlineNanos));
      replies.add(
          () -> read.content = miss != null && miss.isLeftOut() ? Read.LEFT_OUT : read.content);
    }
    round.send(
        () -> {
          replies.forEach(Runnable::run);
          page.close();
        });
  }

  private void reply(Read read, Value value, long sentNanos, long deadlineNanos) {
    cell.require(read.content.equals(Read.WAITING), "answered once", read);
    read.tookNanos = cell.time.now() - sentNanos;
    read.content = value == null ? Read.FAILED : read.origin.contentOf(read.key, value);
    if (value != null) {
      // A timely reply may yet spend the rest of its deadline on the way to the client.
      long servedNanos = read.tookNanos <= deadlineNanos ? sentNanos + deadlineNanos : sentNanos;
      cell.require(read.content != null, "the right key's value", read);
      cell.require(
          read.mayPassItsBound
              || read.origin.heldAfter(read.key, read.content, servedNanos - read.boundNanos),
          "fresh within its bound",
          name + " " + read);
      cell.require(
          read.origin.heldAfter(read.key, read.content, read.notBeforeNanos),
          "a drop or a fresh lookup sees earlier writes",
          name + " " + read);
    }
  }

  private Source sourceOf(Origin origin) {
    return new Source() {
      @Override
      public void fetch(Batch batch) {
        Server.this.fetch(origin, batch);
      }

      @Override
      public String dataset() {
        return origin.name;
      }

      @Override
      public boolean distrustsFeed() {
        return accusesFeeds;
      }

      @Override
      public boolean sameHistory(long epoch, long otherEpoch) {
        return Origin.sameHistory(epoch, otherEpoch);
      }
    };
  }

  private void fetch(Origin origin, Batch batch) {
    long lifetimeNanos = batch.lifetimeNanos();
    for (int i = 0; i < batch.keys().size(); i++) {
      int index = i;
      String key = batch.keys().get(index).toString();
      String slot = slot(origin, key);
      Fetch fetch = new Fetch(cell.time.now(), cell.time.now() + lifetimeNanos);
      Fetch other = outstanding.put(slot, fetch);
      cell.require(
          other == null || other.untilNanos() <= cell.time.now(),
          "one fetch of a key at a time",
          name + " " + slot);
      fetches++;

      fetchRequests.carry(
          () -> {
            Value value = origin.value(key);
            Runnable end = () -> host.run(() -> endFetch(origin, batch, index, value, fetch));
            Runnable arrive =
                fetchesUseLink ? () -> receiving.carryForOthers(value.sizeBytes(), end) : end;
            origin.serve(() -> fetchReplies.carry(arrive));
          });
    }
    Backend backend = backend(origin);
    cell.require(
        backend.fetchesInFlight() <= backend.settings().maxFetches(), "fetches are capped", name);
  }

  private void endFetch(Origin origin, Batch batch, int index, Value value, Fetch fetch) {
    String key = batch.keys().get(index).toString();
    if (cell.random.nextDouble() < broken) {
      batch.lose("the connection broke");
      return;
    }
    outstanding.remove(slot(origin, key), fetch);
    if (cell.random.nextDouble() < refused || badKeys.test(key)) {
      batch.fail(index, "refused");
    } else {
      batch.answer(index, value);
    }
  }

  private CompletableFuture<Changes> changesSince(Origin origin, Position since) {
    CompletableFuture<Changes> reply = new CompletableFuture<>();
    feedRequests.carry(
        () -> {
          var unused =
              feeds
                  .apply(origin)
                  .changesSince(since)
                  .thenAccept(
                      changes -> feedReplies.carry(() -> host.run(() -> reply.complete(changes))));
        });
    return reply;
  }

  /** Makes one cell of the servers whose names start alike, and gives this server its place. */
  void placeAmong(Collection<String> fleet) {
    String own = zoneOf(name);
    List<String> members = fleet.stream().filter(each -> zoneOf(each).equals(own)).toList();
    Map<String, String> others =
        fleet.stream()
            .filter(each -> !members.contains(each))
            .collect(toMap(each -> each, Server::zoneOf));
    otherCells = others.keySet();
    pool.setMembers(members, own, others);
  }

  private static String zoneOf(String server) {
    return server.substring(0, 1);
  }

  private static byte[] bytesOf(Frame frame) {
    return Arrays.copyOf(frame.array(), frame.length());
  }

  private boolean isPassedOver(Frame frame, String receiver) {
    if (frame.kind() == MessageKind.SPOT_CHECK) {
      return tellsNoVerdicts;
    }
    Server to = cell.servers.get(receiver);
    return frame.kind() == MessageKind.DROP
        && ((to != null && to.hearsNoDrops)
            || (passesNoDropsOn && frame.array()[FORM_IN_DROP] != OFFER_FORM));
  }

  /** Servers probe their neighbours in the tree of drops with these. */
  private static boolean isEmptyBatch(Frame frame) {
    return frame.kind() == MessageKind.DROP
        && frame.array()[FORM_IN_DROP] == BATCH_FORM
        && frame.length() == EMPTY_BATCH_BYTES + BATCH_BYTES_A_MARK * frame.array()[MARKS_IN_DROP];
  }

  private void sendToPeer(String peer, Frame frame) {
    if (host.isDead()
        || lostFrames.contains(frame.kind())
        || (losesRepeats && frame.isRepeat())
        || isPassedOver(frame, peer)) {
      return;
    }
    byte[] message = bytesOf(frame);
    tap.accept(message);
    boolean probes =
        frame.kind() == MessageKind.PING || frame.kind() == MessageKind.PONG || isEmptyBatch(frame);
    framesToOtherCells += otherCells.contains(peer) && !probes ? 1 : 0;
    if (otherCells.contains(peer) && probes) {
      probesToOtherCells.merge(peer, 1, Integer::sum);
    }
    if (frame.kind() == MessageKind.ASK) {
      asksSent++;
      peersAsked.add(peer);
    } else if (frame.kind() == MessageKind.PING) {
      lastPingNanos = cell.time.now();
    }
    String trueName = trueNames.getOrDefault(peer, peer);
    backlogs.merge(peer, (long) message.length, Long::sum);
    sending.carry(
        message.length,
        () -> {
          backlogs.merge(peer, (long) -message.length, Long::sum);
          cell.peerWire(name, trueName).carry(() -> deliver(trueName, message));
        });
  }

  private void deliver(String receiver, byte[] message) {
    Server to = cell.servers.get(receiver);
    if (to != null && to.pool != null) {
      Runnable receive =
          () -> to.pool.receive(to.aliases.getOrDefault(name, name), ByteBuffer.wrap(message));
      to.receiving.carry(message.length, () -> to.host.work(to.frameNanos, receive));
    }
  }

  private final class Network implements PeerNetwork {
    @Override
    public void send(String peer, Frame frame) {
      sendToPeer(peer, frame);
    }

    @Override
    public long receivedBytes() {
      return receiving.carriedBytes();
    }

    @Override
    public long departedBytes() {
      return sending.carriedBytes();
    }

    @Override
    public long backlogBytes() {
      return sending.backlogBytes();
    }

    @Override
    public long backlogBytes(String peer) {
      return backlogs.getOrDefault(peer, 0L);
    }
  }
}
