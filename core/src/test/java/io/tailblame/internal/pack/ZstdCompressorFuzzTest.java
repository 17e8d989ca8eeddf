package io.tailblame.internal.pack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdCompressorFuzzTest {
  private static final Compressor ZSTD = ZstdCompressor.INSTANCE;

  private static Value prices(int count) {
    String json =
        new SplittableRandom(count)
            .ints(count, 0, 10_000)
            .mapToObj(cents -> "{\"cents\":" + cents + "}")
            .collect(joining(","));
    return Value.wrap(json.getBytes(UTF_8));
  }

  private static Value unpack(byte[] bytes) {
    return ZSTD.unpack(Value.wrap(bytes).withEncoding(ZstdCompressor.ENCODING));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 2000, 6000})
  void aDamagedValueUnpacksExactlyOrNotAtAll(int count) {
    Value plain = prices(count);
    byte[] packed = ZSTD.pack(plain).bytes();

    Fuzzer.of(List.of(packed))
        .allowingBytes(ZstdCompressor.MAX_PLAIN_BYTES + (64 << 10))
        .run(
            damaged -> {
              Value unpacked = unpack(damaged);
              // The context that has just failed must serve the next value.
              assertThat((unpacked == null ? unpack(packed) : unpacked).bytes())
                  .isEqualTo(plain.bytes());
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 999_999, 1_000_001, 2_000_001, Integer.MAX_VALUE})
  void aValueThatStatesAnotherLengthIsRefused(int statedBytes) {
    byte[] packed = ZSTD.pack(Value.wrap(new byte[1_000_000])).bytes();

    assertThat(unpack(ByteBuffer.wrap(packed).putInt(statedBytes).array())).isNull();
  }

  private static Compressor trainedOn(IntStream counts) {
    return ZSTD.with(ZSTD.train(counts.mapToObj(ZstdCompressorFuzzTest::prices).toList()).join());
  }

  @Test
  void aDamagedValueWithADictionaryUnpacksExactlyOrNotAtAll() {
    Compressor primed = trainedOn(IntStream.range(30, 130));
    Value plain = prices(20);
    Value packed = primed.pack(plain);

    Fuzzer.of(List.of(packed.bytes()))
        .allowingBytes(ZstdCompressor.MAX_PLAIN_BYTES + (64 << 10))
        .run(
            damaged -> {
              Value unpacked = primed.unpack(Value.wrap(damaged).withEncoding(packed.encoding()));
              assertThat((unpacked == null ? primed.unpack(packed) : unpacked).bytes())
                  .isEqualTo(plain.bytes());
            });
  }

  @Test
  void threadsThatTakeTurnsWithDictionariesUnpackAValueOnlyWithItsOwn() {
    Compressor[] primed = {
      trainedOn(IntStream.range(30, 130)), trainedOn(IntStream.range(130, 200))
    };

    IntStream.range(30, 500)
        .parallel()
        .forEach(
            count -> {
              Value packed = primed[count % 2].pack(prices(count));
              assertThat(primed[1 - count % 2].unpack(packed)).isNull();
              assertThat(ZSTD.unpack(packed)).isNull();
              assertThat(primed[count % 2].unpack(packed).bytes()).isEqualTo(prices(count).bytes());
            });
  }

  @Test
  void samplesThatDoNotShrinkTogetherAreNotTrainedOn() {
    SplittableRandom random = new SplittableRandom(1);
    List<Value> noise = Stream.generate(() -> Value.wrap(new byte[500])).limit(256).toList();
    noise.forEach(value -> random.nextBytes(value.bytes()));

    assertThatThrownBy(ZSTD.train(noise)::join).hasMessageContaining("too little in common");
  }

  @Test
  void samplesWhoseRepeatsAreTooManyForADictionaryAreNotTrainedOn() {
    byte[] noise = new byte[80_000];
    new SplittableRandom(1).nextBytes(noise);
    List<Value> eachTwice =
        IntStream.range(0, 320)
            .map(number -> number * 500 % noise.length)
            .mapToObj(from -> Value.wrap(Arrays.copyOfRange(noise, from, from + 500)))
            .toList();

    assertThatThrownBy(ZSTD.train(eachTwice)::join).hasMessageContaining("too little in common");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_535, 65_536, 65_537, 131_072, 131_073, 1_999_999})
  void aValueOfAnyLengthComesBackWhetherOrNotItShrinks(int length) {
    byte[] noise = new byte[length];
    new SplittableRandom(length).nextBytes(noise);
    for (byte[] bytes : List.of(noise, Arrays.copyOf(prices(length / 10).bytes(), length))) {
      byte[] packed = ZSTD.pack(Value.wrap(bytes)).bytes();

      assertThat(unpack(Arrays.copyOf(packed, packed.length - 1))).isNull();
      assertThat(unpack(Arrays.copyOf(packed, packed.length + 1))).isNull();
      assertThat(unpack(packed).bytes()).isEqualTo(bytes);
    }
  }

  @Test
  void aValueTooLongToUnpackIsNotPacked() {
    byte[] longest = new byte[ZstdCompressor.MAX_PLAIN_BYTES];

    assertThat(unpack(ZSTD.pack(Value.wrap(longest)).bytes()).bytes()).isEqualTo(longest);
    assertThat(ZSTD.pack(Value.wrap(new byte[longest.length + 1]))).isNull();
  }

  @Test
  void threadsThatShareContextsGetTheirOwnBytesAndVersionsBack() {
    assertThat(IntStream.range(1, 2000).parallel().filter(count -> !survives(count))).isEmpty();
  }

  private static boolean survives(int count) {
    Value back = ZSTD.unpack(ZSTD.pack(prices(count).withVersion(count)));
    return back.version() == count && Arrays.equals(back.bytes(), prices(count).bytes());
  }
}
