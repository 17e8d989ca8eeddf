package io.tailblame.lab.backend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictTrainer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.lab.scenario.Scenario.Content;
import java.io.IOException;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProductJsonTest {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  private static Values sized(int bytes) {
    return new Values("reviews", Content.JSON, key -> bytes);
  }

  private static byte[] make(Values values, long key, long version) {
    ByteBuf out = Unpooled.buffer();
    values.write(key, version, out);
    return ByteBufUtil.getBytes(out);
  }

  @Property(seed = "1", tries = 300)
  void aValueOfAnySizeIsJsonThatNamesItsKeyAndVersion(
      @ForAll @LongRange(max = 1L << 40) long key,
      @ForAll @LongRange(max = 1L << 30) long version,
      @ForAll @IntRange(min = 1, max = 1 << 20) int size)
      throws IOException {
    byte[] bytes = make(sized(size), key, version);
    assertThat(bytes).hasSize(Math.max(size, make(sized(1), key, version).length));
    assertThat(JSON.readTree(bytes).get("id").asText()).isEqualTo("reviews:%d:v%d:", key, version);
    assertThat(sized(size).identify(bytes, 0, bytes.length))
        .isEqualTo(new Values.Version(key, version));
  }

  @Test
  void aChangeToAnyByteOrToTheLengthIsCaught() {
    Values values = sized(1500);
    byte[] good = make(values, 17, 2);
    for (int at = 0; at < good.length; at++) {
      byte[] bad = good.clone();
      bad[at] ^= 1;
      assertThat(values.identify(bad, 0, bad.length)).as("byte %d", at).isEqualTo(Values.WRONG);
      assertThat(values.identify(good, 0, at)).isEqualTo(Values.WRONG);
    }
    assertThat(values.identify(Arrays.copyOf(good, 1501), 0, 1501)).isEqualTo(Values.WRONG);
  }

  /** The limits are a little over what it gets now, and under what real product data can get. */
  @ParameterizedTest
  @CsvSource({"220, 1.3, 4.2", "3072, 2.6, 4.2", "20480, 3.4, 4.2"})
  void zstdPacksItNoBetterThanRealProductData(
      int size, double mostAlone, double mostWithDictionary) {
    Values values = sized(size);
    ZstdDictTrainer trainer = new ZstdDictTrainer(1 << 20, 64 << 10);
    int key = 0;
    while (trainer.addSample(make(values, key, 0))) {
      key++;
    }
    double plainBytes = 0;
    long aloneBytes = 0;
    long withDictionaryBytes = 0;
    try (ZstdDictCompress dictionary = new ZstdDictCompress(trainer.trainSamples(), 3)) {
      for (int other = key; other < key + 200; other++) {
        byte[] value = make(values, other, 0);
        plainBytes += value.length;
        aloneBytes += Zstd.compress(value).length;
        withDictionaryBytes += Zstd.compress(value, dictionary).length;
      }
    }
    assertThat(plainBytes / aloneBytes).isBetween(0.8 * mostAlone, mostAlone);
    assertThat(plainBytes / withDictionaryBytes)
        .isBetween(0.8 * mostWithDictionary, mostWithDictionary);
  }
}
