package io.tailblame.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.resp.RespServer;
import io.tailblame.server.status.ServerStatus;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves some made-up pages on a throwaway pair of engines, before a server opens its own ports.
 *
 * <p>A fresh JVM interprets its code, at a small fraction of its later speed. Handed a full share
 * of traffic in that state, a server falls seconds behind and misses deadlines. So the paths of a
 * page are run here until they have been compiled: hit, miss, peer, eviction, change and timeout,
 * under each command that names keys. The links between the engines use the fleet's secret and TLS,
 * whose first use is slowest of all. Nothing here touches a real backend, peer or cache, and its
 * ports are on loopback.
 */
final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final AtomicBoolean DONE = new AtomicBoolean();
  private static final String BACKEND = "rehearsal";
  private static final Address ANY_PORT = Address.loopback(0);
  private static final int CONNECTIONS = 400;

  /** On a starved machine it is cut short, since a start must end. */
  private static final long MAX_NANOS = MILLISECONDS.toNanos(10_000);

  private static final int INFO_ONE_IN = 10;
  private static final int KEYS_A_PAGE = 50;
  private static final int KEYS = 4000;
  private static final int UNANSWERED_ONE_IN = 2000;
  private static final int SMALL_BYTES = 256 << 10;
  private static final int TIMEOUT_MILLIS = 10_000;

  private final Network network;
  private final Scheduler scheduler;
  private final ChangeLog changes = ChangeLog.origin(0, SMALL_BYTES);
  private final SplittableRandom random = new SplittableRandom(1);

  private Rehearsal(Network network, Scheduler scheduler) {
    this.network = network;
    this.scheduler = scheduler;
  }

  /** Does nothing if this JVM has rehearsed. A failure is logged, since it costs only speed. */
  static void runOnce(Security security, Scheduler scheduler) {
    if (DONE.getAndSet(true)) {
      return;
    }
    try (Network links = new Network(security, 1);
        Network clients = new Network(Security.NONE, 1)) {
      new Rehearsal(links, new LoopScheduler(clients.loops(), scheduler)).run(clients);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Could not warm up, so the first pages will be slow: {}", e.toString());
    }
  }

  private void run(Network clients) throws IOException {
    try (FeedServer relay = new FeedServer(network, ANY_PORT);
        FeedClient relayed = new FeedClient(network, List.of(relay.address()));
        Engine asker = engine(changes);
        Engine home = engine(relayed.feed(BACKEND))) {
      relay.offer(BACKEND, changes);
      Cell cell = Cell.join(asker, network, "asker", CellSettings.of(BACKEND, ANY_PORT));
      cell.discover(
          "home",
          Cell.join(home, network, "home", CellSettings.of(BACKEND, ANY_PORT)).advertised());
      Address port =
          new RespServer(
                  clients,
                  ANY_PORT,
                  asker,
                  CONNECTIONS,
                  each -> ServerStatus.of(BACKEND, asker, each, 0).info())
              .address();
      // Misses go to the peer only once the cell has formed.
      CompletableFuture<Void> formed = cell.serving().toCompletableFuture();
      long endNanos = scheduler.nanos() + MAX_NANOS;
      for (int i = 0, left = CONNECTIONS; left > 0 && scheduler.nanos() < endNanos; i++) {
        left -= formed.isDone() ? 1 : 0;
        changes.appendCommitted(Key.of(Integer.toString(rank())));
        sendPages(port, i);
      }
      asker.measure().toBytes();
    }
  }

  private Engine engine(ChangeFeed feed) {
    Engine engine = new Engine(new ArenaStore(SMALL_BYTES), scheduler, random.nextLong());
    engine.addBackend(
        BackendSettings.of(BACKEND, batch -> scheduler.schedule(0, () -> answer(batch)))
            .withFeed(feed)
            .withDeadlineNanos(MILLISECONDS.toNanos(20)));
    return engine;
  }

  private static void answer(Batch batch) {
    for (int i = 0; i < batch.keys().size(); i++) {
      int hash = batch.keys().get(i).hashCode() >>> 1;
      if (hash % UNANSWERED_ONE_IN != 0) {
        batch.answer(i, Value.wrap(new byte[hash % 1000]));
      }
    }
  }

  private void sendPages(Address port, int connection) throws IOException {
    String commands =
        frame("HELLO " + (2 + connection % 2))
            + frame("MGET" + keys(KEYS_A_PAGE))
            + frame("TB.BEGIN")
            + frame("MGET" + keys(KEYS_A_PAGE))
            + frame("GET" + keys(1))
            + frame("TB.END")
            + frame("TB.DROP" + keys(1))
            + frame("TB.FRESH" + keys(1))
            + frame("MGET" + keys(KEYS_A_PAGE))
            + frame(connection % INFO_ONE_IN == 0 ? "INFO" : "PING");
    try (Socket socket = new Socket(port.host(), port.port())) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(commands.getBytes(US_ASCII));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    }
  }

  private static String frame(String command) {
    List<String> words = List.of(command.split(" "));
    return words.stream()
        .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
        .collect(joining("", "*" + words.size() + "\r\n", ""));
  }

  private String keys(int count) {
    return Stream.generate(() -> " " + BACKEND + ":" + rank()).limit(count).collect(joining());
  }

  /** Returns a rank that is more often low than high, so that some keys are hot. */
  private int rank() {
    return (int) Math.pow(KEYS, random.nextDouble());
  }
}
