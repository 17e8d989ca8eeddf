package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Source;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.SourceContract;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import redis.clients.jedis.args.ClusterFailoverOption;
import redis.clients.jedis.util.JedisClusterCRC16;

class RedisClusterTest implements SourceContract, FeedContract {
  private static final int SPARE = 3;

  @AutoClose private final ScratchCluster cluster = new ScratchCluster(4);
  @AutoClose private final OpenSource source = backend().openSource();
  @AutoClose private final OpenFeed feed = backend().openFeed();

  private RedisBackend backend() {
    return RedisBackend.at(cluster.nodes.get(0).url()).cluster();
  }

  @Override
  public Source openSource() {
    return backend().openSource();
  }

  @Override
  public Source openOtherSource() {
    return backend().prefix("other:").openSource();
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    cluster.set(key, value);
  }

  @Override
  public void delete(String key) {
    cluster.at(cluster.ownerOf(key)).del(key);
  }

  @Override
  public void stop() {
    cluster.nodes.forEach(ScratchRedis::kill);
  }

  private TestCache cacheWithOld(String... keys) {
    TestCache cache = new TestCache(source, feed);
    Stream.of(keys).forEach(key -> write(key, "old"));
    Stream.of(keys).forEach(cache::awaitRenewal);
    return cache;
  }

  private void replicateTheFirstNode() {
    cluster.at(SPARE).clusterReplicate(cluster.at(0).clusterMyId());
    eventually()
        .until(() -> cluster.at(SPARE).info("replication").contains("master_link_status:up"));
    eventually()
        .until(
            () -> Stream.of(1, 2).allMatch(it -> cluster.at(it).clusterNodes().contains("slave")));
  }

  @Test
  void thePrefixCountsTowardsTheSlot() {
    List<String> keys = IntStream.range(0, 20).mapToObj(String::valueOf).toList();
    keys.forEach(key -> write("other:" + key, key));

    try (OpenSource other = backend().prefix("other:").openSource()) {
      assertThat(Outcomes.of(keys.toArray(String[]::new)).from(other)).isEqualTo(keys);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, SPARE})
  void aWriteToAKeyThatHasMovedShowsBeforeAndAfterItsSlotFollows(int to) {
    String key = cluster.keyAt(0);
    try (TestCache cache = cacheWithOld(key)) {
      cluster.startMoving(key, to);
      letTheBoundPass();
      assertThat(cache.get(key)).isEqualTo("old");
      cluster.at(to).asking();
      cluster.at(to).set(key, "half moved");
      letTheBoundPass();
      assertThat(cache.get(key)).isEqualTo("half moved");

      cluster.giveSlot(key, to);
      write(key, "moved");
      letTheBoundPass();
      assertThat(cache.get(key)).isEqualTo("moved");
    }
  }

  @Test
  @ExpectedToFail(
      value = "no change can name a slot, so every move resets the feed",
      withExceptions = AssertionError.class)
  void movingASlotBetweenShardsKeepsOtherEntries() {
    String stays = cluster.keyAt(1);
    try (TestCache cache = cacheWithOld(stays)) {
      cluster.startMoving(cluster.keyAt(0), 1);
      cluster.giveSlot(cluster.keyAt(0), 1);
      letTheBoundPass();

      assertThat(cache.hits(stays)).isTrue();
    }
  }

  @Test
  void aNewUserCostsNoEntryAndALostRightEndsThem() {
    String key = cluster.keyAt(0);
    try (TestCache cache = cacheWithOld(key)) {
      IntStream.range(0, cluster.nodes.size())
          .forEach(node -> cluster.at(node).aclSetUser("app", ">new"));
      letTheBoundPass();
      assertThat(cache.hits(key)).isTrue();

      cluster.at(0).aclSetUser("default", "resetkeys");
      letTheBoundPass();
      assertThat(cache.tryGet(key)).contains("NOPERM");
    }
  }

  @Test
  void aKeyThatIsLeftBehindByItsSlotIsGone() {
    String key = cluster.keyAt(0);
    try (TestCache cache = cacheWithOld(key)) {
      cluster
          .at(1)
          .clusterSetSlotImporting(JedisClusterCRC16.getSlot(key), cluster.at(0).clusterMyId());
      cluster.giveSlot(key, 1);
      letTheBoundPass();

      assertThat(cache.get(key)).isNotEqualTo("old");
    }
  }

  @Test
  void aMovedKeyGoesWhenItsMoveIsAbortedAndComesBackWhenThatIsResumed() {
    String key = cluster.keyAt(0);
    try (TestCache cache = cacheWithOld(key)) {
      cluster.startMoving(key, 1);
      letTheBoundPass();
      assertThat(cache.get(key)).isEqualTo("old");

      cluster.at(0).clusterSetSlotStable(JedisClusterCRC16.getSlot(key));
      letTheBoundPass();
      assertThat(cache.get(key)).isNotEqualTo("old");

      cluster.startMoving(key, 1);
      letTheBoundPass();
      assertThat(cache.get(key)).isEqualTo("old");
    }
  }

  @Test
  void theReplicaOfTheConfiguredNodeTakesOverWhenThatDies() {
    String key = cluster.keyAt(0);
    replicateTheFirstNode();
    try (TestCache cache = cacheWithOld(key)) {
      cluster.nodes.get(0).kill();
      assertThat(Outcomes.of(key, cluster.keyAt(1)).from(source))
          .satisfiesExactly(
              dead -> assertThat(dead).startsWith("failed"),
              alive -> assertThat(alive).isEqualTo(Outcomes.NOT_FOUND));

      eventually().ignoreExceptions().until(() -> cluster.at(SPARE).set(key, "new") != null);
      letTheBoundPass();

      assertThat(cache.get(key)).isEqualTo("new");
      cache.awaitRenewal(key);
    }
  }

  @Test
  void aPrimaryThatDoesNotKnowThatItWasReplacedIsNotRead() {
    String key = cluster.keyAt(0);
    replicateTheFirstNode();
    try (TestCache cache = cacheWithOld(key)) {
      replaceTheFirstNodeUnawares(key);
      letTheBoundPass();

      assertThat(cache.get(key)).isEqualTo("new");
      assertThat(cluster.at(0).get(key)).isEqualTo("old");
    }
  }

  /** Leaves the key with the value {@code new} at the successor. */
  private void replaceTheFirstNodeUnawares(String key) {
    Stream.of(1, 2, SPARE).forEach(it -> cluster.at(0).clusterForget(cluster.at(it).clusterMyId()));
    cluster.at(SPARE).clusterFailover(ClusterFailoverOption.TAKEOVER);
    eventually().ignoreExceptions().until(() -> cluster.at(SPARE).set(key, "new") != null);
    cluster.at(0).configSet("cluster-require-full-coverage", "no");
  }

  /** Its feed names no key, as when a failover or a restart undoes writes. */
  private TestCache cacheWithASeparateFeed(String key) {
    var cache = new TestCache(source.pairedWith("events"), ChangeLog.origin().asSoleWriter());
    write(key, "old");
    cache.awaitRenewal(key);
    return cache;
  }

  @Test
  void aSeparateFeedRenewsNothingFromAShardThatFailedOver() {
    String key = cluster.keyAt(0);
    replicateTheFirstNode();
    try (TestCache cache = cacheWithASeparateFeed(key)) {
      replaceTheFirstNodeUnawares(key);
      letTheBoundPass();

      assertThat(cache.get(key)).isEqualTo("new");
      cache.awaitRenewal(key);
    }
  }

  @Test
  void aSeparateFeedRenewsNothingFromAShardThatRestartedEmpty() {
    String key = cluster.keyAt(1);
    try (TestCache cache = cacheWithASeparateFeed(key)) {
      cluster.nodes.get(1).restart();
      letTheBoundPass();

      assertThat(cache.get(key)).isEqualTo(Outcomes.NOT_FOUND);
    }
  }

  @Test
  void aSeparateFeedKeepsItsEntriesWhenASlotMoves() {
    String key = cluster.keyAt(0);
    try (TestCache cache = cacheWithASeparateFeed(key)) {
      cluster.startMoving(key, 1);
      cluster.giveSlot(key, 1);
      letTheBoundPass();

      assertThat(cache.hits(key)).isTrue();
    }
  }

  @Test
  void theWrongModeIsRefusedWithTheFix() {
    try (ScratchRedis alone = new ScratchRedis();
        OpenSource plain = RedisBackend.at(cluster.nodes.get(0).url()).openSource();
        OpenSource clustered = RedisBackend.at(alone.url()).cluster().openSource()) {
      assertThat(Outcomes.of("1").from(plain).get(0)).contains("cluster: true");
      assertThat(Outcomes.of("1").from(clustered).get(0)).contains("cluster support disabled");
    }
  }

  @Test
  void aFeedOfAnotherClusterRenewsNothing() {
    String key = cluster.keyAt(0);
    write(key, "v");
    try (ScratchCluster green = new ScratchCluster(3);
        OpenFeed other = RedisBackend.at(green.nodes.get(0).url()).cluster().openFeed()) {
      assertThat(Outcomes.of(key).after(FeedReader.caughtUp(other).position()).from(source))
          .containsExactly("expiring: v");
      assertThat(Outcomes.of(key).after(FeedReader.caughtUp(feed).position()).from(source))
          .containsExactly("v");
    }
  }

  @Test
  void anAddressThatNowLeadsToAnotherClusterIsFollowedThoughLoginsThereAreSlow()
      throws IOException {
    String key = cluster.keyAt(0);
    write(key, "blue");
    try (ScratchCluster green = new ScratchCluster(3);
        Forwarder name = new Forwarder(cluster.nodes.get(0).port());
        OpenSource moving =
            RedisBackend.at("redis://127.0.0.1:" + name.port()).cluster().openSource()) {
      green.set(key, "green");
      assertThat(Outcomes.of(key).from(moving)).containsExactly("blue");

      name.delayNewConnections(Duration.ofMillis(600));
      name.moveTo(green.nodes.get(0).port());

      eventually().until(() -> Outcomes.of(key).from(moving).contains("green"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1500, 60_000})
  void theOldClusterIsNotReadPastTheBoundThoughLoginsAtTheNewOneAreSlow(int loginMillis)
      throws IOException {
    String key = cluster.keyAt(0);
    write(key, "blue");
    try (ScratchCluster green = new ScratchCluster(3);
        Forwarder name = new Forwarder(cluster.nodes.get(0).port());
        OpenSource moving =
            RedisBackend.at("redis://127.0.0.1:" + name.port()).cluster().openSource();
        TestCache cache = new TestCache(moving, since -> new CompletableFuture<>())) {
      green.set(key, "green");
      assertThat(cache.get(key)).isEqualTo("blue");

      name.delayNewConnections(Duration.ofMillis(loginMillis));
      name.moveTo(green.nodes.get(0).port());
      eventually().during(Duration.ofSeconds(2)).until(() -> !cache.tryGet(key).isEmpty());

      assertThat(cache.tryGet(key)).isNotEqualTo("blue");
      name.delayNewConnections(Duration.ZERO);
      assertThat(cache.get(key)).isEqualTo("green");
    }
  }

  @ParameterizedTest
  @CsvSource({"requirepass, other, false", "requirepass, other, true", "maxclients, 1, false"})
  void aNewClusterThatRefusesLoginsDoesNotHideTheMove(
      String setting, String value, boolean anOldNodeIsDown) throws IOException {
    String key = cluster.keyAt(0);
    write(key, "blue");
    try (ScratchCluster green = new ScratchCluster(3);
        Forwarder name = new Forwarder(cluster.nodes.get(0).port());
        OpenSource moving = sourceBehind(name)) {
      eventually().until(() -> Outcomes.of(key).from(moving).contains("blue"));
      if (anOldNodeIsDown) {
        cluster.nodes.get(SPARE).kill();
      }
      green.at(0).configSet(setting, value);
      name.moveTo(green.nodes.get(0).port());
      letTheBoundPass();

      assertThat(Stream.generate(() -> Outcomes.of(key).from(moving).get(0)).limit(20))
          .allMatch(outcome -> outcome.contains("cannot check for a failover"));
      name.moveTo(cluster.nodes.get(0).port());
      eventually().until(() -> Outcomes.of(key).from(moving).contains("blue"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"requirepass", "maxclients", "killed"})
  void aNodeOfOursThatFailsLoginsBehindAProxyFailsNoLookup(String fault) throws IOException {
    String key = cluster.keyAt(1);
    write(key, "blue");
    try (Forwarder proxy = new Forwarder(cluster.nodes.get(SPARE).port());
        OpenSource behind = sourceBehind(proxy)) {
      eventually().until(() -> Outcomes.of(key).from(behind).contains("blue"));
      if (fault.equals("killed")) {
        cluster.nodes.get(SPARE).kill();
      } else {
        cluster.at(SPARE).configSet(fault, "1");
      }
      letTheBoundPass();

      assertThat(Stream.generate(() -> Outcomes.of(key).from(behind).get(0)).limit(20))
          .containsOnly("blue");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a proxy that hangs may lead to our frozen node, and its silence names no cluster",
      withExceptions = AssertionError.class)
  void aNewClusterThatIsSilentWhileAnOldNodeIsSilentDoesNotHideTheMove() throws IOException {
    String key = cluster.keyAt(0);
    write(key, "blue");
    try (ScratchCluster green = new ScratchCluster(3);
        Forwarder name = new Forwarder(cluster.nodes.get(0).port());
        OpenSource moving = sourceBehind(name)) {
      eventually().until(() -> Outcomes.of(key).from(moving).contains("blue"));
      cluster.nodes.get(SPARE).kill();
      name.delayNewConnections(Duration.ofMinutes(1));
      name.moveTo(green.nodes.get(0).port());
      letTheBoundPass();

      assertThat(Outcomes.of(key).from(moving)).doesNotContain("blue");
    }
  }

  private static OpenSource sourceBehind(Forwarder proxy) {
    return RedisBackend.at("redis://127.0.0.1:" + proxy.port()).cluster().openSource();
  }

  @Test
  void aFrozenNodeAtTheConfiguredAddressFailsNothingOnceItIsForgotten() {
    String key = cluster.keyAt(1);
    String id = cluster.at(SPARE).clusterMyId();
    try (OpenSource late = RedisBackend.at(cluster.nodes.get(SPARE).url()).cluster().openSource()) {
      Outcomes.of(key).from(late);
      cluster.nodes.get(SPARE).pause();
      Stream.of(0, 1, 2).forEach(it -> cluster.at(it).clusterForget(id));
      for (long endNanos = System.nanoTime() + 3_000_000_000L; System.nanoTime() < endNanos; ) {
        assertThat(Outcomes.of(key).from(late)).containsExactly(Outcomes.NOT_FOUND);
      }
    } finally {
      cluster.nodes.get(SPARE).resume();
    }
  }

  @Test
  void aFrozenNodeAtTheConfiguredAddressFailsNoOtherPrimarysKeys() {
    Stream.of(0, 1, 2, SPARE)
        .forEach(it -> cluster.at(it).configSet("cluster-node-timeout", "60000"));
    String key = cluster.keyAt(1);
    Outcomes.of(key).from(source);
    cluster.nodes.get(0).pause();
    try {
      for (long endNanos = System.nanoTime() + 3_000_000_000L; System.nanoTime() < endNanos; ) {
        assertThat(Outcomes.of(key).from(source)).containsExactly(Outcomes.NOT_FOUND);
      }
    } finally {
      cluster.nodes.get(0).resume();
    }
  }

  @Test
  void freshReadsCauseAtMost200SurveysASecond() {
    String key = cluster.keyAt(1);
    long shortestNanos = Long.MAX_VALUE;
    for (int round = 0; round < 100; round++) {
      long beganNanos = System.nanoTime();
      Stream.of(key, key, key).forEach(each -> Outcomes.of(each).fresh().from(source));
      shortestNanos = Math.min(shortestNanos, System.nanoTime() - beganNanos);
    }

    assertThat(Duration.ofNanos(shortestNanos)).isGreaterThan(Duration.ofMillis(9));
  }

  @Test
  void aNodeWhoseAnnouncedNameIsUnknownIsDialledByItsAddress() {
    cluster.at(1).configSet("cluster-announce-hostname", "node.invalid");
    eventually()
        .until(
            () ->
                Stream.of(0, 1, 2, SPARE)
                    .allMatch(it -> cluster.at(it).clusterNodes().contains("node.invalid")));
    NameWatch.Resolver dns =
        host -> {
          if (host.endsWith(".invalid")) {
            throw new UnknownHostException(host);
          }
          return InetAddress.getAllByName(host);
        };
    try (OpenSource late = backend().resolver(dns).openSource()) {
      assertThat(Outcomes.of(cluster.keyAt(1)).from(late)).containsExactly(Outcomes.NOT_FOUND);
    }
  }

  @Test
  void aFrozenPrimarysKeysSoonFailAtOnceAndHoldNoPlace() {
    String key = cluster.keyAt(2);
    String[] many =
        IntStream.range(0, 64).mapToObj(i -> "{" + key + "}" + i).toArray(String[]::new);
    Outcomes.of(key).from(source);
    cluster.nodes.get(2).pause();
    try {
      eventually()
          .until(
              () -> {
                Outcomes batch = Outcomes.of(many).allowing(Duration.ofSeconds(1));
                source.fetch(batch);
                return batch.ended() && batch.await().get(0).endsWith("primary does not answer");
              });
    } finally {
      cluster.nodes.get(2).resume();
    }
    eventually().until(() -> Outcomes.of(key).from(source).get(0), Outcomes.NOT_FOUND::equals);
  }
}
