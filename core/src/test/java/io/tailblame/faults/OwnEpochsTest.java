package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.source.ChangeLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies between servers whose feeds read one history, each in an epoch of its own. */
class OwnEpochsTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server asker = start("a");
  private final Server home = start("b");

  @BeforeEach
  void theHomeHoldsTheKey() {
    cell.join();
    home.read(origin, KEY);
  }

  @Test
  void aCopyIsRenewedUntilItsKeyChanges() {
    assertCopyIsRenewed("v0");
    origin.write(KEY);
    time.pass(2 * SECOND);
    assertCopyIsRenewed("v1");
    assertThat(asker.fetches).isZero();
  }

  @Test
  void aCopyFromBeforeAChangeThatTheAskerHasPassedIsNotRenewed() {
    home.feedReplies.hold();
    origin.write(KEY);
    assertOldCopyIsNotRenewed();
  }

  @Test
  void aCopyFromBeforeTheAskersEpochIsNotRenewed() {
    home.feedReplies.hold();
    origin.write(KEY);
    asker.feeds = unused -> origin.ownLog("a, on a new connection");
    assertOldCopyIsNotRenewed();
  }

  @Test
  void aCopyFromAnotherHistoryIsNotRenewed() {
    ChangeLog leftBehind = origin.ownLog("b");
    home.feeds = unused -> leftBehind;
    origin.restart();
    origin.write(KEY);
    assertOldCopyIsNotRenewed();
  }

  @Test
  void aHomeWhoseFeedIsLongSilentHandsOverNoOldValue() {
    home.feedReplies.hold();
    origin.write(KEY);
    time.pass(10 * SECOND);
    var unused = home.pool.handOver();
    time.pass(SECOND);
    home.host.kill();

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  private void assertCopyIsRenewed(String content) {
    assertThat(asker.read(origin, KEY).content).isEqualTo(content);
    time.pass(5 * SECOND);
    Read again = asker.read(origin, KEY);
    assertThat(again.content).isEqualTo(content);
    assertThat(again.hit).isTrue();
  }

  private void assertOldCopyIsNotRenewed() {
    time.pass(900 * MS);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v0");
    home.host.kill();
    time.pass(2 * SECOND);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  private Server start(String name) {
    Server server = cell.start(name, settings -> settings.withRefresh(false));
    server.feeds = unused -> origin.ownLog(name);
    return server;
  }
}
