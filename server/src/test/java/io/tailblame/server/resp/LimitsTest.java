package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Page;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.server.RawClient;
import io.tailblame.server.Shelf;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private static final Duration LONG = Rig.LIMITS.patience();
  private static final String MEGABYTE = "v".repeat(1 << 20);

  private static Rig rig(int connections, int replyBytes, long heldBytes, Duration patience) {
    Rig rig = new Rig(Security.NONE, new Limits(connections, replyBytes, heldBytes, patience));
    rig.reviews.put("big", MEGABYTE);
    rig.time.advance(Duration.ofSeconds(1));
    return rig;
  }

  private static String[] mget(String key, int count) {
    return IntStream.rangeClosed(0, count)
        .mapToObj(i -> i == 0 ? "MGET" : key)
        .toArray(String[]::new);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*x\r\n",
        "*-1\r\n",
        "*1\r\n:1\r\n",
        "*1\r\n$\r\n",
        "*1\r\n$4\r\nPINGPONG\r\n",
        "*1\r\n$2097153\r\n",
        "*99999999999999999999\r\n",
        "GET \"reviews:1\"\r\n",
        "POST / HTTP/1.1\r\nTB.DROP reviews:1\r\n"
      })
  void aMalformedFrameEndsOnlyItsOwnConnectionAfterEarlierReplies(String bytes) throws IOException {
    try (Rig rig = new Rig()) {
      RawClient good = rig.connect();
      RawClient bad = rig.connect();
      bad.send(frame("GET", "reviews:1") + bytes + frame("PING"));
      assertThat(bad.read()).isEqualTo("one");
      assertThat(bad.read()).asString().startsWith("-ERR Protocol error");
      assertThat(bad.atEnd()).isTrue();
      assertThat(good.call("GET", "reviews:1")).isEqualTo("one");
    }
  }

  @Test
  void keysAreServedUpToTheirLimitsAndRefusedPastThem() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      String longest = "reviews:" + "k".repeat(1024);
      assertThat(client.call(mget(longest, 1024)))
          .asInstanceOf(LIST)
          .hasSize(1024)
          .containsOnlyNulls();
      assertThat(client.call("GET", longest + "k")).asString().startsWith("-TOOLARGE the key");
      assertThat(client.call(mget("reviews:1", 1025))).asString().contains("at most 1024 keys");
      assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
    }
  }

  @Test
  void aPackedValueCountsAgainstAReplysLimitAtItsFullLength() throws IOException {
    try (Rig rig = rig(10, 5 << 19, 256 << 20, LONG)) {
      var unused = rig.engine.joinCell("alone", (peer, frame) -> {}, rig.engine.scheduler());
      Partition ballast = rig.engine.store().open("ballast");
      for (int key = 0; !ballast.isTight(); key++) {
        ballast.write(Key.of("k" + key), Value.wrap(new byte[10_000]), 1, Tier.HOME);
      }
      RawClient client = rig.connect();
      assertThat(client.call("GET", "reviews:big")).isEqualTo(MEGABYTE);
      rig.time.advance(Duration.ofMillis(500));
      assertThat(rig.engine.store().usage().get("reviews").liveBytes()).isBetween(1L, 1000L);

      assertThat(client.call(mget("reviews:big", 3)))
          .asInstanceOf(LIST)
          .startsWith(MEGABYTE, MEGABYTE)
          .last()
          .asString()
          .startsWith("-TOOLARGE");
    }
  }

  @Test
  void valuesPastTheLimitOfAReplyAreErrorsWhetherTheyHitOrMiss() throws IOException {
    try (Rig rig = rig(10, 5 << 19, 256 << 20, LONG)) {
      RawClient client = rig.connect();
      String[] page = {"MGET", "reviews:big", "reviews:big", "reviews:big", "reviews:1"};
      String error =
          "-TOOLARGE this value would take the reply over its limit; ask for fewer keys at once";
      // Misses take the room in the order in which they end.
      assertThat(client.call(page))
          .asInstanceOf(LIST)
          .containsExactlyInAnyOrder(MEGABYTE, MEGABYTE, error, "one")
          .endsWith("one");
      assertThat(client.call(page)).isEqualTo(List.of(MEGABYTE, MEGABYTE, error, "one"));
    }
  }

  @Test
  void aConnectionPastTheLimitIsToldSo() throws IOException {
    try (Rig rig = rig(1, 64 << 20, 256 << 20, LONG)) {
      RawClient first = rig.connect();
      assertThat(first.call("PING")).isEqualTo("+PONG");
      assertThat(rig.connect().call("PING")).isEqualTo("-ERR max number of clients reached");
      first.close();
      await().until(() -> rig.server.clients().connections() == 0);
      assertThat(rig.connect().call("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void aDeepPipelineIsHeldBackAndThenAnsweredInFull() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      rig.slow.hold();
      client.send(
          IntStream.range(2, 1002)
              .mapToObj(i -> frame("GET", "slow:" + i))
              .collect(Collectors.joining()));
      await().until(() -> rig.slow.fetches.get() >= Limits.PIPELINE_DEPTH);
      assertThat(rig.connect().call("PING")).isEqualTo("+PONG");
      assertThat(rig.slow.fetches).hasValue(Limits.PIPELINE_DEPTH);
      rig.slow.release();
      for (int i = 0; i < 1000; i++) {
        assertThat(client.read()).isNull();
      }
    }
  }

  @Test
  void aClientThatReadsLateHoldsLittleAndLosesNothing() throws IOException {
    try (Rig rig = rig(10, 64 << 20, 4 << 20, LONG)) {
      RawClient client = rig.connect();
      client.call("GET", "reviews:big");
      client.send(frame("GET", "reviews:big").repeat(100));
      await().until(() -> rig.server.clients().heldBytes() > 1 << 20);
      assertThat(rig.connect().call("GET", "reviews:1")).isEqualTo("one");
      for (int i = 0; i < 100; i++) {
        assertThat(client.read()).isEqualTo(MEGABYTE);
      }
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  @Test
  void aClientThatNeverReadsIsClosed() throws IOException {
    try (Rig rig = rig(10, 64 << 20, 256 << 20, Duration.ofMillis(100))) {
      rig.connect().send(frame(mget("reviews:big", 40)));
      await().until(() -> rig.server.clients().dropped() == 1);
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  @Test
  void whenClientsHoldTooMuchTheLargestGoesAndNotTheLatest() throws IOException {
    try (Rig rig = rig(10, 64 << 20, 41 << 20, LONG)) {
      rig.connect().call("GET", "reviews:big");
      rig.slow.hold();
      rig.connect().send(frame("GET", "slow:1") + frame(mget("reviews:big", 40)));
      await().until(() -> rig.server.clients().heldBytes() > 40 << 20);
      RawClient modest = rig.connect();
      modest.send(frame("MGET", "slow:1", "reviews:big", "reviews:big"));
      await().until(() -> rig.server.clients().dropped() == 1);
      rig.slow.release();
      assertThat(modest.read()).asInstanceOf(LIST).containsExactly("late", MEGABYTE, MEGABYTE);
    }
  }

  @Test
  void fetchedValuesThatWaitForASlowSiblingCountAsHeld() throws IOException {
    try (Rig rig = rig(10, 64 << 20, 20 << 20, LONG)) {
      rig.slow.hold();
      String[] page = mget("reviews:big", 16);
      page[1] = "slow:1";
      page[0] = "TB.FRESH";
      rig.connect().send(frame(page));
      await().until(() -> rig.server.clients().heldBytes() >= 15 << 20);
      rig.connect().send(frame(page));
      await().until(() -> rig.server.clients().dropped() == 1);
      await().until(() -> rig.server.clients().heldBytes() < 16 << 20);
    }
  }

  @Test
  void repliesAreChargedAsTheyAreBuiltAndFreedAsTheirClientIsClosed() throws IOException {
    long limitBytes = 30 << 20;
    AtomicLong peakBytes = new AtomicLong();
    var memory = UnpooledByteBufAllocator.DEFAULT;
    long otherBytes = memory.metric().usedDirectMemory();
    try (Rig rig = rig(10, 64 << 20, limitBytes, LONG)) {
      rig.connect().call("GET", "reviews:big");
      rig.slow.hold();
      rig.time.onEachReading(
          () ->
              peakBytes.accumulateAndGet(
                  memory.metric().usedDirectMemory() - otherBytes, Math::max));
      List<EmbeddedChannel> clients = new ArrayList<>();
      for (int keys : new int[] {25, 25, 25, 60}) {
        EmbeddedChannel client = new EmbeddedChannel();
        clients.add(client);
        client.config().setAllocator(memory);
        rig.serve(client);
        String page = frame("GET", "slow:1") + frame(mget("reviews:big", keys));
        client.writeInbound(Unpooled.copiedBuffer(page, StandardCharsets.US_ASCII));
      }
      clients.forEach(EmbeddedChannel::finishAndReleaseAll);

      assertThat(peakBytes.get()).isBetween(1L << 20, limitBytes + (2 << 20));
      assertThat(rig.server.clients().heldBytes()).isZero();
    }
  }

  @Test
  void aLargeReplyDoesNotPileOnOneThatABusyLoopHasYetToFree() throws IOException {
    try (Rig rig = rig(10, 64 << 20, 60 << 20, LONG)) {
      Phaser busy = rig.addGate("busy");
      rig.connect().call("GET", "reviews:big");
      rig.slow.hold();
      rig.connect().send(frame("GET", "slow:1") + frame(mget("reviews:big", 55)));
      await().until(() -> rig.server.clients().heldBytes() > 55 << 20);
      rig.connect().send(frame("GET", "busy:1"));
      busy.arriveAndAwaitAdvance();

      EmbeddedChannel other = new EmbeddedChannel();
      rig.serve(other);
      String page = frame("GET", "slow:1") + frame(mget("reviews:big", 50));
      other.writeInbound(Unpooled.copiedBuffer(page, StandardCharsets.US_ASCII));
      long heldBytes = rig.server.clients().heldBytes();
      other.finishAndReleaseAll();
      busy.arriveAndAwaitAdvance();

      assertThat(heldBytes).isLessThan(72 << 20);
    }
  }

  @Test
  void waitingMissesCountAsHeldAndHoldBackTheirPipeline() throws IOException {
    try (Rig rig = new Rig()) {
      rig.slow.hold();
      RawClient client = rig.connect();
      String pipeline = frame(mget("slow:1", 1000)).repeat(40);
      var sent = ForkJoinPool.commonPool().submit(() -> send(client, pipeline));
      await().until(() -> rig.server.clients().heldBytes() >= Limits.PIPELINE_BYTES);
      assertThat(rig.connect().call("PING")).isEqualTo("+PONG");
      assertThat(rig.server.clients().heldBytes()).isLessThan(Limits.PIPELINE_BYTES + (1 << 20));

      rig.slow.release();
      for (int i = 0; i < 40; i++) {
        assertThat(client.read()).asInstanceOf(LIST).hasSize(1000).containsOnly("late");
      }
      sent.join();
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  private static RawClient send(RawClient client, String bytes) throws IOException {
    client.send(bytes);
    return client;
  }

  @Test
  void aShortKeyIsNeverTooLargeWhileItsBackendIsBeingAdded() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      rig.time.onNextReading(
          () ->
              StackWalker.getInstance()
                  .walk(
                      frames ->
                          frames.anyMatch(
                              frame -> frame.getClassName().equals(Page.class.getName()))),
          () -> {
            rig.engine.addBackend(BackendSettings.of("new", new Shelf()));
          });
      assertThat(client.call("GET", "new:1")).asString().startsWith("-NOBACKEND");
      assertThat(client.call("GET", "new:1")).isNull();
    }
  }

  @Test
  void aStrangerGetsLittleRoomAndLittleTime() throws IOException {
    Security security = Security.withSecret("0123456789abcdef");
    try (Rig rig = new Rig(security, Rig.LIMITS)) {
      RawClient stranger = rig.connect();
      stranger.send("*2\r\n$4\r\nAUTH\r\n$20000\r\n");
      assertThat(stranger.read()).asString().contains("over the limit of 16384 bytes");
    }
    try (Rig rig = new Rig(security, new Limits(10, 1 << 20, 1 << 20, Duration.ofMillis(50)))) {
      RawClient idle = rig.connect();
      assertThat(idle.read()).asString().startsWith("-NOAUTH");
      assertThat(idle.atEnd()).isTrue();
    }
  }
}
