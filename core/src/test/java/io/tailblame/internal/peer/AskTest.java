package io.tailblame.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AskTest {
  private static Outcome aged(long ageNanos) {
    return new Outcome(0, Value.NOT_FOUND, ageNanos, new Position(1, 2, List.of()), null, 0);
  }

  private static boolean isDoubtedFrom(int format) {
    Peer peer = new Peer("b");
    peer.format = format;
    return new Ask(1, MessageKind.ASK, peer, 0).arrival(Value.NOT_FOUND, aged(0), 0).doubtful();
  }

  @Test
  void aValueFromAPeerOfAnOlderReleaseIsDoubted() {
    assertThat(isDoubtedFrom(PeerStatus.OLDEST_FORMAT)).isTrue();
    assertThat(isDoubtedFrom(PeerStatus.FORMAT)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-6, -1, 0, 1, 2, 3, 1_000_000_007})
  void anAgeCarriesItsMarksAndIsNeverMadeYounger(long ageNanos) {
    for (boolean onFeed : List.of(false, true)) {
      for (boolean doubtful : List.of(false, true)) {
        Outcome outcome = aged(Outcome.markedAge(ageNanos, onFeed, doubtful));

        assertThat(outcome.ageNanos()).isBetween(ageNanos, ageNanos + 3);
        assertThat(outcome.mayRestOnFeed()).isEqualTo(onFeed);
        assertThat(outcome.doubtful()).isEqualTo(doubtful);
      }
    }
  }
}
