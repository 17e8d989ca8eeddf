package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.params.SetParams;

/** What makes the feed drop every entry, and what must not. */
class FeedGuardsTest {
  private static final int BUDGET_BYTES = 4 << 20;

  @AutoClose private final ScratchRedis server = new ScratchRedis();
  private final HostAndPort address = new HostAndPort("127.0.0.1", server.port());
  private final JedisClientConfig config =
      DefaultJedisClientConfig.builder().resp3().timeoutMillis(60_000).build();
  @AutoClose private final Jedis redis = new Jedis(address, config);
  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, 0);
  private final ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 64 << 20);

  /** How far the feed's clock has fallen behind Redis's. */
  private final AtomicLong lagNanos = new AtomicLong();

  private final Clock lagging = () -> DAYS.toNanos(1) + Clock.SYSTEM.nanos() - lagNanos.get();
  @AutoClose private final Tracking tracking = reader(log, /* standsIn= */ false, lagging);

  @Test
  void moreKeysThanFitResetTheFeedWhichThenGoesOn() throws Exception {
    tracking.start();

    Changes load = round(() -> redis.eval("for i = 1, 150000 do redis.call('set', i, 1) end"));
    assertThat(load.from()).isNull();
    assertThat(load.reason()).isEqualTo(Heard.TOO_MANY);
    assertThat(budget.freeBytes()).isEqualTo(BUDGET_BYTES);

    tracking.catchUp();
    Changes fewer = round(() -> redis.eval("for i = 1, 5000 do redis.call('del', i) end"));
    assertThat(fewer.keys()).hasSize(5000);
    tracking.close();
    assertThat(budget.freeBytes()).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void manySmallWritesThatTheFeedFallsBehindOnAreAllNamed() throws Exception {
    tracking.start();

    Changes load =
        round(
            () -> {
              for (int write = 0; write < 500; write++) {
                redis.eval("for i = 1, 100 do redis.call('set', '" + write + "-' .. i, 1) end");
              }
            });

    assertThat(load.reason()).isEmpty();
    assertThat(Set.copyOf(load.keys())).hasSize(50_000);
  }

  @Test
  @ExpectedToFail(
      value = "past 8,192 distinct keys, a backlog takes room for each write, not for each key",
      withExceptions = AssertionError.class)
  void aFewKeysThatWereWrittenAgainAndAgainAreAllNamed() throws Exception {
    tracking.start();

    Changes load =
        round(
            () -> {
              for (int pass = 0; pass < 20; pass++) {
                redis.eval("for i = 1, 10000 do redis.call('set', i, 1) end");
              }
            });

    assertThat(load.reason()).isEmpty();
  }

  @Test
  void aKeyTooLongToLookUpAndAStrayMessageArePassedOver() throws Exception {
    tracking.start();

    Changes changes =
        round(
            () -> {
              redis.publish("tailblame:feed", "hello");
              redis.mset("k".repeat(1 << 20), "v", "a", "v");
            });

    assertThat(changes.keys()).containsExactly(Key.of("a"));
  }

  @Test
  void aSecondResetOfTheCountsHidesNoSwap() throws Exception {
    redis.configResetStat();
    tracking.start();
    tracking.catchUp();

    Changes changes =
        round(
            () -> {
              redis.swapDB(0, 1);
              redis.configResetStat();
              redis.eval("for i = 1, 5000 do redis.call('ping') end");
            });

    assertThat(changes.reason()).contains("RESETSTAT");
  }

  @Test
  void aStepOfRedissClockDropsEverythingOnce() throws Exception {
    tracking.start();

    assertThat(round(() -> lagNanos.addAndGet(SECONDS.toNanos(60))).reason()).contains("clock");
    assertThat(round(() -> {}).from()).isNotNull();
    assertThat(round(() -> lagNanos.addAndGet(-SECONDS.toNanos(60))).from()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1000, 1500, 80_000})
  void howeverFastRedissClockRunsAKeyEndsHereOrTheFeedResetsBeforeItExpires(int partsPerMillion) {
    long ttlMillis = 3_600_000;
    WallClock clock = new WallClock();
    long nanos = 0;
    long redisNanos = 0;
    boolean jumped = false;
    while (!jumped && nanos < WallClock.surelyLastsNanos(ttlMillis)) {
      assertThat(redisNanos).isLessThanOrEqualTo(MILLISECONDS.toNanos(ttlMillis));
      jumped = clock.hasJumped(NANOSECONDS.toMicros(redisNanos), nanos, nanos);
      nanos += MILLISECONDS.toNanos(100);
      redisNanos = nanos + nanos / 1_000_000 * partsPerMillion;
    }
    assertThat(jumped).isEqualTo(partsPerMillion > 1000);
  }

  @Test
  void aSlowAnswerIsNoStep() {
    WallClock clock = new WallClock();
    clock.hasJumped(0, 0, 0);

    assertThat(clock.hasJumped(SECONDS.toMicros(9), 0, SECONDS.toNanos(9))).isFalse();
    assertThat(clock.hasJumped(SECONDS.toMicros(9), SECONDS.toNanos(9), SECONDS.toNanos(18)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStallDropsNothing(boolean inAScript) throws InterruptedException {
    redis.configSet("busy-reply-threshold", "100");
    try (OpenFeed feed = RedisBackend.at(server.url()).openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      if (inAScript) {
        redis.eval(
            "local t = redis.call('time')[1] + 2 repeat until redis.call('time')[1] + 0 >= t");
      } else {
        server.pause();
        Thread.sleep(2 * RedisBackend.TIMEOUT_MILLIS + 500);
        server.resume();
      }
      redis.set("a", "v");
      assertThat(reader.catchUp()).containsExactly("a");
    }
  }

  @Test
  void aConnectionThatIsSilentWhileRedisAnswersIsReplaced() throws IOException {
    try (Forwarder path = new Forwarder(server);
        OpenFeed feed = RedisBackend.at("redis://127.0.0.1:" + path.port()).openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      path.silenceOpenConnections();
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void theFeedRenewsNothingForALoaderWhichCannotTellAnExpiry() {
    RedisBackend backend = RedisBackend.at(server.url());
    Source loader = batch -> batch.failAll("unused");
    try (OpenFeed feed = backend.openFeed();
        OpenSource own = backend.openSource()) {
      assertThat(FeedReader.verdict(own.follow(feed))).isEqualTo(FeedReader.FOLLOWED);
      assertThat(FeedReader.verdict(loader.follow(feed))).contains("openSource()");
      assertThat(feed.needsItsSource()).isTrue();
    }
  }

  private Changes round(Runnable writes) throws Exception {
    Position before = log.head();
    writes.run();
    tracking.catchUp();
    return log.read(before);
  }

  /** Gives Redis 8 MB to spare, and rewrites one key while the feed reads nothing. */
  private void writeMuchWhilePaused(String policy) throws InterruptedException {
    redis.set("kept", "v");
    redis.configSet("maxmemory", "10mb");
    redis.configSet("maxmemory-policy", policy);
    try {
      tracking.start();
    } catch (Refusal e) {
      assertThat(e).hasMessageContaining("raise maxmemory");
      tracking.close();
    }
    writeMuch();
  }

  private void writeMuch() {
    String key = "k".repeat(50_000);
    for (int write = 0; write < 600; write++) {
      redis.set(key, "v");
    }
  }

  @Test
  void eachFeedNeedsRoomForItsOwnBuffer() {
    redis.configSet("maxmemory", "80mb");
    try (OpenFeed one = RedisBackend.at(server.url()).openFeed();
        OpenFeed other = RedisBackend.at(server.url()).prefix("other:").openFeed()) {
      FeedReader.caughtUp(one);
      FeedReader.caughtUp(other);

      assertThatThrownBy(tracking::start).hasMessageContaining("under 96 MB to spare");
    }
  }

  @Test
  void aReaderThatHasNoRoomStopsNoneThatWasReading() throws Exception {
    redis.configSet("maxmemory", "80mb");
    tracking.start();
    try (OpenFeed second = RedisBackend.at(server.url()).prefix("other:").openFeed();
        Tracking third = reader(/* standsIn= */ false)) {
      FeedReader.caughtUp(second);
      assertThatThrownBy(third::start).hasMessageContaining("raise maxmemory");

      assertThat(redis.info("clients")).contains("tracking_clients:2");
      assertThatCode(tracking::catchUp).doesNotThrowAnyException();
    }
  }

  @Test
  void aStandInLeavesRoomForARelayAndGivesWayWhenThatComes() throws Exception {
    redis.configSet("maxmemory", "110mb");
    tracking.start();
    try (Tracking standIn = reader(/* standsIn= */ true);
        Tracking secondStandIn = reader(/* standsIn= */ true);
        Tracking relay = reader(/* standsIn= */ false)) {
      standIn.start();
      assertThatThrownBy(secondStandIn::start).hasMessageContaining("stand_ins: never");
      relay.start();

      standIn.catchUp();
      lagNanos.addAndGet(-SECONDS.toNanos(1));
      assertThatThrownBy(standIn::catchUp).hasMessageContaining("under 128 MB to spare");
      assertThat(round(() -> {}).from()).isNotNull();
    }
  }

  @Test
  void readersThatCameTogetherAreGivenAWhileToLeave() throws Exception {
    redis.configSet("maxmemory", "80mb");
    tracking.start();
    try (Jedis one = trackingClient();
        Jedis other = trackingClient()) {
      redis.aclSetUser("default", "-pubsub"); // They now count as feeds.

      assertThat(round(() -> {}).from()).isNotNull();
      lagNanos.addAndGet(-SECONDS.toNanos(3));
      assertThatThrownBy(tracking::catchUp).hasMessageContaining("under 96 MB to spare");
    }
  }

  @Test
  void aReaderStopsAtOnceWhenRedisFills() throws Exception {
    redis.configSet("maxmemory", "80mb");
    tracking.start();
    redis.setrange("large", 20 << 20, "v");

    assertThatThrownBy(tracking::catchUp).hasMessageContaining("under 64 MB to spare");
  }

  @Test
  void aWriteWhileTheFeedsAreCountedIsInTheNextRoundToo() throws Exception {
    redis.configSet("maxmemory", "80mb");
    AtomicLong readingsLeft = new AtomicLong(-1);
    Clock writesOnceInfoHasAnswered =
        () -> {
          if (readingsLeft.decrementAndGet() == 0) {
            redis.set("a", "v");
          }
          return Clock.SYSTEM.nanos();
        };
    try (Jedis one = trackingClient();
        Jedis other = trackingClient();
        Tracking feed = reader(log, /* standsIn= */ false, writesOnceInfoHasAnswered)) {
      feed.start();
      readingsLeft.set(2);
      feed.catchUp();
      Position beforeTheWrite = log.head();
      feed.catchUp();

      assertThat(log.read(beforeTheWrite).keys()).contains(Key.of("a"));
    }
  }

  private Jedis trackingClient() {
    Jedis client = new Jedis(address, config);
    client.sendCommand(Command.CLIENT, "TRACKING", "ON");
    return client;
  }

  private Tracking reader(boolean standsIn) {
    return reader(ChangeLog.mirror(Clock.SYSTEM, 1 << 20), standsIn, lagging);
  }

  private Tracking reader(ChangeLog into, boolean standsIn, Clock clock) {
    Primary primary = RedisBackend.at(server.url()).primary();
    return new Tracking(
        primary, new byte[0], into, new Allowance(budget), new Headroom(standsIn), clock);
  }

  @Test
  void aNewPasswordCostsNoEntry() throws Exception {
    tracking.start();

    assertThat(round(() -> redis.aclSetUser("cache", ">new")).reason()).isEmpty();
  }

  @Test
  void anotherAppsTrackingClientsNeedNoRoom() {
    assertThatCode(this::startBesideTwoTrackingClients).doesNotThrowAnyException();
  }

  @Test
  void aUserThatMayNotCountTheFeedsIsToldWhichRightItLacks() {
    redis.aclSetUser("default", "-pubsub");

    assertThatThrownBy(this::startBesideTwoTrackingClients)
        .hasMessageContainingAll("under 96 MB to spare", "+pubsub|numsub");
  }

  private void startBesideTwoTrackingClients() throws Refusal, InterruptedException {
    redis.configSet("maxmemory", "80mb");
    try (Jedis one = trackingClient();
        Jedis other = trackingClient()) {
      tracking.start();
      tracking.catchUp();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"noeviction", "volatile-lru"})
  void aPausedFeedFailsNoWriteOfARedisThatIsNearlyFull(String policy) throws InterruptedException {
    writeMuchWhilePaused(policy);

    assertThat(redis.info("errorstats")).doesNotContain("OOM");
  }

  @Test
  @ExpectedToFail(
      value = "Redis counts its buffer for the feed toward maxmemory",
      withExceptions = AssertionError.class)
  void aPausedFeedMakesRedisEvictNothing() {
    assertThatCode(() -> writeMuchWhilePaused("allkeys-lru")).doesNotThrowAnyException();
    assertThat(redis.get("kept")).isEqualTo("v");
  }

  @Test
  @ExpectedToFail(
      value = "Redis counts its buffer for the feed toward maxmemory",
      withExceptions = AssertionError.class)
  void aPausedFeedFailsNoWriteOfARedisThatFillsUpMeanwhile() throws Exception {
    redis.configSet("maxmemory-policy", "noeviction");
    redis.configSet("maxmemory", "80mb");
    tracking.start();
    redis.configSet("maxmemory", "10mb");

    assertThatCode(this::writeMuch).doesNotThrowAnyException();
  }

  @Test
  void aRedisThatCanEvictMostOfItsKeysNeedsNoRoomToSpare() {
    redis.configSet("maxmemory-policy", "volatile-lru");
    redis.configSet("maxmemory", "10mb");
    redis.set("expiring", "v", SetParams.setParams().ex(3600));

    assertThatCode(tracking::start).doesNotThrowAnyException();
  }
}
