package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OutcomeTest {
  private static final Value VALUE = Value.wrap(new byte[] {1, 2}).withVersion(7);
  private static final Position IN_TWO_LOGS = new Position(1, 2, List.of(3L));
  private static final Need NEED =
      new Need(
          HOURS.toNanos(24),
          MILLISECONDS.toNanos(1500),
          true,
          Leg.LAST,
          false,
          false,
          true,
          true,
          -300,
          null);

  private static Need sent(Need need) {
    Frame frame = new Frame();
    need.writeTo(frame);
    return Need.read(ByteBuffer.wrap(frame.array(), 0, frame.length()));
  }

  private static Outcome replyTo(Need need, Value value) {
    Frame frame = new Frame();
    Outcome.Writer out = new Outcome.Writer(frame);
    out.start(0, need);
    out.accept(value);
    out.found(5, IN_TWO_LOGS, ZstdCompressor.INSTANCE::unpack);
    return Outcome.read(ByteBuffer.wrap(frame.array(), 0, frame.length()));
  }

  @Test
  void anAskCarriesTheWholeNeedAndItsReplyTheVersionAndEveryLogsOffset() {
    Outcome outcome = replyTo(sent(NEED), VALUE);

    assertThat(sent(NEED)).isEqualTo(NEED);
    assertThat(outcome.value()).usingRecursiveComparison().isEqualTo(VALUE);
    assertThat(outcome.goodAt()).isEqualTo(IN_TWO_LOGS);
  }

  @ParameterizedTest
  @EnumSource(names = "START", mode = EnumSource.Mode.EXCLUDE)
  void anAskCarriesItsLeg(Leg leg) {
    assertThat(
            sent(new Need(0, 0, false, leg, false, false, false, false, Standing.USUAL, null))
                .leg())
        .isEqualTo(leg);
  }

  @Test
  void aPackedValueTravelsPacked() {
    Value packed = ZstdCompressor.INSTANCE.pack(VALUE);

    assertThat(replyTo(sent(NEED), packed).value().bytes()).isEqualTo(packed.bytes());
  }

  @Test
  void anAskerWithNoNativeLibraryGetsThePlainBytesAndTheVersion() {
    Need plainOnly =
        sent(new Need(0, 0, false, Leg.HOME, true, false, false, false, Standing.USUAL, null));

    Value value = replyTo(plainOnly, ZstdCompressor.INSTANCE.pack(VALUE)).value();

    assertThat(value).usingRecursiveComparison().isEqualTo(VALUE);
  }

  @Test
  void aValueInAnEncodingThatTheAskerCannotUnpackIsDeclined() {
    assertThat(replyTo(sent(NEED), VALUE.withEncoding(2)).value()).isNull();
  }
}
