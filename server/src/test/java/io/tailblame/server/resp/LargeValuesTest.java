package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import io.tailblame.server.net.Port;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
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
  void aBatchOfManyHitsIsNotLarge() throws IOException {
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
    rig.serve(channel);

    channel.writeInbound(Unpooled.copiedBuffer(command + "\r\n", ISO_8859_1));
    for (int turn = 0; turn < 100; turn++) {
      channel.runPendingTasks();
    }
    channel.finishAndReleaseAll();

    assertThat(batchBytes).allMatch(bytes -> bytes < 2 << 20);
    assertThat(batchBytes.stream().mapToInt(bytes -> bytes).sum()).isEqualTo(replyBytes);
  }

  @Test
  void aReplyThatIsFarPastItsLimitWaitsForNoMoreValues() throws IOException {
    try (Rig rig = new Rig()) {
      rig.engine.addBackend(BackendSettings.of("hung", batch -> {}));
      put(rig, "large", 15_000_000);

      var reply =
          (List<?>) rig.connect().call(("MGET hung:1" + " slow:large".repeat(8)).split(" "));

      assertThat(reply.get(0)).asString().contains("TOOLARGE");
      assertThat(reply.stream().filter(item -> item.toString().length() == 15_000_000).count())
          .isEqualTo(4);
    }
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

  @Test
  void aLargeReplyWhoseDeadlinePassesBehindOthersIsRefused() throws IOException {
    try (Rig rig = new Rig();
        Network network = new Network(Security.NONE, 1)) {
      String value = put(rig, "large", 2_000_000);
      rig.slow.hold();
      int port = listenWithSlowCipher(rig, network, new CompletableFuture<>());
      List<RawClient> clients = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        clients.add(rig.connect(port));
        clients.get(i).send(frame("MGET", "slow:large", "slow:absent" + i));
      }
      await().until(() -> rig.slow.fetches.get() >= 41);
      long askedNanos = rig.time.nanos();

      network.loops().submit(rig.slow::release).syncUninterruptibly();

      int served = 0;
      for (RawClient client : clients) {
        Object first = ((List<?>) client.read()).get(0);
        served += value.equals(first) ? 1 : 0;
        assertThat(value.equals(first) || first.toString().startsWith("-OVERLOADED")).isTrue();
      }
      assertThat(served).as("23 begin in the deadline, and more may have begun").isBetween(23, 31);
      assertThat(Duration.ofNanos(rig.time.nanos() - askedNanos))
          .isLessThan(Duration.ofMillis(660));
    }
  }

  @Test
  void aSmallReplyIsInTimeBehindAVolleyOfLargeOnes() throws IOException {
    assertASmallReplyIsInTimeBehindAVolley(2 << 20);
  }

  @Test
  void aSmallReplyIsInTimeBehindAVolleyOfRepliesTooSmallToQueue() throws IOException {
    assertASmallReplyIsInTimeBehindAVolley(1_400_000);
  }

  private static void assertASmallReplyIsInTimeBehindAVolley(int valueBytes) throws IOException {
    try (Rig rig = new Rig();
        Network network = new Network(Security.NONE, 1)) {
      rig.slow.put("large", "v".repeat(valueBytes));
      rig.slow.hold();
      rig.reviews.hold();
      CompletableFuture<Long> smallSentNanos = new CompletableFuture<>();
      int port = listenWithSlowCipher(rig, network, smallSentNanos);
      for (int i = 0; i < 64; i++) {
        rig.connect(port).send(frame("GET", "slow:large"));
      }
      await().until(() -> rig.server.clients().connections() == 64);
      rig.connect(port).send(frame("GET", "reviews:1"));
      await().until(() -> rig.reviews.fetches.get() == 1);
      long askedNanos = rig.time.nanos();

      rig.slow.release();
      rig.reviews.release();

      assertThat(Duration.ofNanos(smallSentNanos.join() - askedNanos))
          .isLessThan(Duration.ofMillis(500));
    }
  }

  private static int listenWithSlowCipher(
      Rig rig, Network network, CompletableFuture<Long> smallSentNanos) {
    return new Port(
            network,
            Address.loopback(0),
            (channel, count) -> {
              channel.pipeline().addLast(new SlowCipher(rig.time, smallSentNanos));
              rig.serve(channel);
            })
        .address()
        .port();
  }

  /** Moves the clock as TLS at 100 MB a second would, and notes when "one" is sent. */
  private static final class SlowCipher extends ChannelOutboundHandlerAdapter {
    private final Rig.Time time;
    private final CompletableFuture<Long> sentNanos;

    SlowCipher(Rig.Time time, CompletableFuture<Long> sentNanos) {
      this.time = time;
      this.sentNanos = sentNanos;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
        throws Exception {
      ByteBuf bytes = (ByteBuf) message;
      time.pause(Duration.ofNanos(10L * bytes.readableBytes()));
      if (bytes.toString(US_ASCII).contains("one")) {
        sentNanos.complete(time.nanos());
      }
      super.write(context, message, promise);
    }
  }
}
