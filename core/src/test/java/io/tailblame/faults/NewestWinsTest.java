package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two answers for a key, the later to arrive may be the older. */
class NewestWinsTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHomesLateReplyDoesNotReplaceAFreshRead(boolean withFeed) {
    Server asker = cell.start("a", settings -> withFeed ? settings : settings.withFeed(null));
    Server home = cell.start("b", settings -> withFeed ? settings : settings.withFeed(null));
    cell.join();
    String key = PeerCasesTest.keyWithHome("b", "a", "b");
    home.read(origin, key);

    cell.peerWire("b", "a").hold();
    asker.send(origin, key);
    time.pass(MS);
    origin.write(key);
    Read fresh = new Read(origin, key);
    fresh.skipsCache = true;
    asker.send(List.of(fresh));
    time.pass(MS);
    assertThat(fresh.content).isEqualTo("v1");
    cell.peerWire("b", "a").heal();

    for (long nanos = 0; nanos < SECOND; nanos += 10 * MS) {
      time.pass(10 * MS);
      assertThat(asker.read(origin, key).content).isEqualTo("v1");
    }
  }
}
