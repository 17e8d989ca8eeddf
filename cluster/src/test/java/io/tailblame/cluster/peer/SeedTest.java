package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SeedTest {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final List<Cell> cells = new ArrayList<>();
  private final List<Runnable> closers = new ArrayList<>();
  private final List<Engine> engines = new ArrayList<>();
  private Security fleet = Security.NONE.withFleetName("test");
  private volatile byte version;

  @AfterEach
  void close() {
    cells.forEach(Cell::close);
    closers.forEach(Runnable::run);
    scheduler.close();
  }

  @Test
  void serversThatKnowOneSeedFindEachOtherWithNoController() {
    Cell seed = join("seed", List.of());
    for (int i = 0; i < 4; i++) {
      join("s" + i, List.of(seed.advertised()));
    }

    Await.until(
        "each has all five as members",
        () -> cells.stream().allMatch(cell -> cell.members().size() == 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void dropsCrossBothWaysThoughOneServerCannotBeDialled(int dropper) throws IOException {
    try (Tunnel blocked = new Tunnel()) {
      blocked.cut = true;
      Cell seed = join("seed", List.of());
      join(
          "hidden",
          it -> it.withSeeds(List.of(seed.advertised())).withAdvertise(blocked.address()));
      Engine reader = engines.get(1 - dropper);
      assertThat(read(reader)).isEqualTo(0);

      version = 1;
      engines.get(dropper).backend("b").drop(Key.of("k"));

      Await.until("the other server has heard", () -> read(reader) == 1);
    }
  }

  @ParameterizedTest(name = "beside a third server: {0}")
  @ValueSource(booleans = {false, true})
  void twoServersWithOneNameBothGiveUpTheValuesThatADropCouldMiss(boolean third) {
    Cell seed = join(third ? "seed" : "twin", List.of());
    while (cells.size() < (third ? 3 : 2)) {
      join("twin", List.of(seed.advertised()));
    }
    List<Engine> twins = engines.subList(engines.size() - 2, engines.size());

    for (version = 0; version < 3; version = (byte) (version + 1)) {
      Await.until("both give the value", () -> twins.stream().allMatch(it -> read(it) == version));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A fleet that is taking a name cannot be told from two fleets",
      withExceptions = AssertionError.class)
  void aDropReachesAServerThatHasYetToTakeTheFleetsName() throws InterruptedException {
    Cell named = join("named", List.of());
    fleet = Security.NONE;
    join("unnamed", List.of(named.advertised()));
    Await.until("it has the value", () -> read(engines.get(1)) == 0);

    version = 1;
    engines.get(0).backend("b").drop(Key.of("k"));
    Thread.sleep(2000);

    assertThat(read(engines.get(1))).isOne();
  }

  private static int read(Engine engine) {
    HeapSink hit = new HeapSink();
    Round round = engine.openPage().round();
    Miss miss = round.lookup(engine.backend("b"), Key.of("k"), hit);
    round.send(() -> {});
    return (miss == null ? hit.value() : miss.valueOrThrow()).bytes()[0];
  }

  private Cell join(String name, List<Address> seeds) {
    return join(name, it -> it.withSeeds(seeds));
  }

  private Cell join(String name, UnaryOperator<CellSettings> edit) {
    Network network = new Network(fleet, 1);
    Engine engine = new Engine(new ArenaStore(1 << 20), scheduler, cells.size());
    engine.addBackend(
        BackendSettings.of("b", batch -> batch.answer(0, Value.wrap(new byte[] {version})))
            .withPooled(false)
            .withMaxStalenessNanos(HOURS.toNanos(1)));
    engines.add(engine);
    closers.add(engine::close);
    closers.add(network::close);
    CellSettings settings = edit.apply(CellSettings.of("east", Address.loopback(0)));
    Cell cell = Cell.join(engine, network, name, settings);
    cells.add(cell);
    return cell;
  }
}
