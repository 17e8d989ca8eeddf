package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectorWatchTest {
  private final ConnectorWatch watch = new ConnectorWatch();

  private void see(long nanos, long connectorsSender, long othersSender, long writes) {
    var slots =
        Map.of(
            "debezium",
            new DatabaseView.Slot(connectorsSender, 0),
            "other",
            new DatabaseView.Slot(othersSender, 0));
    watch.see(
        new DatabaseView("", 0, 0, Set.of(), 0, slots),
        Map.of("t", new ConnectorWatch.Table(writes, false)),
        nanos);
  }

  @BeforeEach
  void proveTheConnector() throws LostChanges {
    see(100, 7, 0, 0);
    watch.takeProbe(ProbeTable.stamp(200, true), ProbeTable.TRIAL_EVENTS);
    watch.takeEventOf("t");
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
}
