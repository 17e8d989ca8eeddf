package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.TestCache;
import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.args.ClientType;
import redis.clients.jedis.params.ClientKillParams;
import redis.clients.jedis.params.SetParams;

class RedisBackendTest {
  @AutoClose
  private final ScratchRedis server = new ScratchRedis("--enable-debug-command", "local");

  private final HostAndPort address = new HostAndPort("127.0.0.1", server.port());
  private final JedisClientConfig config =
      DefaultJedisClientConfig.builder().resp3().timeoutMillis(60_000).build();
  @AutoClose private final Jedis redis = new Jedis(address, config);
  private final RedisBackend backend = RedisBackend.at(server.url()).prefix("s:");
  @AutoClose private final OpenSource source = backend.openSource();

  @Test
  void keysAreBytesAndOneLargeValueFailsAlone() {
    byte[] odd = {(byte) 0xff, 0, '\r', '\n'};
    redis.set(new byte[] {'s', ':', (byte) 0xff, 0, '\r', '\n'}, "odd".getBytes(UTF_8));
    redis.setrange("s:large", Value.MAX_BYTES, "x");
    redis.set("s:empty", "");
    List<Key> keys = List.of(Key.wrap(odd), Key.of("large"), Key.of("empty"), Key.of("absent"));
    assertThat(new Outcomes(keys).from(source))
        .containsExactly("odd", "failed: the value is over 16 MB", "", NOT_FOUND);
  }

  @Test
  void aValueWithNoRoomFailsAloneAndTheRoomIsGivenBack() {
    redis.set("s:large", "x".repeat(900_000));
    redis.set("s:fits", "y".repeat(400_000));
    MemoryBudget budget = new MemoryBudget(1 << 20, 0);
    try (OpenSource limited = backend.openSource(new Allowance(budget))) {
      assertThat(Outcomes.of("fits", "large", "fits", "absent").from(limited))
          .containsExactly(
              "y".repeat(400_000), "failed: " + Allowance.NO_ROOM, "y".repeat(400_000), NOT_FOUND);
      assertThat(budget.freeBytes()).isEqualTo(1 << 20);
    }
  }

  @Test
  void aForbiddenKeyFailsAloneAndAWrongPasswordIsNotRepeated() {
    String rules =
        "on >hunter2 ~s:a* &tailblame:feed +mget +pttl +ping +select +info +subscribe +client|tracking";
    redis.aclSetUser("cache", rules.split(" ", -1));
    try (OpenSource limited = backend.user("cache").password("hunter2").openSource();
        OpenFeed feed = backend.openFeed();
        OpenSource wrong = backend.password("hunter3").openSource()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      redis.set("s:a", "1");
      String mark =
          Versions.hidesKeysFromFeeds(redis) ? UserMark.of("cache").key().toString() : null;
      assertThat(reader.catchUp()).filteredOn(key -> !key.equals(mark)).containsExactly("a");
      List<String> outcomes = Outcomes.of("b", "a").after(new Position(1, 1)).from(limited);
      assertThat(outcomes.get(0)).startsWith("failed: ").contains("NOPERM");
      assertThat(outcomes.get(1)).isEqualTo("1");
      assertThat(Outcomes.of("a").from(wrong).get(0))
          .contains("WRONGPASS")
          .doesNotContain("hunter");
    }
  }

  @Test
  void aSilentServerLosesTheFetchAndADeadOneFailsIt() {
    Outcomes.of("a").from(source);
    redis.clientPause(1500);
    String silent = Outcomes.of("a").lasting(Duration.ofMillis(300)).from(source).get(0);
    // If the connection had gone idle, the pause is spent on testing it and nothing is sent.
    assertThat(silent).matches("lost: .*Timeout.*|failed: .*(lifetime|waited).*");
    server.kill();
    eventually()
        .until(() -> Outcomes.of("a").from(source).get(0).matches("failed: .*Failed to connect.*"));
  }

  @Test
  void aReplicaIsRefusedEvenOnAnOpenConnection() {
    try (OpenFeed feed = backend.openFeed();
        ScratchRedis primary = new ScratchRedis()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      assertThat(Outcomes.of("a").from(source)).containsExactly(NOT_FOUND);
      redis.replicaof("127.0.0.1", primary.port());
      assertThat(Outcomes.of("a").from(source).get(0))
          .startsWith("failed: this Redis is a replica");
      FeedReader.awaitRefusal(feed, "is a replica");
      redis.replicaofNoOne();
      assertThat(reader.catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void theFeedNamesWritesUnderThePrefix() {
    redis.mset("s:gone", "1", "s:old", "1");
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      redis.mset("s:a", "1", "other", "1");
      redis.del("s:gone");
      redis.rename("s:old", "s:new");
      redis.eval("redis.call('set', KEYS[1], 1)", 1, "s:script");
      assertThat(reader.catchUp()).containsExactly("a", "gone", "new", "old", "script");
    }
  }

  @Test
  void feedsShareAHistoryOnlyIfTheyFollowOneProcess() {
    try (ScratchRedis otherServer = new ScratchRedis()) {
      assertThat(epochOfANewFeed(backend)).isEqualTo(epochOfANewFeed(backend));
      redis.configResetStat(); // After this, each feed has an epoch of its own.
      long epoch = epochOfANewFeed(backend);
      long sibling = epochOfANewFeed(backend);
      long stranger = epochOfANewFeed(RedisBackend.at(otherServer.url()).prefix("s:"));
      assertThat(sibling).isNotEqualTo(epoch);
      assertThat(source.withDatasetPart("v2").sameHistory(epoch, sibling)).isTrue();
      assertThat(source.sameHistory(epoch, stranger)).isFalse();
    }
  }

  @Test
  void aReaderMovesBetweenFeedsOfOneProcessAndMissesNothing() throws Exception {
    List<ChangeLog> logs =
        Stream.generate(() -> ChangeLog.mirror(Clock.SYSTEM, 16 << 20)).limit(2).toList();
    AtomicInteger acknowledged = new AtomicInteger();
    AtomicBoolean writing = new AtomicBoolean(true);
    try (Tracking one = tracking(logs.get(0));
        Tracking other = tracking(logs.get(1))) {
      one.start();
      other.start();
      Position at = logs.get(1).head();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                while (writing.get() && acknowledged.get() < 50_000) {
                  redis.set(String.valueOf(acknowledged.get()), "v");
                  acknowledged.incrementAndGet();
                }
              });
      BitSet named = new BitSet();
      SplittableRandom random = new SplittableRandom(1);
      for (int step = 0; step < 2000; step++) {
        int feed = random.nextInt(2);
        int before = acknowledged.get();
        List.of(one, other).get(feed).catchUp();
        Changes changes;
        do {
          changes = logs.get(feed).read(at);
          assertThat(changes.from()).isEqualTo(at);
          changes.keys().forEach(key -> named.set(Integer.parseInt(key.toString())));
          at = changes.to();
        } while (changes.more());
        assertThat(named.nextClearBit(0))
            .as("the first write missed")
            .isGreaterThanOrEqualTo(before);
      }
      writing.set(false);
      writer.join();
      assertThat(named.isEmpty()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FLUSHALL", "SWAPDB 0 1", "CONFIG RESETSTAT"})
  void aFeedThatStartsLaterCannotCarryAReaderPastWhatItDidNotSee(String command) {
    Position before;
    try (OpenFeed first = backend.openFeed()) {
      before = FeedReader.caughtUp(first).position();
    }
    run(command);
    try (OpenFeed second = backend.openFeed()) {
      assertThat(new FeedReader(second, before).catchUp()).contains(EVERYTHING);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"new", "short"})
  void aBitfieldThatOverflowsStillMakesOrLengthensItsKey(String key) {
    redis.set("s:short", "v");
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("new", NOT_FOUND, "short", "v"));
      run("BITFIELD s:" + key + " OVERFLOW FAIL INCRBY u2 16 9");
      letTheBoundPass();
      assertThat(cache.get(key)).isEqualTo(redis.get("s:" + key)).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ACL SETUSER cache resetkeys", "ACL DELUSER cache"})
  void aKeyThatItsUserMayNoLongerReadIsNotServed(String command) {
    redis.set("s:a", "v");
    run("ACL SETUSER cache on >hunter2 ~s:* &* +@all");
    try (OpenFeed feed = backend.openFeed(); // As another user, so that it goes on.
        OpenSource limited = backend.user("cache").password("hunter2").openSource();
        TestCache cache = new TestCache(limited, feed)) {
      cache.awaitCached(Map.of("a", "v"));
      run(command);
      letTheBoundPass();
      assertThat(cache.tryGet("a")).containsAnyOf("NOPERM", "WRONGPASS");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"+@all", "+@all -@admin"})
  void aKeyThatItsUserLosesByItsLastLetterIsNotServed(String commands) {
    redis.set("s:x", "v");
    run("ACL SETUSER cache on >hunter2 ~* &* " + commands);
    try (OpenFeed feed = backend.user("cache").password("hunter2").openFeed();
        OpenSource limited = backend.openSource();
        TestCache cache = new TestCache(limited, feed)) {
      cache.awaitCached(Map.of("x", "v"));
      run("ACL SETUSER cache resetkeys ~*[^x]");
      letTheBoundPass();
      assertThat(cache.tryGet("x")).contains("NOPERM");
    }
  }

  /** Redis 8.10 names to a user only the keys that it may read. */
  @ParameterizedTest
  @ValueSource(strings = {"resetkeys", "~s: ~*[^:]? ~*[^a]"})
  void aFeedWhoseUserMayNotReadAKeyLeavesNoValueStale(String keys) {
    redis.set("s:a", "old");
    run("ACL SETUSER relay on >hunter2 &* +@all " + keys);
    try (OpenFeed feed = backend.user("relay").password("hunter2").openFeed();
        TestCache cache = new TestCache(source, feed)) {
      FeedReader.caughtUp(feed);
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("old");
      redis.set("s:a", "new");
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  private void run(String command) {
    String[] words = command.split(" ", -1);
    redis.sendCommand(() -> words[0].getBytes(UTF_8), Arrays.copyOfRange(words, 1, words.length));
  }

  private Tracking tracking(ChangeLog log) {
    return new Tracking(
        backend.primary(), new byte[0], log, new Allowance(), new Headroom(false), Clock.SYSTEM);
  }

  @Test
  void theEpochsOfAnAppsOwnFeedShareNoHistory() {
    long startMillis = 1_800_000_000_000L;
    assertThat(source.sameHistory(startMillis, startMillis + 1000)).isFalse();
    assertThat(source.sameHistory(1, 2)).isFalse();
    assertThat(source.sameHistory(-1, -2)).isFalse();
  }

  private static long epochOfANewFeed(RedisBackend backend) {
    try (OpenFeed feed = backend.openFeed()) {
      return FeedReader.caughtUp(feed).position().epoch();
    }
  }

  @Test
  void aReplyThatOvertakesAnInvalidationDoesNotEndTheRound() throws Exception {
    ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 1 << 20);
    try (Tracking tracking = tracking(log)) {
      tracking.start();
      tracking.catchUp();
      Position before = log.head();
      try (Socket writer = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
        writer.getOutputStream().write("PING\r\n".getBytes(UTF_8));
        assertThat(writer.getInputStream().read()).isEqualTo('+');
        // The pause puts the write and the round's first request in one turn of the event loop.
        server.pause();
        writer.getOutputStream().write("SET a v\r\n".getBytes(UTF_8));
        new Thread(server::resume).start();
        tracking.catchUp();
      }
      assertThat(log.read(before).keys()).containsExactly(Key.of("a"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FLUSHALL", "FLUSHDB", "SWAPDB", "SWAPDB RESETSTAT"})
  void aChangeThatNamesNoKeyIsSeen(String commands) {
    redis.set("s:a", "old");
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("a", "old"));
      switch (commands) {
        case "FLUSHALL" -> redis.flushAll();
        case "FLUSHDB" -> redis.flushDB();
        case "SWAPDB" -> redis.swapDB(0, 1);
        default -> {
          redis.swapDB(0, 1);
          redis.configResetStat();
        }
      }
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo(NOT_FOUND);
    }
  }

  @Test
  void anExpiryThatRedisNeverAnnouncesIsSeen() {
    redis.sendCommand(() -> "DEBUG".getBytes(UTF_8), "SET-ACTIVE-EXPIRE", "0");
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      redis.set("s:lasting", "v", SetParams.setParams().ex(3600));
      redis.set("s:brief", "v", SetParams.setParams().px(2000));
      cache.awaitCached(Map.of("lasting", "v"));
      cache.get("brief");
      cache.awaitRenewal("lasting"); // Takes 2 s or more, so the other key has expired.
      letTheBoundPass();
      assertThat(cache.get("brief")).isEqualTo(NOT_FOUND);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NORMAL", "PUBSUB"})
  void aWriteIsSeenAfterTheDataOrFeedConnectionIsRecycled(String type) {
    redis.set("s:a", "old");
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("a", "old", "b", NOT_FOUND));
      assertThat(redis.clientKill(new ClientKillParams().type(ClientType.valueOf(type))))
          .isPositive();
      redis.mset("s:a", "new", "s:b", "new");
      letTheBoundPass();
      assertThat(List.of(cache.get("a"), cache.get("b"))).containsOnly("new");
      cache.awaitRenewal("a");
    }
  }

  @Test
  void aReaderThatStallsIsCutOffBeforeItFillsRedis() throws Exception {
    redis.configSet("client-output-buffer-limit", "pubsub 1mb 0 0");
    ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 1 << 20);
    try (Tracking stalled = tracking(log)) {
      stalled.start();
      assertThat(redis.info("clients")).contains("tracking_clients:1");
      String[] pairs =
          IntStream.range(0, 1000).mapToObj(i -> i + "k".repeat(1000)).toArray(String[]::new);
      eventually()
          .until(
              () -> redis.mset(pairs) + redis.info("clients"),
              info -> info.contains("tracking_clients:0"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost:6379", "redis://:hunter2@localhost", "redis://localhost/one"})
  void aWrongUrlIsRefusedAndNotRepeated(String url) {
    assertThatThrownBy(() -> RedisBackend.at(url))
        .hasMessageContaining("redis://host:port/database")
        .hasMessageNotContaining("hunter2");
  }
}
