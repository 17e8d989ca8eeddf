package io.tailblame.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Pulse.Duty;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PulseTest {
  private final Pulse[] ends = {new Pulse(), new Pulse()};

  /** Runs a beat at one end of a sound link, and returns how many heartbeats it sent. */
  private int beat(int end) {
    Duty need = ends[end].beat();
    assertThat(need).isNotEqualTo(Duty.CLOSING);
    if (need == Duty.HEARTBEAT) {
      ends[1 - end].heard(false);
    }
    return need == Duty.HEARTBEAT ? 1 : 0;
  }

  private int beatsToClose(boolean sending) {
    for (int beats = 1; beats < 100; beats++) {
      if (sending) {
        ends[0].sent();
      }
      if (ends[0].beat() == Duty.CLOSING) {
        return beats;
      }
    }
    throw new AssertionError("it never closes");
  }

  @Test
  void aSoundLinkStaysOpenUnderAnyTraffic() {
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 100_000; step++) {
      for (int end = 0; end < 2; end++) {
        if (random.nextInt(1 + (step >> (8 + end)) % 40) == 0) {
          ends[end].sent();
          ends[1 - end].heard(true);
        }
      }
      beat(step % 2);
    }
  }

  @Test
  void anIdleLinkBeatsRarely() {
    int heartbeats = 0;
    for (int second = 0; second < 150; second++) {
      heartbeats += beat(0) + beat(1);
    }

    assertThat(heartbeats).isEqualTo(20);
  }

  @Test
  void aQuietLinkStaysOpenOnAHeartbeatEveryFewMinutes() {
    SplittableRandom random = new SplittableRandom(1);
    ends[0].quiet(random);
    ends[1].quiet(random);
    int heartbeats = 0;
    for (int second = 0; second < 3600; second++) {
      heartbeats += beat(0) + beat(1);
    }

    assertThat(heartbeats).isBetween(40, 42);
    assertThat(beatsToClose(true)).isEqualTo(4);
  }

  @Test
  void aQuietLinkAmongHundredsWaitsTwelveBeatsForAnAnswer() {
    ends[0].quiet(new SplittableRandom(1));
    ends[0].sent();
    for (int beats = 1; beats < 12; beats++) {
      assertThat(ends[0].beat(/* late= */ false, /* crowded= */ true)).isEqualTo(Duty.NOTHING);
    }
    assertThat(ends[0].beat(/* late= */ false, /* crowded= */ true)).isEqualTo(Duty.CLOSING);
  }

  @Test
  void aLoopThatRunsLateAnswersSoonerAndWaitsTwiceAsLong() {
    ends[1].heard(true);
    assertThat(ends[1].beat(/* late= */ true, /* crowded= */ false)).isEqualTo(Duty.HEARTBEAT);

    ends[0].sent();
    for (int beats = 1; beats < 8; beats++) {
      assertThat(ends[0].beat(/* late= */ true, /* crowded= */ false)).isEqualTo(Duty.NOTHING);
    }
    assertThat(ends[0].beat(/* late= */ true, /* crowded= */ false)).isEqualTo(Duty.CLOSING);
  }

  @Test
  void aDeadLinkInUseClosesInFourBeats() {
    assertThat(beatsToClose(true)).isEqualTo(4);
  }

  @Test
  void aDeadIdleLinkClosesInTwenty() {
    assertThat(beatsToClose(false)).isEqualTo(20);
  }
}
