package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConnectorWatchTest {
  private final ConnectorWatch watch = new ConnectorWatch();
  private long rolledBack;

  private void see(long nanos, long connectorsSender, long othersSender, long writes) {
    var slots =
        Map.of(
            "debezium",
            new DatabaseView.Slot(connectorsSender, 0),
            "other",
            new DatabaseView.Slot(othersSender, 0));
    watch.see(
        new DatabaseView("", 0, 0, Set.of(), 0, slots),
        Map.of("t", new ConnectorWatch.Table(writes, writes - rolledBack, false)),
        nanos);
  }

  @BeforeEach
  void proveTheConnector() throws LostChanges {
    see(100, 7, 0, 0);
    watch.takeProbe(ProbeTable.stamp(200, true), ProbeTable.TRIAL_EVENTS);
    watch.takeEvent(new DebeziumFormat.RowEvent(0, "t", 0, List.of(), null), 200);
    see(210, 7, 0, 0);
    see(220, 7, 0, 0);
  }

  @Test
  void anotherConsumerThatComesAndGoesCastsNoDoubt() throws LostChanges {
    see(300, 7, 8, 0);
    see(400, 7, 0, 1);
    watch.takeProbe(500, 1);

    assertThat(watch.needsTrial()).isFalse();
  }

  @Test
  void afterTheConnectorRestartsAWriteNeedsAnEvent() {
    see(300, 9, 0, 0);
    see(400, 9, 0, 1);

    assertThat(watch.needsTrial()).isTrue();
    assertThatThrownBy(() -> watch.takeProbe(500, 1)).hasMessageContaining("no event came");
  }

  @Test
  void aWriteWhoseEventCameBeforeTheRestartMayBeCountedAfterIt() throws LostChanges {
    watch.takeEvent(new DebeziumFormat.RowEvent(5, "t", 1, List.of(), null), 250);
    see(300, 9, 0, 0);
    see(400, 9, 0, 1);
    watch.takeProbe(500, 1);

    see(600, 9, 0, 2);
    assertThatThrownBy(() -> watch.takeProbe(700, 1)).hasMessageContaining("no event came");
  }

  /** A changed primary key is two events, and one counted write. */
  private void changeKeysAndRestart(int keys) {
    for (int order = 1; order <= 2 * keys; order++) {
      watch.takeEvent(new DebeziumFormat.RowEvent(5, "t", order, List.of(), null), 250);
    }
    see(260, 7, 0, keys);
    see(300, 9, 0, keys);
  }

  @Test
  void writesWithNoEventsDoNotKeepSpareEventsAlive() {
    changeKeysAndRestart(500);
    for (int second = 1; second <= 13; second++) {
      see(SECONDS.toNanos(second), 9, 0, 500 + second);
    }

    assertThatThrownBy(() -> watch.takeProbe(ProbeTable.stamp(SECONDS.toNanos(14), false), 1))
        .hasMessageContaining("no event came");
  }

  @Test
  @ExpectedToFail(
      value = "for 12 s, a spare event looks like one whose write is yet to be counted",
      withExceptions = AssertionError.class)
  void aKeyThatChangedJustBeforeTheRestartExcusesNoWrite() {
    changeKeysAndRestart(1);
    see(400, 9, 0, 2);

    assertThatThrownBy(() -> watch.takeProbe(500, 1)).hasMessageContaining("no event came");
  }

  @Test
  void aResetOfTheStatisticsExcusesNoWrite() {
    see(230, 7, 0, 500);
    see(SECONDS.toNanos(20), 7, 0, 0);
    see(SECONDS.toNanos(21), 9, 0, 0);
    see(SECONDS.toNanos(22), 9, 0, 1);

    assertThatThrownBy(() -> watch.takeProbe(ProbeTable.stamp(SECONDS.toNanos(23), false), 1))
        .hasMessageContaining("no event came");
  }

  @Test
  void aWriteThatWasRolledBackNeedsNoEvent() {
    see(300, 9, 0, 0);
    rolledBack = 1;
    see(400, 9, 0, 1);

    assertThatCode(() -> watch.takeProbe(500, 1)).doesNotThrowAnyException();
  }

  @Test
  void aTrialThatComesBackBeforeItsSenderIsSeenHidesNoLaterRestart() throws LostChanges {
    see(300, 0, 0, 0);
    watch.takeProbe(ProbeTable.stamp(400, true), ProbeTable.TRIAL_EVENTS);
    see(500, 0, 0, 0);
    see(600, 8, 0, 0);
    see(700, 9, 0, 0);

    assertThat(watch.needsTrial()).isTrue();
  }
}
