package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovedBackendTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("offers");
  private final Server server = cell.start("a", settings -> settings);
  private final Backend backend = server.backend(origin);

  @Test
  void aRemovedBackendsLookupsAreRefusedThoughAPeerStillHasIt() {
    cell.start("b", settings -> settings);
    cell.join();

    server.engine.removeBackend(origin.name);
    Miss miss = lookUp(() -> {});
    time.pass(10 * MS);

    assertThat(miss.failure())
        .matches(it -> it != null && it.kind() == LookupException.Kind.REFUSED);
  }

  @Test
  void closingTheEngineEndsLookupsThatWaitForAPeer() {
    cell.start("b", settings -> settings).fetchReplies.hold();
    cell.join();
    Miss miss = lookUp(() -> {});
    time.pass(5 * MS);

    server.engine.close();

    assertThat(miss.failure()).isNotNull();
  }

  @Test
  void aRemovedBackendsWaitersAreToldOutsideTheEnginesLock() {
    List<Boolean> locked = new ArrayList<>();
    lookUp(() -> locked.add(Thread.holdsLock(server.engine)));

    server.engine.removeBackend(origin.name);

    assertThat(locked).containsExactly(false);
  }

  @Test
  void addedAgainItDoesNotRepeatAFetchThatIsStillOutstanding() {
    server.fetchRequests.lose(1);
    server.read(origin, KEY);
    server.fetchRequests.heal();

    server.engine.removeBackend(origin.name);
    server.engine.addBackend(backend.settings());
    server.read(origin, KEY);
    assertThat(server.fetches).isOne();

    time.pass(2100 * MS);
    assertThat(server.read(origin, KEY).content).isEqualTo("v0");
  }

  private Miss lookUp(Runnable whenEnded) {
    Round round = server.engine.openPage().round();
    Miss miss = round.lookup(backend, Key.of(KEY), new HeapSink());
    round.send(whenEnded);
    return miss;
  }
}
