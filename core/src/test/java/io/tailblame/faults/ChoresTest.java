package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.Counter;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may happen to a value while it waits for a busy server's helper. */
class ChoresTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Host helper = new Host(time, 1);

  private void keepBusy(Server server) {
    server.engine.chores().shareWith(helper);
    IntStream.range(0, 10).forEach(period -> server.engine.chores().loopTook(0.7, 0));
    helper.pause();
  }

  private void letTheHelperWork() {
    helper.resume(cell.random);
    time.pass(10 * MS);
  }

  private List<Server> startThree() {
    List<Server> all = Stream.of("a", "b", "c").map(name -> cell.start(name, it -> it)).toList();
    cell.join();
    return all;
  }

  private static String keyAtHomeOn(Server home) {
    return IntStream.range(0, 100)
        .mapToObj(rank -> "{g}k" + rank)
        .filter(key -> home.pool.isHome(Key.of(key)))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aPageGetsAPeersValueBeforeTheHelperHasStoredIt() {
    List<Server> servers = startThree();
    Server asker = servers.get(0);
    String key = keyAtHomeOn(servers.get(1));
    keepBusy(asker);

    assertThat(asker.read(origin, key).content).isEqualTo("v0");
    assertThat(asker.peek(origin, key)).isEmpty();

    letTheHelperWork();
    time.pass(3 * SECOND);
    assertThat(asker.peek(origin, key)).containsExactly("v0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"the key", "{g}*", "{}*"})
  void aDropThatIsHeardLateKeepsOutAValueThatWaitsForTheHelper(String dropped) {
    List<Server> servers = startThree();
    Server asker = servers.get(0);
    Server home = servers.get(1);
    String key = keyAtHomeOn(home);
    home.read(origin, key);
    asker.hearsNoDrops = true;
    home.hearsNoDrops = true;
    origin.writeUnannounced(key);
    servers.get(2).drop(origin, dropped.replace("the key", key));
    time.pass(4 * SECOND);
    keepBusy(asker);
    Server.Read read = new Server.Read(origin, key);
    read.mayPassItsBound = true;
    asker.send(List.of(read));
    time.pass(10 * MS);
    assertThat(read.content).isEqualTo("v0");

    asker.hearsNoDrops = false;
    home.hearsNoDrops = false;
    time.pass(2 * SECOND);
    letTheHelperWork();
    time.pass(SECOND);

    assertThat(asker.peek(origin, key)).isEmpty();
  }

  private Box startWithADisk() {
    Box box = new Box(cell, "a");
    box.start(1, it -> it, server -> {});
    time.pass(6 * SECOND);
    keepBusy(box.server);
    assertThat(box.server.read(origin, "{g}k").content).isEqualTo("v0");
    assertThat(box.count(Counter.DISK_WRITES)).isZero();
    return box;
  }

  @Test
  void theHelperWritesAFetchedValueToTheDisk() {
    Box box = startWithADisk();

    letTheHelperWork();

    assertThat(box.count(Counter.DISK_WRITES)).isOne();
  }

  static Stream<Consumer<ChoresTest>> endings() {
    return Stream.of(
        test -> test.origin.write("{g}k"),
        test -> test.origin.announce("{g}*"),
        test -> test.origin.restart(),
        test -> test.cell.servers.get("a").drop(test.origin, "{g}k"),
        test -> test.cell.servers.get("a").drop(test.origin, "{g}*"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("endings")
  void aValueThatEndsWhileItWaitsForTheHelperNeverReachesTheDisk(Consumer<ChoresTest> ending) {
    Box box = startWithADisk();

    ending.accept(this);
    time.pass(SECOND);
    letTheHelperWork();

    assertThat(box.count(Counter.DISK_WRITES)).isZero();
  }
}
