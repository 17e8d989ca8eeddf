package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An app adds its own backends after its server has joined the cell. */
class LateBackendTest {
  private final Cell cell = new Cell(1);
  private final Origin own = cell.addOrigin("own");

  @Test
  void aBackendThatIsAddedOnceItsServerServesIsFilledToo() {
    cell.addOrigin("of the file");
    Server old = cell.start("a", settings -> settings);
    cell.join();
    cell.time.pass(6 * SECOND);
    readAll(old);

    Server newcomer = cell.start("b", settings -> settings);
    BackendSettings late = newcomer.backend(own).settings();
    newcomer.engine.removeBackend(own.name);
    cell.join();
    cell.time.pass(2 * SECOND);
    assertThat(newcomer.pool.serving()).isCompleted();
    newcomer.engine.addBackend(late);
    cell.time.pass(2 * SECOND);
    readAll(newcomer);

    assertThat(newcomer.fetches).isZero();
  }

  private void readAll(Server server) {
    IntStream.range(0, 200).forEach(key -> server.read(own, "k" + key));
  }
}
