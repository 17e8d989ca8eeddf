package io.tailblame.cluster.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.ExpressLink;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.Batch;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two servers on real sockets, each of which is dialled through a tunnel. */
class SharedLinkTest {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final List<String> names =
      Stream.of("a", "b").sorted(Comparator.comparingLong(Neighbour::idOf)).toList();
  private final Member lower = new Member(names.get(0));
  private final Member higher = new Member(names.get(1));
  private int nextKey;

  private final class Member implements AutoCloseable {
    final Tunnel dialledThrough = new Tunnel();
    final AtomicInteger fetches = new AtomicInteger();
    final Network network = new Network(Security.NONE.withFleetName("test"), 1);
    final Engine engine;
    final Backend backend;
    final Cell cell;

    Member(String name) throws IOException {
      engine = new Engine(new ArenaStore(1 << 20), scheduler, name.hashCode());
      backend =
          engine.addBackend(
              BackendSettings.of("b", this::fetch).withDeadlineNanos(MILLISECONDS.toNanos(1500)));
      CellSettings settings =
          CellSettings.of("east", dialledThrough.target).withAdvertise(dialledThrough.address());
      cell = Cell.join(engine, network, name, settings);
    }

    private void fetch(Batch batch) {
      fetches.incrementAndGet();
      for (int i = 0; i < batch.keys().size(); i++) {
        batch.answer(i, Value.wrap(valueOf(batch.keys().get(i))));
      }
    }

    /** Reads new keys until another server has fetched this many of them. */
    void readThrough(Member home, int keys) {
      int wanted = home.fetches.get() + keys;
      Await.until(
          "its peer fetches for it",
          () -> {
            readNewKey();
            return home.fetches.get() >= wanted;
          });
    }

    void readNewKey() {
      Key key = Key.of("k" + nextKey++);
      Round round = engine.openPage().round();
      Miss miss = round.lookup(backend, key, new HeapSink());
      CompletableFuture<Void> answered = new CompletableFuture<>();
      round.send(() -> answered.complete(null));
      answered.join();
      assertThat(miss.valueOrThrow().bytes()).isEqualTo(valueOf(key));
    }

    boolean drops(Key key) {
      backend.drop(key);
      CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
      engine.confirmDrops(confirmed::complete);
      return confirmed.join();
    }

    @Override
    public void close() throws IOException {
      cell.close();
      engine.close();
      network.close();
      dialledThrough.close();
    }
  }

  SharedLinkTest() throws IOException {
    lower.cell.discover(names.get(1), higher.cell.advertised());
    lower.readThrough(higher, 1);
    higher.readThrough(lower, 1);
  }

  private static byte[] valueOf(Key key) {
    byte[] incompressible = new byte[10_000];
    new SplittableRandom(key.hash()).nextBytes(incompressible);
    return incompressible;
  }

  @AfterEach
  void close() throws IOException {
    lower.close();
    higher.close();
    scheduler.close();
  }

  @Test
  void valuesGoBothWaysOnTheLinkThatTheLowerIdDialled() {
    long sharedBefore = higher.dialledThrough.bytes.sum();
    long spareBefore = lower.dialledThrough.bytes.sum();

    lower.readThrough(higher, 10);
    higher.readThrough(lower, 10);

    assertThat(higher.dialledThrough.bytes.sum() - sharedBefore).isGreaterThan(200_000);
    assertThat(lower.dialledThrough.bytes.sum() - spareBefore).isLessThan(10_000);
  }

  @Test
  void whenTheSharedLinkIsCutNoLookupFailsAndTheOtherLinkTakesOver() {
    higher.dialledThrough.cut = true;

    higher.readThrough(lower, 10);
  }

  @Test
  void oneSlowAnswerOnTheOtherLinkDoesNotLeaveAPeerOnTheCutLink() {
    higher.dialledThrough.cut = true;
    lower.readThrough(higher, 3);

    lower.dialledThrough.flowing = new CompletableFuture<>();
    for (int i = 0; i < 30; i++) {
      lower.readNewKey();
    }
    lower.dialledThrough.flowing.complete(null);

    lower.readThrough(higher, 10);
  }

  @Test
  void dropsAreAcknowledgedWhileValuesBlockBothOtherLinks() {
    lower.readThrough(higher, 10);

    Await.until(
        "a drop has passed the values",
        () -> passesValuesOnBothLinks(() -> higher.drops(Key.of("k"))));
  }

  @Test
  void aFeedsFramesArriveWhileValuesBlockBothOtherLinks() {
    Feeds sender = new Feeds();
    Feeds receiver = new Feeds();
    higher.cell.lendLinksTo((name, zone) -> sender);
    lower.cell.lendLinksTo((name, zone) -> receiver);
    lower.readThrough(higher, 10);
    Await.until("the feeds have a lane", () -> sender.express != null);

    Await.until(
        "a feed's frame has passed the values",
        () -> passesValuesOnBothLinks(() -> sender.reaches(receiver)));
  }

  /** Greets each link as it opens, as the real feeds do. */
  private static final class Feeds implements LinkHandler {
    private static final int GREETING = 0;
    private static final int POLL = 1;

    final Semaphore polls = new Semaphore(0);
    volatile @Nullable Link express;

    @Override
    public void opened(Link link) {
      link.send(1, out -> out.writeByte(GREETING));
      express = link instanceof ExpressLink ? link : express;
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      polls.release(frame.readByte() == POLL ? 1 : 0);
    }

    @Override
    public void closed(Link link) {}

    boolean reaches(Feeds other) {
      other.polls.drainPermits();
      try {
        return requireNonNull(express).send(1, out -> out.writeByte(POLL))
            && other.polls.tryAcquire(2, SECONDS);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** A blocked link closes after 3 s, and then this try proves nothing. */
  private boolean passesValuesOnBothLinks(BooleanSupplier arrives) {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    List<Tunnel> tunnels = List.of(lower.dialledThrough, higher.dialledThrough);
    LongSupplier closed = () -> tunnels.stream().mapToLong(it -> it.closed.sum()).sum();
    long closedBefore = closed.getAsLong();
    tunnels.forEach(tunnel -> tunnel.bulkFlowing = unblocked);
    try {
      Await.until(
          "a value is stuck on each link",
          () -> {
            lower.readNewKey();
            return unblocked.getNumberOfDependents() >= 2;
          });
      return arrives.getAsBoolean()
          && higher.cell.members().size() == 2
          && closed.getAsLong() == closedBefore;
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void bothPeersTurnToTheOtherLinkBeforeTheCutOneTimesOut() {
    long closedBefore = higher.dialledThrough.closed.sum();
    higher.dialledThrough.cut = true;

    higher.readThrough(lower, 10);
    lower.readThrough(higher, 10);

    assertThat(higher.dialledThrough.closed.sum()).isEqualTo(closedBefore);
  }
}
