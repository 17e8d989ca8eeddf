package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.internal.pack.ZstdCompressor;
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
      new Need(HOURS.toNanos(24), MILLISECONDS.toNanos(1500), true, true, false, false, true, null);

  private static Need sentTo(int format) {
    return sent(NEED, format);
  }

  private static Need sent(Need need, int format) {
    Peer peer = new Peer("p");
    peer.format = format;
    return Need.read(ByteBuffer.allocate(Long.BYTES).putLong(need.packFor(peer)).flip());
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
  void formatThreeCarriesTheWholeNeedTheVersionAndEveryLogsOffset() {
    Outcome outcome = replyTo(sentTo(3), VALUE);

    assertThat(sentTo(3)).isEqualTo(NEED);
    assertThat(outcome.value()).usingRecursiveComparison().isEqualTo(VALUE);
    assertThat(outcome.goodAt()).isEqualTo(IN_TWO_LOGS);
  }

  @Test
  void formatTwoCarriesOnlyTheAgeAndTheBytes() {
    Outcome outcome = replyTo(sentTo(2), VALUE);

    assertThat(sentTo(2))
        .isEqualTo(
            new Need(NEED.maxAgeNanos(), Need.UNKNOWN, false, false, true, false, false, null));
    assertThat(outcome.value()).usingRecursiveComparison().isEqualTo(Value.wrap(VALUE.bytes()));
    assertThat(outcome.goodAt()).isNull();
  }

  @Test
  void aPackedValueTravelsPackedUnlessTheAskerCannotUnpackIt() {
    Value packed = ZstdCompressor.INSTANCE.pack(VALUE);

    assertThat(replyTo(sentTo(3), packed).value().bytes()).isEqualTo(packed.bytes());
    assertThat(replyTo(sentTo(2), packed).value().bytes()).isEqualTo(VALUE.bytes());
  }

  @Test
  void anAskerWithNoNativeLibraryGetsThePlainBytesAndTheVersion() {
    Need plainOnly = sent(new Need(0, 0, false, false, true, false, false, null), 3);

    Value value = replyTo(plainOnly, ZstdCompressor.INSTANCE.pack(VALUE)).value();

    assertThat(value).usingRecursiveComparison().isEqualTo(VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aValueInAnEncodingThatTheAskerCannotUnpackIsDeclined(int format) {
    assertThat(replyTo(sentTo(format), VALUE.withEncoding(2)).value()).isNull();
  }
}
