package io.tailblame.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.ProtocolException;
import io.tailblame.server.sidecar.Rig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seeded, so a failure names the seed that replays it. */
class FuzzTest {
  private static final int CASES_A_RIG = 50_000;
  private static final String[] WORDS =
      ("GET MGET TB.FRESH TB.DROP TB.BEGIN TB.END HELLO AUTH SETNAME CLIENT CONFIG PING ECHO SELECT"
              + " COMMAND SET 2 3 0 1e9 reviews:1 reviews:2 reviews:3 slow:1 reviews: : \r\n \377")
          .split(" ");
  private static final String[] DAMAGE = {
    "", "*", "$", "-", "\r", "\n", "\r\n", "0", "9", "2147483647", "4294967297", " ", "\"", "\0"
  };

  @Test
  void requestsAreReadBackExactlyHoweverTheyAreSplit() throws ProtocolException {
    for (long seed : Fuzzer.seeds()) {
      Random random = new Random(seed);
      List<List<String>> sent = new ArrayList<>();
      StringBuilder bytes = new StringBuilder();
      for (int i = random.nextInt(6); i >= 0; i--) {
        sent.add(
            IntStream.rangeClosed(0, random.nextInt(20)).mapToObj(n -> noise(random)).toList());
        bytes.append(RawClient.frame(sent.get(sent.size() - 1).toArray(String[]::new)));
        bytes.append(random.nextInt(4) == 0 ? "\r\n*0\r\n" : "");
      }
      RequestReader reader = new RequestReader();
      List<List<Key>> read = new ArrayList<>();
      for (ByteBuf piece : split(bytes.toString(), random)) {
        reader.add(piece);
        while (reader.next(Limits.REQUEST_BYTES)) {
          read.add(
              IntStream.range(0, reader.count())
                  .mapToObj(i -> Key.wrap(reader.array(), reader.offset(i), reader.length(i)))
                  .toList());
        }
      }
      // Only now are the bytes looked at, as a key is while its fetch is in flight.
      assertThat(read.stream().map(words -> words.stream().map(FuzzTest::text).toList()).toList())
          .as("seed %d", seed)
          .isEqualTo(sent);
      assertThat(reader.heldBytes()).isZero();
    }
  }

  @Test
  void aDamagedRequestIsReadWithinTheCapsAndOnlyFromItsOwnBytes() {
    Fuzzer.ofText(
            RawClient.frame("MGET", "@k", "reviews:1", "", "a\r\nb") + "GET reviews:2\r\n*0\r\n")
        .splicing(DAMAGE)
        .refusingWith(ProtocolException.class)
        .run(
            input -> {
              RequestReader reader = new RequestReader();
              reader.add(Unpooled.wrappedBuffer(input));
              String peeked = reader.peek().kind();
              int end = 0;
              while (reader.next(Limits.REQUEST_BYTES)) {
                if (peeked != null && end == 0) {
                  assertThat(reader.kind()).isEqualTo(peeked);
                }
                for (int i = 0; i < reader.count(); i++) {
                  int start = reader.offset(i);
                  assertThat(start).isGreaterThanOrEqualTo(end);
                  end = start + reader.length(i);
                  assertThat(end).isLessThan(input.length);
                  assertThat(reader.bytes(i)).isEqualTo(Arrays.copyOfRange(input, start, end));
                }
              }
            });
  }

  @Test
  void damagedInputGetsWellFormedRepliesThatDoNotDependOnHowItWasSplit() throws IOException {
    // Each embedded channel is an event loop, and a sidecar remembers every loop that it has met.
    long[] seeds = Fuzzer.seeds();
    for (int from = 0; from < seeds.length; from += CASES_A_RIG) {
      exchangeWholeAndSplit(
          Arrays.copyOfRange(seeds, from, Math.min(seeds.length, from + CASES_A_RIG)));
    }
  }

  private static void exchangeWholeAndSplit(long[] seeds) throws IOException {
    UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(true);
    try (Rig rig = new Rig()) {
      for (long seed : seeds) {
        Random random = new Random(seed);
        String input = damage(commands(random), random);
        List<String> whole = exchange(rig, memory, List.of(buffer(input)));
        assertThat(exchange(rig, memory, split(input, random)))
            .as("seed %d", seed)
            .isEqualTo(whole);
        assertThat(rig.server.clients().heldBytes()).as("seed %d", seed).isZero();
        assertThat(memory.metric().usedDirectMemory()).as("seed %d", seed).isZero();
      }
    }
  }

  private static List<String> exchange(
      Rig rig, UnpooledByteBufAllocator memory, List<ByteBuf> input) throws IOException {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime(); // Or a pause would let the timer that follows a refusal close it.
    channel.config().setAllocator(memory);
    rig.serve(channel);
    StringBuilder output = new StringBuilder();
    for (ByteBuf piece : input) {
      channel.writeInbound(piece);
    }
    channel.runPendingTasks();
    for (ByteBuf out = channel.readOutbound(); out != null; out = channel.readOutbound()) {
      output.append(out.toString(ISO_8859_1));
      out.release();
    }
    List<String> replies = new ArrayList<>();
    InputStream in = new ByteArrayInputStream(output.toString().getBytes(ISO_8859_1));
    while (in.available() > 0) {
      replies.add(String.valueOf(RawClient.read(in)).replaceAll(":\\d+", ":id"));
    }
    assertThat(channel.isOpen()).as("a fault closes the connection at once").isTrue();
    channel.finishAndReleaseAll();
    return replies;
  }

  private static String text(Key key) {
    return new String(key.toBytes(), ISO_8859_1);
  }

  private static String commands(Random random) {
    StringBuilder bytes = new StringBuilder();
    for (int i = random.nextInt(8); i >= 0; i--) {
      String[] words = new String[1 + random.nextInt(5)];
      for (int w = 0; w < words.length; w++) {
        words[w] = WORDS[random.nextInt(w == 0 ? 16 : WORDS.length)];
      }
      bytes.append(
          random.nextInt(4) == 0 ? String.join(" ", words) + "\n" : RawClient.frame(words));
    }
    return bytes.toString();
  }

  private static String damage(String bytes, Random random) {
    StringBuilder damaged = new StringBuilder(bytes);
    for (int i = random.nextInt(4); i > 0; i--) {
      int at = random.nextInt(damaged.length() + 1);
      String with = random.nextInt(5) == 0 ? noise(random) : DAMAGE[random.nextInt(DAMAGE.length)];
      damaged.replace(at, at + random.nextInt(3), with);
    }
    return damaged.toString();
  }

  private static String noise(Random random) {
    byte[] bytes = new byte[random.nextInt(random.nextInt(10) == 0 ? 300 : 12)];
    random.nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }

  private static List<ByteBuf> split(String bytes, Random random) {
    List<ByteBuf> pieces = new ArrayList<>();
    int longest = 1 << random.nextInt(9);
    for (int at = 0; at < bytes.length(); ) {
      int end = Math.min(bytes.length(), at + 1 + random.nextInt(longest));
      pieces.add(buffer(bytes.substring(at, end)));
      at = end;
    }
    return pieces;
  }

  private static ByteBuf buffer(String bytes) {
    return Unpooled.wrappedBuffer(bytes.getBytes(ISO_8859_1));
  }
}
