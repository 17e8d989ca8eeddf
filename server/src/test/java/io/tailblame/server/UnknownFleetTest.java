package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.FleetMember;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.SystemScheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Apps that share a secret, of which the first has no controllers and no seeds. */
class UnknownFleetTest {
  private static final Security SECRET = Security.withSecret("a secret for one test");
  private static final CellSettings EAST = CellSettings.of("east", Address.loopback(0));

  enum Joining {
    THE_FLEET,
    ONLY_THE_CELL
  }

  private final Resources running = new Resources();
  private final SystemScheduler scheduler = running.own(new SystemScheduler());
  private final CapturedLog log = running.own(new CapturedLog());

  @AfterEach
  void stop() {
    running.close();
  }

  @ParameterizedTest
  @EnumSource
  void aServerThatNothingIdentifiesPoolsWithNobody(Joining how) {
    Cell production = join(how, SECRET, "production", EAST);
    Cell staging = join(how, SECRET, "staging", EAST.withSeeds(List.of(production.advertised())));

    await().atMost(Duration.ofMinutes(1)).until(() -> staging.members().size() > 1 || refused());

    assertThat(staging.members()).containsExactly("staging");
    assertThat(production.members()).containsExactly("production");
  }

  @ParameterizedTest
  @EnumSource
  void aNameForTheFleetIsEnough(Joining how) {
    Security named = SECRET.withFleetName("shop");
    Cell first = join(how, named, "first", EAST);
    join(how, named, "second", EAST.withSeeds(List.of(first.advertised())));

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> first.members().equals(List.of("first", "second")));
  }

  private boolean refused() {
    return log.text().contains("give every process the same name");
  }

  private Cell join(Joining how, Security security, String name, CellSettings cell) {
    Network network = running.own(new Network(security, 1));
    Engine engine = running.own(new Engine(new ArenaStore(1 << 20), scheduler, 1));
    if (how == Joining.ONLY_THE_CELL) {
      return running.own(Cell.join(engine, network, name, cell));
    }
    FleetSettings settings = FleetSettings.of(name, List.of()).withCell(cell);
    return running.own(FleetMember.join(engine, network, settings)).cell();
  }
}
