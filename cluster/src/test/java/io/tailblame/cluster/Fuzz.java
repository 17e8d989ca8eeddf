package io.tailblame.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Feeds a parser damaged copies of good input, under caps on memory and time. */
public final class Fuzz {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int CASES = Integer.getInteger("fuzz.cases", 10_000);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final byte[] AWKWARD = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

  private Fuzz() {}

  public static byte[] bytes(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    return ByteBufUtil.getBytes(out);
  }

  /** The parser must return or refuse, and allocate at most 256 KB and 100 times its input. */
  public static void parser(List<byte[]> good, Consumer<ByteBuf> parser) {
    good.forEach(input -> parser.accept(Unpooled.wrappedBuffer(input)));
    assertTimeoutPreemptively(
        Duration.ofSeconds(60 + CASES / 1000),
        () -> {
          SplittableRandom random = new SplittableRandom(SEED);
          for (int i = 0; i < CASES; i++) {
            byte[] input = damage(good.get(random.nextInt(good.size())), random);
            // The first run on a path pays for loading its classes.
            long limit = (256 << 10) + 100L * input.length;
            if (allocatedBy(parser, input) > limit) {
              assertThat(allocatedBy(parser, input))
                  .as("bytes allocated for %s", HexFormat.of().formatHex(input))
                  .isLessThan(limit);
            }
          }
        });
  }

  private static long allocatedBy(Consumer<ByteBuf> parser, byte[] input) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    try {
      parser.accept(Unpooled.wrappedBuffer(input));
    } catch (IllegalArgumentException | IndexOutOfBoundsException refused) {
      // These are how a parser says no.
    } catch (RuntimeException e) {
      throw new AssertionError("failed on " + HexFormat.of().formatHex(input), e);
    }
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }

  private static byte[] damage(byte[] good, SplittableRandom random) {
    byte[] bytes = good.clone();
    for (int edits = 1 + random.nextInt(4); edits > 0 && bytes.length > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int run = Math.min(bytes.length - at, 1 + random.nextInt(8));
      switch (random.nextInt(6)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        case 2 -> Arrays.fill(bytes, at, at + run, AWKWARD[random.nextInt(AWKWARD.length)]);
        case 3 -> System.arraycopy(bytes, at + run, bytes, at, bytes.length - at - run);
        case 4 -> System.arraycopy(bytes, at, bytes, at + run, bytes.length - at - run);
        default -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 16));
      }
    }
    return bytes;
  }
}
