package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolEditTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void turningPoolingOnOverrulesAPolicyThatOnlyEchoedTheOldSetting(boolean wasOn, int ownFetches) {
    Server asker = cell.start("a", settings -> settings.withPooled(wasOn));
    Server home = cell.start("b", settings -> settings.withPooled(wasOn));
    cell.join();
    var unpooled =
        new Allocation(Allocation.Mode.HARD, Map.of("stock", new Share(Share.WHOLE, 0, false)));
    for (Server server : List.of(asker, home)) {
      server.engine.apply(new Policy(new PolicyVersion(1, "c", 1), unpooled));
      BackendSettings settings = server.backend(origin).settings();
      server.engine.removeBackend(origin.name);
      server.engine.addBackend(settings.withPooled(true));
    }
    cell.time.pass(5 * SECOND);
    asker.read(origin, KEY);

    assertThat(asker.fetches).isEqualTo(ownFetches);
  }

  @ParameterizedTest
  @CsvSource({"{secret}one, 1", "{secret}*, 0", "{}*, 0"})
  void anUnpooledBackendsDropReachesPeersWithoutItsKey(String drop, int othersLeft) {
    Server dropper = cell.start("a", settings -> settings.withPooled(false));
    Server peer = cell.start("b", settings -> settings.withPooled(false));
    StringBuilder sent = new StringBuilder();
    dropper.tap = frame -> sent.append(new String(frame, ISO_8859_1));
    cell.join();
    for (String key : List.of("{secret}one", "{secret}two")) {
      peer.read(origin, key);
      origin.writeUnannounced(key);
    }

    dropper.drop(origin, drop);
    cell.time.pass(3 * SECOND / 2);

    assertThat(peer.peek(origin, "{secret}two")).hasSize(othersLeft);
    assertThat(peer.read(origin, "{secret}one").content).isEqualTo("v1");
    cell.time.pass(3 * SECOND);
    assertThat(peer.peek(origin, "{secret}one")).containsExactly("v1");
    assertThat(sent).doesNotContain("secret");
  }

  @Test
  void anUnpooledBackendsManyDropsCostItsPeersNoOtherEntry() {
    Server dropper = cell.start("a", settings -> settings.withPooled(false));
    Server peer = cell.start("b", settings -> settings.withPooled(false));
    cell.join();
    peer.read(origin, KEY);

    for (int key = 1; key <= 420_000; key++) {
      dropper.drop(origin, "other" + key);
      if (key % 20_000 == 0) {
        cell.time.pass(SECOND);
      }
    }

    assertThat(peer.peek(origin, KEY)).hasSize(1);
  }

  @Test
  void turningPoolingOnBringsBackNoDroppedValue() {
    Server asker = cell.start("a", settings -> settings.withPooled(false));
    Server home = cell.start("b", settings -> settings.withPooled(false));
    cell.join();
    home.read(origin, KEY);
    origin.writeUnannounced(KEY);
    asker.drop(origin, KEY);
    cell.time.pass(5 * SECOND);

    List.of(asker, home)
        .forEach(
            server ->
                server.engine.changeBackend(server.backend(origin).settings().withPooled(true)));
    cell.time.pass(5 * SECOND);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }
}
