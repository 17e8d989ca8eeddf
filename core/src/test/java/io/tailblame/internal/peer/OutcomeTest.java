package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeTest {
  private static final Value VALUE = Value.wrap(new byte[] {1, 2}).withVersion(7);
  private static final Position IN_TWO_LOGS = new Position(1, 2, List.of(3L));
  private static final Need NEED =
      new Need(HOURS.toNanos(24), MILLISECONDS.toNanos(1500), true, true);

  private static Need sentTo(int format) {
    Peer peer = new Peer("p");
    peer.format = format;
    return Need.read(ByteBuffer.allocate(Long.BYTES).putLong(NEED.packFor(peer)).flip());
  }

  private static Outcome replyTo(Need need, Value value) {
    Frame frame = new Frame();
    Outcome.Writer out = new Outcome.Writer(frame);
    out.start(0, need);
    out.put(value);
    out.found(5, IN_TWO_LOGS);
    return Outcome.read(ByteBuffer.wrap(frame.array(), 0, frame.length()));
  }

  @Test
  void formatThreeCarriesTheWholeNeedTheVersionAndEveryLogsOffset() {
    Outcome outcome = replyTo(sentTo(3), VALUE);

    assertThat(sentTo(3)).isEqualTo(NEED);
    assertThat(outcome.value()).usingRecursiveComparison().isEqualTo(VALUE);
    assertThat(outcome.goodAt()).isEqualTo(IN_TWO_LOGS);
  }

  @Test
  void formatTwoCarriesOnlyTheAgeAndTheBytes() {
    Outcome outcome = replyTo(sentTo(2), VALUE);

    assertThat(sentTo(2)).isEqualTo(new Need(NEED.maxAgeNanos(), Need.UNKNOWN, false, false));
    assertThat(outcome.value()).usingRecursiveComparison().isEqualTo(Value.wrap(VALUE.bytes()));
    assertThat(outcome.goodAt()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aValueInAnEncodingThatTheAskerCannotUnpackIsDeclined(int format) {
    assertThat(replyTo(sentTo(format), VALUE.withEncoding(1)).value()).isNull();
  }
}
