package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.server.RawClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A large reply goes out in batches, so that its loop's other pages get their turns. */
class LargeValuesTest {
  private static String put(Rig rig, String key, int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    rig.slow.put(Key.of(key), bytes);
    return new String(bytes, ISO_8859_1);
  }

  @Test
  void noBatchIsLarge() throws IOException {
    try (Rig rig = new Rig()) {
      put(rig, "large", 15_000_000);
      assertSentInBatches(rig, "GET slow:large", 15_000_013);
    }
  }

  @Test
  void norIsOneOfManyHits() throws IOException {
    try (Rig rig = new Rig()) {
      put(rig, "cached", 300_000);
      rig.connect().call("GET", "slow:cached");
      assertSentInBatches(rig, "MGET" + " slow:cached".repeat(50), 5 + 50 * 300_011);
      assertThat(rig.slow.fetches).hasValue(1);
    }
  }

  private static void assertSentInBatches(Rig rig, String command, int replyBytes) {
    List<Integer> batchBytes = new ArrayList<>();
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                context.flush();
                int bytes = 0;
                for (ByteBuf piece; (piece = channel.readOutbound()) != null; piece.release()) {
                  bytes += piece.readableBytes();
                }
                batchBytes.add(bytes);
              }
            });
    RespServer.serve(rig.sidecar, channel);

    channel.writeInbound(Unpooled.copiedBuffer(command + "\r\n", ISO_8859_1));
    for (int turn = 0; turn < 100; turn++) {
      channel.runPendingTasks();
    }
    channel.finishAndReleaseAll();

    assertThat(batchBytes).allMatch(bytes -> bytes < 2 << 20);
    assertThat(batchBytes.stream().mapToInt(bytes -> bytes).sum()).isEqualTo(replyBytes);
  }

  @Test
  void valuesArriveWholeAndInOrder() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      for (int length : new int[] {256 << 10, (256 << 10) + 1, 1 << 20, 9_000_001}) {
        String value = put(rig, "k" + length, length);
        String key = "slow:k" + length;

        client.send(frame("TB.FRESH", key, "reviews:1", key) + frame("PING") + frame("GET", key));

        assertThat(List.of(value, "one", value).equals(client.read())).isTrue();
        assertThat(client.read()).isEqualTo("+PONG");
        assertThat(value.equals(client.read())).isTrue();
      }
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  @Test
  void aClientThatStopsInTheMiddleOfOneIsClosed() throws IOException {
    Limits limits = new Limits(10, 64 << 20, 256 << 20, Duration.ofMillis(100));
    try (Rig rig = new Rig(Security.NONE, limits)) {
      put(rig, "large", 15_000_000);
      rig.connect().send(frame("MGET", "slow:large", "slow:large", "slow:large"));

      await().until(() -> rig.server.clients().dropped() == 1);
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }
}
