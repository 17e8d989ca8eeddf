package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.TestCache;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;

/** A name moves to a new primary while the old one still runs. */
class FailoverTest {
  @AutoClose private final ScratchRedis old = holding("old");
  @AutoClose private final ScratchRedis promoted = holding("new");
  @AutoClose private final Forwarder name = new Forwarder(old);
  private final RedisBackend backend = RedisBackend.at("redis://127.0.0.1:" + name.port());
  @AutoClose private final OpenSource source = backend.connections(1).openSource();

  FailoverTest() throws IOException {}

  private static ScratchRedis holding(String value) {
    ScratchRedis server = new ScratchRedis();
    try (Jedis redis = new Jedis("127.0.0.1", server.port())) {
      redis.set("a", value);
      redis.set("expiring", value, SetParams.setParams().ex(3600));
    }
    return server;
  }

  @Test
  void aSeparateFeedThatSeesNoFailoverRenewsNothingFromTheOldPrimary() {
    ChangeLog events = ChangeLog.origin().asSoleWriter();
    try (TestCache cache = new TestCache(source.pairedWith("events"), events)) {
      cache.awaitRenewal("a");
      name.moveTo(promoted);
      events.appendCommitted(Key.of("expiring"));
      eventually().until(() -> cache.hits("expiring"));
      letTheBoundPass();

      assertThat(List.of(cache.get("a"), cache.get("expiring"))).containsOnly("new");
      cache.awaitRenewal("a");
    }
  }

  @ParameterizedTest
  @CsvSource({"maxclients, 1, 500", "requirepass, other, ''"})
  void aSeparateFeedRenewsNothingWhileTheNewPrimaryRefusesLogins(
      String setting, String bad, String good) {
    ChangeLog events = ChangeLog.origin().asSoleWriter();
    try (TestCache cache = new TestCache(source.pairedWith("events"), events);
        Jedis admin = new Jedis("127.0.0.1", promoted.port())) {
      cache.awaitRenewal("a");
      admin.configSet(setting, bad);
      name.moveTo(promoted);
      letTheBoundPass();
      assertThat(cache.tryGet("a")).contains("cannot check for a failover");

      admin.configSet(setting, good);
      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void aSeparateFeedRenewsItsEntriesAgainIfLoginsFindTheSamePrimary() {
    ChangeLog events = ChangeLog.origin().asSoleWriter();
    try (TestCache cache = new TestCache(source.pairedWith("events"), events)) {
      cache.awaitRenewal("a");
      old.pause();
      letTheBoundPass();
      old.resume();
      cache.awaitCached(Map.of());

      assertThat(cache.hits("a")).isTrue();
    }
  }

  @Test
  void theNewPrimarysFeedRenewsNothingFromTheOldOne() {
    // The name has moved for the feed alone, as it may for a relay. It is given to the cache
    // without its own URL, which would not match the source's.
    try (OpenFeed feed = RedisBackend.at(promoted.url()).openFeed();
        TestCache cache = new TestCache(source, since -> feed.changesSince(since))) {
      cache.awaitCached(Map.of());
      assertThat(List.of(cache.get("a"), cache.get("expiring"))).containsOnly("old");
      name.moveTo(promoted);
      old.kill();
      letTheBoundPass();
      assertThat(List.of(cache.get("a"), cache.get("expiring"))).containsOnly("new");
      cache.awaitRenewal("a");
    }
  }

  @Test
  void fetchesFollowTheFeedToTheNewPrimary() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("old");
    name.moveTo(promoted);
    try (OpenFeed feed = backend.openFeed()) {
      Position position = requireNonNull(FeedReader.caughtUp(feed).position());
      eventually()
          .until(() -> Outcomes.of("a").after(position).from(source), List.of("new")::equals);
    }
  }

  @Test
  void withNoFeedFetchesFollowAProxyThatLeavesOldConnectionsOpen() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("old");
    name.moveTo(promoted);
    eventually().until(() -> Outcomes.of("a").from(source), List.of("new")::equals);
  }

  @Test
  void fetchesFollowAProxyThoughTheUserMayNotAskWhichRedisItHasReached() {
    try (OpenSource blind = withoutInfo().openSource()) {
      assertThat(Outcomes.of("a").from(blind)).containsExactly("old");
      name.moveTo(promoted);
      eventually().until(() -> Outcomes.of("a").from(blind), List.of("new")::equals);
    }
  }

  @Test
  void whatWasReadJustAfterTheMoveIsNotServedPastTheBound() throws InterruptedException {
    try (TestCache cache = new TestCache(source, since -> new CompletableFuture<>())) {
      cache.get("expiring");
      name.moveTo(promoted);
      Thread bound = new Thread(TestCache::letTheBoundPass);
      bound.start();
      Thread.sleep(700); // The next look comes at 900 ms.
      cache.get("a");
      bound.join();

      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void aFeedThatWasPausedVouchesForNothingSinceTheMove() throws Exception {
    Primary primary = backend.primary();
    ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 1 << 20);
    try (Tracking tracking =
        new Tracking(
            primary, new byte[0], log, new Allowance(), new Headroom(false), Clock.SYSTEM)) {
      tracking.start();
      eventually()
          .alias("a round vouches only up to its look, which may be an earlier round's")
          .until(
              () -> {
                tracking.catchUp();
                long began = Clock.SYSTEM.nanos();
                tracking.catchUp();
                return tracking.checkedNanos() < began;
              });
      name.moveTo(promoted);
      letTheBoundPass();

      assertThatThrownBy(tracking::catchUp).hasMessageContaining("another primary");
    }
  }

  private RedisBackend withoutInfo() {
    for (ScratchRedis server : List.of(old, promoted)) {
      try (Jedis redis = new Jedis("127.0.0.1", server.port())) {
        redis.aclSetUser("cache", "on", ">secret", "~*", "+mget", "+pttl", "+ping");
      }
    }
    return backend.user("cache").password("secret");
  }

  @Test
  void theFeedFollowsANameThatMovesToThePromotedRedis() {
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("a", "old"));
      name.moveTo(promoted);
      cache.awaitCached(Map.of("a", "new"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "an old primary cannot tell that it has been replaced",
      withExceptions = AssertionError.class)
  void anOldPrimaryIsNotReadWhileOurAddressStillLeadsToIt() {
    try (Jedis replica = new Jedis("127.0.0.1", promoted.port());
        Jedis primary = new Jedis("127.0.0.1", old.port())) {
      primary.configSet("repl-diskless-sync-delay", "0");
      replica.replicaof("127.0.0.1", old.port());
      eventually().ignoreExceptions().until(() -> replica.get("a"), "old"::equals);
      replica.replicaofNoOne();
      replica.set("a", "new");
    }
    letTheBoundPass();

    assertThat(Outcomes.of("a").from(source))
        .singleElement()
        .asString()
        .matches("new|failed: .*(primary|replaced).*");
  }

  @Test
  @ExpectedToFail(
      value = "without INFO, a full Redis cannot be told from a full successor",
      withExceptions = AssertionError.class)
  void aUserThatMayNotAskKeepsItsConnectionWhileRedisIsFull() {
    try (OpenSource blind = withoutInfo().openSource();
        Jedis admin = new Jedis("127.0.0.1", old.port())) {
      assertThat(Outcomes.of("a").from(blind)).containsExactly("old");
      admin.configSet("maxclients", "1");
      long endNanos = System.nanoTime() + 2_000_000_000L;
      while (System.nanoTime() < endNanos) {
        assertThat(Outcomes.of("a").from(blind)).containsExactly("old");
      }
    }
  }

  @Test
  void aUserThatMayNotAskReadsNoOldPrimaryWhileItsSuccessorIsFull() {
    try (OpenSource blind = withoutInfo().openSource();
        Jedis admin = new Jedis("127.0.0.1", promoted.port())) {
      assertThat(Outcomes.of("a").from(blind)).containsExactly("old");
      admin.configSet("maxclients", "1");
      name.moveTo(promoted);
      letTheBoundPass();

      assertThat(Outcomes.of("a").from(blind).get(0)).startsWith("failed: ");
    }
  }

  @ParameterizedTest
  @CsvSource({"maxclients, 1, 500", "requirepass, other, ''"})
  void aNewPrimaryThatRefusesLoginsDoesNotHideTheMove(String setting, String bad, String good) {
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed);
        Jedis admin = new Jedis("127.0.0.1", promoted.port())) {
      cache.awaitCached(Map.of("a", "old"));
      admin.configSet(setting, bad);
      name.moveTo(promoted);
      letTheBoundPass();
      assertThat(cache.tryGet("a")).contains("cannot check for a failover");

      admin.configSet(setting, good);
      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void otherClientsThatTheOldPrimaryRefusesDoNotHideTheMove() throws Exception {
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed);
        Jedis first = new Jedis("127.0.0.1", old.port());
        Jedis second = new Jedis("127.0.0.1", promoted.port())) {
      cache.awaitCached(Map.of("a", "old"));
      first.configSet("maxclients", "1");
      second.configSet("maxclients", "1");
      name.moveTo(promoted);
      for (int login = 0; login < 150; login++) {
        new Socket(InetAddress.getLoopbackAddress(), old.port()).close();
        Thread.sleep(20);
      }

      assertThat(cache.tryGet("a")).startsWith("failed: ");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 1_000_000})
  void anOldPrimaryThatRefusesOthersWithoutPauseIsNotRead(long gapNanos) throws Exception {
    try (Jedis first = new Jedis("127.0.0.1", old.port());
        Jedis second = new Jedis("127.0.0.1", promoted.port())) {
      assertThat(Outcomes.of("a").from(source)).containsExactly("old");
      first.configSet("maxclients", "1");
      second.configSet("maxclients", "1");
      name.moveTo(promoted);
      Outcomes read = Outcomes.of("a").fresh();
      source.fetch(read);
      while (!read.ended()) {
        new Socket(InetAddress.getLoopbackAddress(), old.port()).close();
        LockSupport.parkNanos(gapNanos);
      }

      assertThat(read.await().get(0)).contains("cannot check for a failover");
    }
  }

  @Test
  void theVeryNextFreshReadGoesToTheNewPrimary() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("old");
    name.moveTo(promoted);

    assertThat(Outcomes.of("a").fresh().from(source)).containsExactly("new");
  }

  @Test
  void theNextFreshReadOfAUserWithoutInfoGoesToTheNewPrimary() {
    try (OpenSource blind = withoutInfo().openSource()) {
      assertThat(Outcomes.of("a").from(blind)).containsExactly("old");
      name.moveTo(promoted);

      assertThat(Outcomes.of("a").fresh().from(blind)).containsExactly("new");
      assertThat(
              IntStream.range(0, 200)
                  .parallel()
                  .mapToObj(read -> Outcomes.of("a").fresh().from(blind)))
          .containsOnly(List.of("new"));
    }
  }

  @Test
  void aNewPrimaryThatLeavesLoginsUnansweredDoesNotHideTheMove() {
    try (OpenFeed feed = backend.openFeed();
        TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of("a", "old"));
      promoted.pause();
      name.moveTo(promoted);
      letTheBoundPass();

      assertThat(cache.tryGet("a")).startsWith("failed: ");
    }
  }

  @ParameterizedTest
  @CsvSource({"maxclients, 1", "requirepass, other"})
  void aPrimaryThatItselfRefusesLoginsIsStillReadAndFollowed(String setting, String bad) {
    try (OpenFeed feed = backend.openFeed();
        Jedis admin = new Jedis("127.0.0.1", old.port())) {
      assertThat(Outcomes.of("a").from(source)).containsExactly("old");
      FeedReader reader = FeedReader.caughtUp(feed);
      admin.configSet(setting, bad);
      letTheBoundPass();
      admin.set("a", "later");

      assertThat(Outcomes.of("a").from(source)).containsExactly("later");
      assertThat(reader.catchUp()).containsExactly("a");
    }
  }

  @Test
  void loginsThatSuddenlyTake900MillisFailNoFetch() {
    assertThat(Outcomes.of("a").from(source)).containsExactly("old");
    name.delayNewConnections(Duration.ofMillis(900));

    for (long endNanos = System.nanoTime() + 4_000_000_000L; System.nanoTime() < endNanos; ) {
      assertThat(Outcomes.of("a").from(source)).containsExactly("old");
    }
  }

  @Test
  void anAppsOwnFeedRenewsWhateverItsEpochAndNeedsNoInfo() {
    try (OpenSource limited = withoutInfo().openSource()) {
      for (long epoch : new SplittableRandom(1).longs(100).toArray()) {
        assertThat(Outcomes.of("a").after(new Position(epoch, 7)).from(limited))
            .containsExactly("old");
      }
    }
  }
}
