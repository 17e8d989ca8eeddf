package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.FeedReader.EVERYTHING;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.TestCache;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A service that keeps its log in memory is replaced behind a TCP balancer. New connections go to
 * the new process, and the old process goes on answering those that are open.
 */
class DeployTest {
  private final Map<String, String> database = new ConcurrentHashMap<>(Map.of("a", "old"));

  @AutoClose private final Release draining = new Release(database);
  @AutoClose private final Forwarder balancer = new Forwarder(draining.service.port());
  private final String url = "http://127.0.0.1:" + balancer.port();
  private final HttpBackend backend = HttpBackend.at(url + "/v/{key}").feedUrl(url + "/changes");
  @AutoClose private final OpenSource source = backend.openSource();
  private volatile long skippedNanos;
  private final Client client =
      new Client(Dialer.onItsOwnLoop(), new Allowance(), ClientTls.JVM, null);

  @AutoClose
  private final OpenFeed feed =
      new HttpFeed(
          client,
          new FeedUrl(client, backend.settings()),
          () -> Clock.SYSTEM.nanos() + skippedNanos);

  DeployTest() throws IOException {}

  private static final class Release implements AutoCloseable {
    final Service service = new Service();

    /** Runs before the next poll is answered. */
    final AtomicReference<Runnable> nextPoll = new AtomicReference<>(() -> {});

    private final ChangeEndpoint changes;
    private final Map<String, String> values;

    Release(Map<String, String> values) {
      this(values, Service.settledLog());
    }

    Release(Map<String, String> values, ChangeEndpoint changes) {
      this.changes = changes;
      this.values = values;
      service.on("/v/", this::serve);
      service.feedOn("/changes", this::log);
    }

    private ChangeEndpoint log() {
      nextPoll.getAndSet(() -> {}).run();
      return changes;
    }

    private void serve(HttpExchange exchange) throws IOException {
      changes.headersFor(key(exchange)).forEach(exchange.getResponseHeaders()::set);
      reply(exchange, 200, values.getOrDefault(key(exchange), "other"));
    }

    void write(String key, String value) {
      values.put(key, value);
      changes.committed(key);
    }

    @Override
    public void close() {
      service.close();
    }
  }

  private void skipASecond() {
    long before = skippedNanos;
    skippedNanos = before + SECONDS.toNanos(1);
  }

  /** Misses all the time, so that no connection closes for idleness. */
  private static void keepBusy(TestCache cache, int seconds) {
    long endNanos = System.nanoTime() + SECONDS.toNanos(seconds);
    eventually()
        .until(
            () -> !cache.tryGet("k" + System.nanoTime()).isEmpty() && System.nanoTime() > endNanos);
  }

  @Test
  void theFirstPollAfterTheSwitchVouchesForNothing() {
    FeedReader reader = FeedReader.caughtUp(feed);
    letTheBoundPass();
    reader.catchUp();
    try (Release successor = new Release(database)) {
      balancer.moveTo(successor.service.port());

      assertThat(feed.changesSince(reader.position()).join().ageNanos())
          .isEqualTo(Changes.NO_EVIDENCE);
    }
  }

  @Test
  void writesThroughEitherProcessAreSeenAndRenewalResumesWhenTheOldOneEnds() {
    try (TestCache cache = new TestCache(source, feed);
        Release successor = new Release(database)) {
      cache.awaitRenewal("a");
      balancer.moveTo(successor.service.port());
      successor.write("a", "through the new");
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("through the new");

      draining.write("a", "through the old");
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("through the old");

      draining.close();
      cache.awaitRenewal("a");
    }
  }

  @Test
  void aWriteThatTheOldProcessFinishesAfterClosingItsIdleConnectionsIsSeen() {
    try (TestCache cache = new TestCache(source, feed);
        Release successor = new Release(database)) {
      cache.awaitCached(Map.of("a", "old"));
      balancer.moveTo(successor.service.port());
      draining.close();
      letTheBoundPass();
      assertThat(cache.get("a")).isEqualTo("old");

      draining.write("a", "new");
      letTheBoundPass();

      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void fetchesLeaveAnOldProcessThatHasItsOwnCopyOfTheData() {
    try (TestCache cache = new TestCache(source, feed);
        Release successor = new Release(new ConcurrentHashMap<>(database))) {
      keepBusy(cache, 1);
      balancer.moveTo(successor.service.port());
      successor.write("a", "new");
      keepBusy(cache, 2);

      assertThat(cache.tryGet("a")).doesNotContain("old", "does not cover");
      assertThat(cache.get("a")).isEqualTo("new");
    }
  }

  @Test
  void aLateReplyFromTheOldProcessDoesNotEndTheNewLog() {
    var arrived = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    draining.nextPoll.set(
        () -> {
          arrived.complete(true);
          released.join();
        });
    long oldEpoch = epochOf(draining);
    try (Release successor = new Release(database)) {
      CompletableFuture<Changes> late = feed.changesSince(null);
      arrived.join();
      balancer.moveTo(successor.service.port());
      feed.changesSince(null).join();
      released.complete(true);

      assertThat(late.join().to()).isEqualTo(Positions.handoverFrom(oldEpoch));
      assertThat(feed.changesSince(null).join().to()).isEqualTo(Positions.handoverFrom(oldEpoch));
      try (TestCache cache = new TestCache(source, feed)) {
        keepBusy(cache, 1);
        assertThat(cache.get("a")).isEqualTo("old");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a poll that the new process holds looks like one that the network has lost",
      withExceptions = AssertionError.class)
  void aDeployThatOnlyAnUnansweredPollReachedIsNotVouchedFor() {
    FeedReader reader = FeedReader.caughtUp(feed);
    letTheBoundPass();
    reader.catchUp();
    var arrived = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    try (Release successor = new Release(database)) {
      successor.nextPoll.set(
          () -> {
            arrived.complete(true);
            released.join();
          });
      balancer.moveTo(successor.service.port());
      var unused = feed.changesSince(reader.position());
      arrived.join();
      successor.write("a", "new");
      balancer.moveTo(draining.service.port());

      Changes overtaking = feed.changesSince(reader.position()).join();
      released.complete(true);

      assertThat(overtaking)
          .matches(it -> it.ageNanos() == Changes.NO_EVIDENCE || !it.keys().isEmpty());
    }
  }

  private static long epochOf(Release release) {
    String position = release.changes.headersFor("a").get(Protocol.POSITION_HEADER);
    return requireNonNull(Protocol.position(position)).epoch();
  }

  @Test
  void aDeployThatIsRolledBackResetsEvenAReaderThatDidNotPollDuringIt() {
    FeedReader absent = FeedReader.caughtUp(feed);
    try (Release successor = new Release(database)) {
      balancer.moveTo(successor.service.port());
      feed.changesSince(absent.position()).join();
      successor.write("a", "new");
      balancer.moveTo(draining.service.port());
    }

    assertThat(absent.catchUp()).containsExactly(EVERYTHING);
  }

  /** Returns a reader that has not polled since before a rollback that is long over. */
  private FeedReader missingARollback(Runnable meanwhile) {
    FeedReader absent = FeedReader.caughtUp(feed);
    try (Release successor = new Release(database)) {
      balancer.moveTo(successor.service.port());
      feed.changesSince(null).join();
      successor.write("a", "new");
      balancer.moveTo(draining.service.port());
    }
    meanwhile.run();
    feed.changesSince(null).join();
    skippedNanos = MINUTES.toNanos(10);
    FeedReader.caughtUp(feed);
    return absent;
  }

  @Test
  void aReaderThatWasAwayUntilAfterARollbackIsReset() {
    assertThat(missingARollback(() -> draining.write("b", "new")).catchUp())
        .containsExactly(EVERYTHING);
  }

  @Test
  void aLoneReaderThatWasAwayForARollbackIsResetThoughTheLogHasNotMoved() {
    assertThat(missingARollback(() -> {}).catchUp()).containsExactly(EVERYTHING);
  }

  @Test
  void afterARollbackEntriesAreRenewedAndALaterWriteExcusesNoAbsentReader() {
    FeedReader absent = missingARollback(() -> {});
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitRenewal("a");

      draining.write("a", "newer");
      letTheBoundPass();

      assertThat(cache.get("a")).isEqualTo("newer");
      cache.awaitRenewal("a");
    }
    assertThat(absent.catchUp()).containsExactly(EVERYTHING);
  }

  @Test
  @ExpectedToFail(
      value = "the first process's log is unbroken, and nothing that runs has seen another",
      withExceptions = AssertionError.class)
  void aRollbackThatNoRunningProcessSawResetsAReader() {
    FeedReader absent = missingARollback(() -> {});

    try (OpenFeed restarted = backend.openFeed()) {
      assertThat(new FeedReader(restarted, absent.position()).catchUp()).contains(EVERYTHING);
    }
  }

  @Test
  void aServerThatSeesADeployHasTheFleetWaitWithNoAlarm() {
    try (Release successor = new Release(database)) {
      ChangeFeed followed = source.follow(feed);
      Position before = FeedReader.caughtUp(followed).position();
      assertThat(source.feedIncompleteUntilNanos()).isLessThan(Clock.SYSTEM.nanos());
      balancer.moveTo(successor.service.port());
      long switchedNanos = Clock.SYSTEM.nanos();

      followed.changesSince(before).join();

      assertThat(source.feedIncompleteUntilNanos())
          .isGreaterThan(switchedNanos + HttpFeed.LAST_WRITES_NANOS);
      assertThat(source.distrustsFeed()).isFalse();
    }
  }

  @Test
  void aServerThatTurnsToARelayWhichMissedTheDeployStopsBelievingTheFeed() {
    try (Release successor = new Release(database);
        OpenFeed restarted = backend.openFeed()) {
      AtomicReference<OpenFeed> relay = new AtomicReference<>(feed);
      ChangeFeed followed = source.follow(since -> relay.get().changesSince(since));
      Position before = FeedReader.caughtUp(followed).position();
      balancer.moveTo(successor.service.port());
      Position handover = followed.changesSince(before).join().to();
      assertThat(source.distrustsFeed()).isFalse();

      relay.set(restarted);
      followed.changesSince(handover).join();

      assertThat(source.distrustsFeed()).isTrue();
    }
  }

  @Test
  void aChangeEndpointStartsByNamingEveryKey() {
    ChangeEndpoint changes = new ChangeEndpoint();

    assertThat(changes.reply(changes.batchHeaders().get(Protocol.POSITION_HEADER)).lines())
        .contains(Protocol.escape("{}*"));
  }

  @Test
  void aNewChangeEndpointCoversTheOldProcessesLastWritesForALoneServer() {
    ChangeEndpoint young = new ChangeEndpoint(() -> skippedNanos, /* hasPredecessor= */ true);
    try (Release successor = new Release(database, young)) {
      balancer.moveTo(successor.service.port());
      try (TestCache cache = new TestCache(source, feed)) {
        keepBusy(cache, 3);
        assertThat(cache.tryGet("a")).isEqualTo("old");

        draining.write("a", "new");
        letTheBoundPass();
        assertThat(cache.tryGet("a")).isEqualTo("new");

        while (skippedNanos < HttpFeed.LAST_WRITES_NANOS) {
          skipASecond();
          young.reply(young.batchHeaders().get(Protocol.POSITION_HEADER));
        }
        cache.awaitRenewal("a");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "nothing that the new process sends shows that an old one is still at work",
      withExceptions = AssertionError.class)
  void aLoneServerThatStartsDuringADeploySeesTheOldProcessesLastWrite() {
    try (Release successor = new Release(database)) {
      balancer.moveTo(successor.service.port());
      FeedReader reader = FeedReader.caughtUp(source.follow(feed));

      draining.write("a", "new");

      assertThat(reader.catchUp()).containsAnyOf("a", EVERYTHING);
    }
  }

  @Test
  void anEndpointThatWasOutOfTheBalancerNamesEveryKeyThoughNoReaderSawThat() {
    ChangeEndpoint changes = new ChangeEndpoint(() -> skippedNanos, /* hasPredecessor= */ true);
    String since = changes.batchHeaders().get(Protocol.POSITION_HEADER);
    for (int second = 0; second < 20; second++) {
      skipASecond();
      since = changes.reply(since).split(" ", -1)[2];
    }
    assertThat(changes.reply(since)).doesNotContain("%7B%7D");

    // A feed that saw the deploy watches the old process, and must see its log stand still.
    for (int second = 0; second < 5; second++) {
      skipASecond();
      assertThat(changes.reply(null)).contains(since + " ");
    }

    for (int second = 0; second <= 15; second++) {
      String reply = changes.reply(since);
      assertThat(reply).as("after a rollback").contains("%7B%7D");
      since = reply.split(" ", -1)[2];
      skipASecond();
    }
    assertThat(changes.reply(since)).doesNotContain("%7B%7D");
  }
}
