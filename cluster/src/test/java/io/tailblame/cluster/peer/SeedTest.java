package io.tailblame.cluster.peer;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SeedTest {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final List<Cell> cells = new ArrayList<>();
  private final List<Runnable> closers = new ArrayList<>();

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

  private Cell join(String name, List<Address> seeds) {
    Network network = new Network(Security.NONE.withFleetName("test"), 1);
    Engine engine = new Engine(new ArenaStore(1 << 20), scheduler, cells.size());
    closers.add(engine::close);
    closers.add(network::close);
    CellSettings settings = CellSettings.of("east", Address.loopback(0)).withSeeds(seeds);
    Cell cell = Cell.join(engine, network, name, settings);
    cells.add(cell);
    return cell;
  }
}
