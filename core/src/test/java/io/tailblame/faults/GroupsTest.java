package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.store.ArenaStore;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One change names a group of keys, or every key. */
class GroupsTest {
  private static final String[] KEYS = {"{sku17}:de", "price:{sku17}", "{sku18}:de", "sku17"};

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");

  private Server startWarm(String name) {
    Server server = cell.start(name, each -> each.withRefresh(false));
    cell.join();
    server.send(origin, KEYS);
    time.pass(5 * SECOND);
    return server;
  }

  private List<String> read(Server server) {
    return Stream.of(KEYS).map(key -> server.read(origin, key).content).toList();
  }

  private void writeSku17Unannounced() {
    origin.writeUnannounced(KEYS[0]);
    origin.writeUnannounced(KEYS[1]);
  }

  @Test
  void aGroupsChangeReachesItsKeysAndNoOthers() {
    Server server = startWarm("a");

    writeSku17Unannounced();
    origin.announce("{sku17}*");
    time.pass(2 * SECOND);

    assertThat(server.peek(origin, KEYS[2], KEYS[3])).hasSize(2);
    assertThat(read(server)).containsExactly("v1", "v1", "v0", "v0");
    time.pass(5 * SECOND);
    assertThat(server.peek(origin, KEYS)).containsExactly("v1", "v1", "v0", "v0");
  }

  @Test
  void aChangedGroupsEntriesServeOutTheirLeases() {
    Server server = startWarm("a");

    origin.announce("{sku17}*");
    time.pass(SECOND);

    assertThat(server.peek(origin, KEYS)).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{sku17}*", "{sku17}:de"})
  void aLaterChangeDoesNotReviveAnEntryThatMissedItsGroups(String later) {
    Server server = startWarm("a");
    writeSku17Unannounced();
    origin.announce("{sku17}*");
    time.pass(5 * SECOND);

    origin.announce(later);
    time.pass(300 * MS);

    assertThat(server.peek(origin, KEYS[0])).isEmpty();
  }

  @Test
  void aFetchThatItsGroupsChangeOvertakesIsNotRenewed() {
    Server server = startWarm("a");
    server.fetchReplies.hold();
    server.send(origin, "{sku17}:fr");
    time.pass(10 * MS);
    origin.writeUnannounced("{sku17}:fr");
    origin.announce("{sku17}*");
    time.pass(300 * MS);

    server.fetchReplies.heal();
    time.pass(2 * SECOND);

    assertThat(server.read(origin, "{sku17}:fr").content).isEqualTo("v1");
  }

  @Test
  void aKeptCacheLosesOnlyTheGroupsThatChangedBeforeOrDuringItsStop() {
    Server server = startWarm("a");
    origin.announce("{sku17}*");
    time.pass(SECOND);
    ArenaStore kept = server.stop();
    origin.announce("{sku18}*");

    Server next = cell.start("a", 1, kept, each -> each.withRefresh(false));
    time.pass(SECOND);

    assertThat(next.peek(origin, KEYS[0], KEYS[1], KEYS[2])).isEmpty();
    assertThat(next.peek(origin, KEYS[3])).hasSize(1);
  }

  @Test
  void aChangeToEverythingEndsEveryEntry() {
    Server server = startWarm("a");

    origin.announce("{}*");
    time.pass(2 * SECOND);

    assertThat(server.peek(origin, KEYS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{sku17}*", "{}*"})
  void aDroppedWildcardIsGoneAtOnceHereAndSoonOnAPeer(String wildcard) {
    Server peer = startWarm("b");
    Server server = startWarm("a");
    writeSku17Unannounced();

    server.drop(origin, wildcard);

    assertThat(read(server)).containsExactly("v1", "v1", "v0", "v0");
    time.pass(2 * SECOND);
    assertThat(read(peer)).containsExactly("v1", "v1", "v0", "v0");
  }

  @Test
  void aDroppedGroupStaysGoneOnceTheDropIsForgotten() {
    Server server = startWarm("a");

    server.drop(origin, "{sku17}*");
    time.pass(20 * SECOND);

    assertThat(server.peek(origin, KEYS[0], KEYS[1])).isEmpty();
    assertThat(server.peek(origin, KEYS[2], KEYS[3])).hasSize(2);
  }
}
