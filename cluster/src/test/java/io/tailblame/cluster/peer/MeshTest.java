package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Wire;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.SystemScheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How servers of several zones link up with no controller, as a scripted visitor sees it. */
class MeshTest {
  private static final String VISITORS_CELL = "c@elsewhere";

  private final SystemScheduler scheduler = new SystemScheduler();
  private final Network network = new Network(Security.NONE.withFleetName("test"), 1);
  private final Map<String, Cell> cells = new LinkedHashMap<>();
  private final List<Engine> engines = new ArrayList<>();

  @AfterEach
  void close() {
    cells.values().forEach(Cell::close);
    engines.forEach(Engine::close);
    network.close();
    scheduler.close();
  }

  @Test
  void twoChainsOfServersBecomeOneMeshOnceTheirEndsMeet() {
    for (int i = 0; i < 24; i++) {
      join("s" + i, "z" + i % 3, i % 12 == 0 ? List.of() : List.of(addressOf("s" + (i - 1))));
    }

    cells.get("s0").discover("s12", addressOf("s12"));

    awaitMesh();
  }

  @Test
  void aCallerOfAnotherCellIsToldOfNobodyUntilItTakesACensus() {
    startFleet();
    Visitor visitor = new Visitor(Records.FORMAT);

    assertThat(visitor.named).isEmpty();

    visitor.send(Records.CENSUS, Unpooled.copyLong(new long[32]));
    visitor.awaitEcho();
    assertThat(visitor.named).containsExactlyInAnyOrder("s1", "s2", "s3", "s4", "s5");
  }

  @Test
  void aCensusThatAgreesIsAnsweredWithNobody() {
    startFleet();
    Visitor visitor = new Visitor(Records.FORMAT);
    long[] sums = new long[32];
    for (String name : List.of("visitor", "s0", "s1", "s2", "s3", "s4", "s5")) {
      sums[(int) Neighbour.idOf(name) & 31] ^= Neighbour.idOf(name);
    }

    visitor.send(Records.CENSUS, Unpooled.copyLong(sums));
    visitor.awaitEcho();

    assertThat(visitor.named).isEmpty();
  }

  @Test
  void anyCensusIsAnsweredUnlessItIsCutShortWhichClosesTheLink() {
    startFleet();
    Visitor visitor = new Visitor(Records.FORMAT);
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      byte[] census = new byte[random.nextInt(256, 400)];
      random.nextBytes(census);
      visitor.send(Records.CENSUS, Unpooled.wrappedBuffer(census));
    }
    visitor.awaitEcho();
    assertThat(visitor.named).hasSize(5 * 100);

    Link first = visitor.link;
    visitor.send(Records.CENSUS, Unpooled.wrappedBuffer(new byte[255]));

    Await.until("its link has been replaced", () -> visitor.link != first);
  }

  @Test
  void aCallerOfAnotherCellIsDialledBackOnlyOnceItsLinkIsBusy() {
    join("s0", "z0", List.of());
    Visitor visitor = new Visitor(Records.FORMAT);
    for (int trip = 0; trip < 50; trip++) {
      visitor.awaitEcho();
    }
    assertThat(visitor.callers).isEmpty();

    visitor.send(Records.PROBE, Unpooled.wrappedBuffer(new byte[100_000]));

    Await.until("it has been dialled back", () -> visitor.callers.contains("s0"));
  }

  @Test
  void aCallerIsDialledOnceItsOnlyLinkHasClosed() {
    join("s0", "z0", List.of());
    Visitor visitor = new Visitor(Records.FORMAT);

    visitor.hangUp.run();

    Await.until("it has been dialled", () -> visitor.callers.contains("s0"));
  }

  @Test
  void aCallerOfTheLastReleaseIsToldOfEveryoneAndDialledBack() {
    startFleet();
    Visitor visitor = new Visitor(Records.FORMAT - 1);

    assertThat(visitor.named).containsExactlyInAnyOrder("s1", "s2", "s3", "s4", "s5");
    assertThat(visitor.kinds)
        .contains(Records.POLICY)
        .doesNotContain(Records.HELLO, Records.CENSUS);
    Await.until("it has been dialled back", () -> visitor.callers.contains("s0"));
  }

  private void startFleet() {
    for (int i = 0; i < 6; i++) {
      join("s" + i, "z" + i % 3, i == 0 ? List.of() : List.of(addressOf("s0")));
    }
    awaitMesh();
  }

  private void awaitMesh() {
    Await.until(
        "each has a link with every other",
        () ->
            cells.values().stream().allMatch(it -> cells.keySet().stream().allMatch(it::reaches)));
  }

  private Address addressOf(String name) {
    return cells.get(name).advertised();
  }

  private void join(String name, String zone, List<Address> seeds) {
    Engine engine = new Engine(new ArenaStore(1 << 20), scheduler, cells.size());
    engines.add(engine);
    CellSettings settings = CellSettings.of("c", Address.loopback(0)).inZone(zone).withSeeds(seeds);
    cells.put(name, Cell.join(engine, network, name, settings));
  }

  /** Dials s0 and says hello, and notes what it is told and who dials it. */
  private final class Visitor implements LinkHandler {
    final List<String> named = new CopyOnWriteArrayList<>();
    final Set<Byte> kinds = ConcurrentHashMap.newKeySet();
    final Set<String> callers = ConcurrentHashMap.newKeySet();
    final Runnable hangUp;
    private final AtomicInteger echoes = new AtomicInteger();
    private volatile Link link;

    Visitor(int format) {
      LinkHandler called = (from, frame) -> callers.add(from.remoteName());
      Address own =
          network
              .listen(Address.loopback(0), protocol(VISITORS_CELL, format), "visitor", called)
              .address();
      hangUp =
          network.dial(List.of(addressOf("s0")), protocol("c@z0", format), "visitor", this)::close;
      Await.until("its link is open", () -> link != null);
      ByteBuf hello = Unpooled.buffer();
      Wire.writeAddress(hello, own);
      Wire.writeText(hello, VISITORS_CELL);
      send(Records.HELLO, hello);
      awaitEcho();
    }

    private static Protocol protocol(String cell, int format) {
      return new Protocol(Records.protocol(cell).name(), format, 1 << 20, true);
    }

    void send(byte kind, ByteBuf bytes) {
      link.send(
          64,
          out ->
              out.writeByte(kind).writeLong(0).writeInt(bytes.readableBytes()).writeBytes(bytes));
    }

    /** Returns once all that it has sent has been answered. */
    void awaitEcho() {
      int before = echoes.get();
      send(Records.PROBE, Unpooled.EMPTY_BUFFER);
      Await.until("its probe is echoed", () -> echoes.get() > before);
    }

    @Override
    public void opened(Link opened) {
      link = opened;
    }

    @Override
    public void received(Link from, ByteBuf frame) {
      Records.forEach(
          frame,
          (kind, number, length) -> {
            kinds.add(kind);
            if (kind == Records.CONTACT) {
              named.add(Wire.readText(frame.slice(frame.readerIndex(), length)));
            } else if (kind == Records.ECHO || kind == Records.FULL_ECHO) {
              echoes.incrementAndGet();
            }
          });
    }
  }
}
