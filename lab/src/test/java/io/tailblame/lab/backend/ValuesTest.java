package io.tailblame.lab.backend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.lab.scenario.Scenario.Content;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class ValuesTest {
  private static final long WRONG = -1;

  private final Values values = new Values("reviews", Content.RANDOM, key -> 100);

  private static byte[] make(Values values, long key, long version) {
    ByteBuf out = Unpooled.buffer();
    values.write(key, version, out);
    return ByteBufUtil.getBytes(out);
  }

  private long versionOf(long key, byte[] bytes) {
    Values.Version version = values.identify(bytes, 0, bytes.length);
    return version.key() == key ? version.number() : WRONG;
  }

  @Test
  void namesItsBackendKeyAndVersion() {
    assertThat(new String(make(values, 17, 3), US_ASCII)).startsWith("reviews:17:v3:").hasSize(100);
  }

  @Property(seed = "1", tries = 200)
  void verifiesWhatItMakes(
      @ForAll @LongRange(max = 1L << 50) long key,
      @ForAll @LongRange(max = 1L << 40) long version,
      @ForAll @IntRange(min = 1, max = 1 << 20) int size) {
    Values sized = new Values("a", Content.RANDOM, any -> size);
    byte[] bytes = make(sized, key, version);
    assertThat(sized.identify(bytes, 0, bytes.length)).isEqualTo(new Values.Version(key, version));
  }

  @Test
  void catchesAChangeToAnyByteAndAnyOtherLength() {
    byte[] good = make(values, 17, 2);
    for (int at = 0; at < good.length; at++) {
      byte[] bad = good.clone();
      bad[at] ^= 1;
      assertThat(versionOf(17, bad)).as("byte %d", at).isEqualTo(WRONG);
      assertThat(versionOf(17, Arrays.copyOf(good, at))).isEqualTo(WRONG);
    }
    assertThat(versionOf(17, Arrays.copyOf(good, good.length + 1))).isEqualTo(WRONG);
  }

  @Test
  void catchesAnotherKeyBackendOrTheTailOfAnotherVersion() {
    assertThat(versionOf(17, make(values, 171, 0))).isEqualTo(WRONG);
    assertThat(versionOf(17, make(new Values("ratings", Content.RANDOM, key -> 100), 17, 0)))
        .isEqualTo(WRONG);
    byte[] torn = make(values, 17, 2);
    System.arraycopy(make(values, 17, 1), 80, torn, 80, 20);
    assertThat(versionOf(17, torn)).isEqualTo(WRONG);
  }
}
