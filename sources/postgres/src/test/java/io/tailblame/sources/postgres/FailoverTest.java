package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.TestCache;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name moves to a new primary while the old one still runs. */
@Execution(ExecutionMode.CONCURRENT)
class FailoverTest {
  @AutoClose private final ScratchPostgres old = new ScratchPostgres();
  @AutoClose private final ScratchPostgres promoted = new ScratchPostgres();
  @AutoClose private final Forwarder name = new Forwarder(old);
  @AutoClose private final OpenFeed feed = Shop.reset(promoted).openFeed();
  @AutoClose private final OpenSource source;

  FailoverTest() throws IOException {
    Shop.reset(old);
    promoted.sql("UPDATE p SET v = 'new'");
    source = named().connections(1).openSource();
  }

  private String url() {
    return "jdbc:postgresql://127.0.0.1:" + name.port() + "/postgres";
  }

  private PostgresBackend named() {
    return PostgresBackend.at(url()).user(ScratchPostgres.USER).query(Shop.QUERY).watch("p", "id");
  }

  @Test
  void aFeedLeavesAnOldPrimaryThatStillRunsAndNothingIsStalePastTheBound() {
    try (OpenFeed moving = named().openFeed();
        TestCache cache = new TestCache(source, moving)) {
      cache.awaitCached(Map.of("1", "old"));
      name.moveTo(promoted);
      letTheBoundPass();
      assertThat(cache.get("1")).isEqualTo("new");
      cache.awaitRenewal("1");
    }
  }

  @Test
  void aSeparateFeedRenewsNothingWhileTheNewPrimaryRefusesLogins() {
    old.sql("CREATE ROLE cache LOGIN IN ROLE pg_read_all_data");
    ChangeLog events = ChangeLog.origin().asSoleWriter();
    try (OpenSource limited = named().user("cache").openSource();
        TestCache cache = new TestCache(limited.pairedWith("events"), events)) {
      cache.awaitRenewal("1");
      name.moveTo(promoted);
      letTheBoundPass();
      assertThat(cache.tryGet("1")).startsWith("failed: ");

      promoted.sql("CREATE ROLE cache LOGIN IN ROLE pg_read_all_data");
      assertThat(cache.get("1")).isEqualTo("new");
    }
  }

  @Test
  void aRelayThatWasPausedVouchesForNothingSinceTheMove() throws Exception {
    try (var tap = new TappedSockets.Tap();
        SteppedRelay relay = new SteppedRelay(url() + "?sslmode=disable&" + tap.urlOptions())) {
      Position before = relay.connect().log.head();
      name.moveTo(promoted);
      letTheBoundPass();
      // A login is slower than a round.
      tap.beforeRead = bytes -> LockSupport.parkNanos(bytes == 0 ? 100_000_000 : 0);

      assertThat(catchThrowable(relay::round)).hasMessageContaining("another primary");
      assertThat(relay.log.read(before).ageNanos()).isGreaterThan(2_000_000_000L);
    }
  }

  @Test
  void aRelayWhoseLoginsAreSlowVouchesForNothingSinceTheMove() throws Exception {
    for (int failover = 0; failover < 10; failover++) { // A look may happen to come between.
      name.moveTo(old);
      try (var tap = new TappedSockets.Tap();
          SteppedRelay relay = new SteppedRelay(url() + "?sslmode=disable&" + tap.urlOptions())) {
        Position before = relay.connect().log.head();
        tap.beforeRead = bytes -> LockSupport.parkNanos(bytes == 0 ? 300_000_000 : 0);
        name.moveTo(promoted);
        long movedNanos = Clock.SYSTEM.nanos();
        eventually().until(() -> catchThrowable(relay::round) != null);

        long sinceTheMoveNanos = Clock.SYSTEM.nanos() - movedNanos;
        assertThat(relay.log.read(before).ageNanos()).isGreaterThan(sinceTheMoveNanos);
      }
    }
  }

  @Test
  void withNoFeedWhatWasReadJustAfterTheMoveIsNotServedPastTheBound() {
    try (OpenSource justOpened = named().connections(1).openSource();
        TestCache cache = new TestCache(justOpened, since -> new CompletableFuture<>())) {
      cache.get("1");
      name.moveTo(promoted);
      var bound =
          CompletableFuture.runAsync(TestCache::letTheBoundPass, task -> new Thread(task).start());
      LockSupport.parkNanos(700_000_000); // The next look comes at 900 ms.
      cache.get("2");
      bound.join();

      assertThat(cache.get("2")).isEqualTo("new");
    }
  }

  @Test
  void aFetchAfterAPauseWaitsForALook() throws Exception {
    Database database = new Database(url() + "?ApplicationName=paused", ScratchPostgres.USER, null);
    try (QueryLink link =
        new QueryLink.Opener(database, Shop.SESSION, Shop.QUERY, new Allowance()).call()) {
      name.moveTo(promoted);
      letTheBoundPass();
      Outcomes fetched = Outcomes.of("1");
      link.fetch(Job.of(fetched));

      assertThat(fetched.await()).containsExactly("new");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CONNECTION LIMIT 0", "NOLOGIN"})
  void aNewPrimaryThatRefusesLoginsDoesNotHideTheMove(String rule) {
    try (OpenSource limited = asAnOrdinaryUser().openSource();
        OpenFeed moving = named().user("cache").openFeed();
        TestCache cache = new TestCache(limited, moving)) {
      cache.awaitCached(Map.of("1", "old"));
      promoted.sql("ALTER ROLE cache " + rule);
      name.moveTo(promoted);
      long boundNanos = Clock.SYSTEM.nanos() + 2_000_000_000L;
      while (Clock.SYSTEM.nanos() < boundNanos) {
        old.sql("SELECT 1"); // Others' logins to the old primary must not pass for ours.
      }
      assertThat(cache.tryGet("1")).contains("cannot check for a failover");

      promoted.sql("ALTER ROLE cache LOGIN CONNECTION LIMIT -1");
      assertThat(cache.get("1")).isEqualTo("new");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROLE cache CONNECTION LIMIT 0",
        "ROLE cache NOLOGIN",
        "DATABASE postgres CONNECTION LIMIT 0"
      })
  void aPrimaryThatItselfRefusesLoginsIsStillReadAndFollowed(String rule) {
    try (OpenSource limited = asAnOrdinaryUser().openSource();
        OpenFeed staying = named().user("cache").openFeed()) {
      assertThat(Outcomes.of("1").from(limited)).containsExactly("old");
      FeedReader reader = FeedReader.caughtUp(staying);
      old.sql("ALTER " + rule);
      letTheBoundPass();
      old.sql("UPDATE p SET v = 'later' WHERE id = 1");

      assertThat(Outcomes.of("1").from(limited)).containsExactly("later");
      assertThat(reader.catchUp()).containsExactly("1");
    }
  }

  private PostgresBackend asAnOrdinaryUser() {
    for (ScratchPostgres db : List.of(old, promoted)) {
      db.sql("CREATE ROLE cache LOGIN REPLICATION IN ROLE pg_read_all_data");
    }
    return named().user("cache").connections(1);
  }

  @Test
  void anAddressThatGoesBackToTheOldPrimaryIsRefused() {
    try (ScratchPostgres standby = promoteAStandbyAndWriteToIt()) {
      name.moveTo(standby);
      eventually().until(() -> Outcomes.of("1").from(source), List.of("new")::equals);
      name.moveTo(old);
      letTheBoundPass();

      assertThat(Outcomes.of("1").from(source).get(0)).contains("an old primary, on timeline 1");
    }
  }

  @Test
  void anOldPrimaryThatIsFirstInTheUrlIsNotReadBesideItsSuccessorOrAfterIt() {
    try (ScratchPostgres standby = promoteAStandbyAndWriteToIt()) {
      old.shutDown();
      try (OpenSource listed = listing(old.port(), standby.port()).openSource()) {
        assertThat(Outcomes.of("1").from(listed)).containsExactly("new");
        old.restart();
        letTheBoundPass();
        assertThat(Outcomes.of("1").from(listed).get(0)).contains("hosts are primaries");

        standby.shutDown();
        letTheBoundPass();
        assertThat(Outcomes.of("1").from(listed).get(0)).contains("an old primary");

        old.restartAsStandby();
        standby.restart();
        eventually().until(() -> Outcomes.of("1").from(listed), List.of("new")::equals);
      }
    }
  }

  @Test
  void aListedHostThatBecomesASecondPrimaryEndsTheFirstOnesHits() {
    promoted.shutDown();
    PostgresBackend backend = listing(old.port(), promoted.port());
    try (OpenSource listed = backend.openSource();
        OpenFeed itsFeed = backend.openFeed();
        TestCache cache = new TestCache(listed, itsFeed)) {
      cache.awaitCached(Map.of("1", "old"));
      promoted.restart();
      letTheBoundPass();

      assertThat(cache.tryGet("1")).contains("hosts are primaries");
    }
  }

  @Test
  void aListedHostThatRefusesLoginsMayBeThePrimary() {
    var unused = asAnOrdinaryUser();
    promoted.sql("ALTER ROLE cache CONNECTION LIMIT 0");
    try (OpenSource listed = listing(old.port(), promoted.port()).user("cache").openSource()) {
      assertThat(Outcomes.of("1").from(listed).get(0)).contains("may be the primary");
    }
  }

  @Test
  void aStreamingStandbyThatRefusesLoginsFailsNothing() throws IOException {
    var unused = asAnOrdinaryUser();
    try (ScratchPostgres standby = Shop.standbyOf(old)) {
      Files.writeString(
          standby.directory().resolve("data/pg_hba.conf"), "host all postgres 127.0.0.1/32 trust");
      standby.sql("SELECT pg_reload_conf(), pg_sleep(0.3)");
      try (OpenSource listed = listing(old.port(), standby.port()).user("cache").openSource()) {
        assertThat(Outcomes.of("1").from(listed)).containsExactly("old");
      }
    }
  }

  @Test
  void aFailoverIsForgottenOnceItsHostIsRebuiltAsAStandby() {
    try (ScratchPostgres drilled = promoteAStandbyAndWriteToIt();
        OpenSource listed = listing(old.port(), drilled.port()).openSource()) {
      assertThat(Outcomes.of("1").from(listed).get(0)).contains("hosts are primaries");
      drilled.shutDown();
      drilled.copy("backup", "data");
      drilled.restartAsStandby();

      eventually().until(() -> Outcomes.of("1").from(listed), List.of("old")::equals);
    }
  }

  @Test
  void aBackupFromBeforeAFailoverIsReadOnceItIsRestored() {
    try (ScratchPostgres standby = promoteAStandbyAndWriteToIt()) {
      old.sql("INSERT INTO p SELECT i, 'more' FROM generate_series(5, 5000) i");
      letTheBoundPass();
      name.moveTo(standby);
      eventually().until(() -> Outcomes.of("1").from(source), List.of("new")::equals);
      standby.shutDown();
      standby.copy("backup", "data");
      standby.restart();

      eventually().until(() -> Outcomes.of("1").from(source), List.of("old")::equals);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProcessThatStartedAfterAFailoverTellsABackupFromTheOldPrimary(boolean restored)
      throws IOException {
    try (ScratchPostgres standby = promoteAStandbyAndWriteToIt();
        Forwarder address = new Forwarder(standby);
        OpenSource late =
            PostgresBackend.at("jdbc:postgresql://127.0.0.1:" + address.port() + "/postgres")
                .user(ScratchPostgres.USER)
                .query(Shop.QUERY)
                .openSource()) {
      eventually().until(() -> Outcomes.of("1").from(late), List.of("new")::equals);
      standby.shutDown();
      if (restored) {
        standby.copy("backup", "data");
        standby.restart();
      } else {
        address.moveTo(old);
      }

      eventually()
          .until(
              () -> Outcomes.of("1").from(late).get(0),
              outcome -> restored ? outcome.equals("old") : outcome.contains("an old primary"));
    }
  }

  @Test
  void twoWaysToOnePrimaryAreNotTwoPrimaries() {
    try (OpenSource listed = listing(name.port(), old.port()).openSource()) {
      assertThat(Outcomes.of("1").from(listed)).containsExactly("old");
    }
  }

  private static PostgresBackend listing(int first, int second) {
    String url = "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres".formatted(first, second);
    return PostgresBackend.at(url).user(ScratchPostgres.USER).query(Shop.QUERY).watch("p", "id");
  }

  @Test
  void aConnectionThatWasFollowedLeavesItWithTheRelayPaused() throws Exception {
    Database database = new Database(url(), ScratchPostgres.USER, null);
    try (SteppedRelay paused = new SteppedRelay(url()).connect();
        QueryLink link =
            new QueryLink.Opener(database, Shop.SESSION, Shop.QUERY, new Allowance()).call()) {
      Outcomes followed = Outcomes.of("1").after(paused.log.head());
      link.fetch(Job.of(followed));
      assertThat(followed.await()).containsExactly("old");
      name.moveTo(promoted);

      eventually().until(link::isLeftBehind);
    }
  }

  @Test
  void aRoundThatSharesAnEarlierLookVouchesOnlyUpToThat() throws Exception {
    try (SteppedRelay relay = new SteppedRelay(url())) {
      Position before = relay.connect().log.head();

      eventually()
          .until(
              () -> {
                relay.round();
                long began = Clock.SYSTEM.nanos();
                relay.round();
                long age = relay.log.read(before).ageNanos();
                return age > Clock.SYSTEM.nanos() - began;
              });
    }
  }

  @Test
  void fetchesWithNoFeedLeaveItToo() {
    assertThat(Outcomes.of("1").from(source)).containsExactly("old");
    name.moveTo(promoted);
    eventually().until(() -> Outcomes.of("1").from(source), List.of("new")::equals);
  }

  @Test
  void theVeryNextFreshReadGoesToTheNewPrimary() {
    for (int failover = 0; failover < 10; failover++) { // A look may happen to come between.
      name.moveTo(old);
      try (OpenSource justOpened = named().connections(1).openSource()) {
        Outcomes.of("1").from(justOpened);
        name.moveTo(promoted);
        assertThat(Outcomes.of("1").fresh().from(justOpened)).containsExactly("new");
      }
    }
  }

  @Test
  void freshReadsDoNotEachLogInOrLeaveALineInTheLog() {
    String sessions = "SELECT sum(sessions) FROM pg_stat_database";
    int before = Integer.parseInt(old.sql(sessions));
    for (int read = 0; read < 200; read++) {
      assertThat(Outcomes.of("1").fresh().from(source)).containsExactly("old");
    }

    assertThat(Integer.parseInt(old.sql(sessions)) - before).isLessThan(50);
    assertThat(old.output().lines().filter(line -> line.contains("ERROR"))).hasSizeLessThan(50);
  }

  @Test
  void anOldPrimaryThatRefusesOthersWithoutPauseIsNotRead() {
    AtomicBoolean storming = new AtomicBoolean(true);
    try (OpenSource limited = asAnOrdinaryUser().openSource()) {
      assertThat(Outcomes.of("1").from(limited)).containsExactly("old");
      Database stranger = new Database(old.url() + "?sslmode=disable", "stranger", null);
      new Thread(
              () -> {
                while (storming.get()) {
                  var unused = catchThrowable(stranger::connect);
                }
              })
          .start();
      promoted.sql("ALTER ROLE cache CONNECTION LIMIT 0");
      name.moveTo(promoted);
      letTheBoundPass();

      assertThat(Outcomes.of("1").from(limited).get(0)).contains("cannot check for a failover");
    } finally {
      storming.set(false);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPrimaryOrPoolerWithNoSlotLeftAtAllIsStillRead(boolean pooled) throws Exception {
    List<Connection> crowd = new ArrayList<>();
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(old)) {
      String url = pooled ? pooler.url() : old.url();
      Database full = new Database(url, ScratchPostgres.USER, null);
      try (OpenSource open =
          PostgresBackend.at(url).user(ScratchPostgres.USER).query(Shop.QUERY).openSource()) {
        assertThat(Outcomes.of("1").from(open)).containsExactly("old");
        eventually()
            .pollInterval(Duration.ofMillis(1))
            .during(Duration.ofSeconds(2))
            .until(() -> catchThrowable(() -> crowd.add(full.connect())) != null);

        assertThat(Outcomes.of("1").fresh().from(open)).containsExactly("old");
      }
    } finally {
      crowd.forEach(Jdbc::closeQuietly);
    }
  }

  @Test
  void aPrimaryThatIs150MillisAwayKeepsItsHits() throws Exception {
    old.sql("CREATE ROLE cache LOGIN REPLICATION PASSWORD 'pw' IN ROLE pg_read_all_data");
    Files.writeString(
        old.directory().resolve("data/pg_hba.conf"),
        "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256");
    old.sql("SELECT pg_reload_conf(), pg_sleep(0.3)");
    PostgresBackend distant = named().user("cache").password("pw");
    try (OpenSource far = distant.openSource();
        OpenFeed farFeed = distant.openFeed();
        TestCache cache = new TestCache(far, farFeed)) {
      cache.awaitRenewal("1");
      name.setRoundTrip(Duration.ofMillis(150));
      letTheBoundPass();
      int hits = 0;
      for (int read = 0; read < 100; read++) {
        hits += cache.hits("1") ? 1 : 0;
        Thread.sleep(50);
      }

      assertThat(hits).isGreaterThanOrEqualTo(99);
    }
  }

  /** Requests to cancel are new connections too, so each comes after its session's sleep. */
  @Test
  void aServerThatIsSlowToAcceptGetsOneKnockAtATime() {
    assertThat(Outcomes.of("1").from(source)).containsExactly("old");
    name.delayNewConnections(Duration.ofMillis(1500));
    var unusedWhileItLearns = mostAsleepOverSeconds(5);

    assertThat(mostAsleepOverSeconds(4)).isLessThanOrEqualTo(1);
  }

  private int mostAsleepOverSeconds(int seconds) {
    int most = 0;
    long endNanos = Clock.SYSTEM.nanos() + Duration.ofSeconds(seconds).toNanos();
    while (Clock.SYSTEM.nanos() < endNanos) {
      var unused = Outcomes.of("1").from(source);
      String asleep = old.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
      most = Math.max(most, Integer.parseInt(asleep));
    }
    return most;
  }

  @Test
  void aPromotedStandbyIsReadOnceOurAddressLeadsToIt() {
    try (ScratchPostgres standby = promoteAStandbyAndWriteToIt()) {
      name.moveTo(standby);
      letTheBoundPass();

      assertThat(Outcomes.of("1").from(source)).containsExactly("new");
    }
  }

  @Test
  @ExpectedToFail("an old primary that takes no more writes looks just like a quiet one")
  @SuppressWarnings("try")
  void anOldPrimaryIsNotReadWhileOurAddressStillLeadsToIt() {
    try (ScratchPostgres standby = promoteAStandbyAndWriteToIt()) {
      letTheBoundPass();

      assertThat(Outcomes.of("1").from(source))
          .singleElement()
          .matches(it -> it.equals("new") || it.startsWith("failed: "));
    }
  }

  private ScratchPostgres promoteAStandbyAndWriteToIt() {
    ScratchPostgres standby = Shop.standbyOf(old);
    eventually().until(() -> Outcomes.of("1").from(source), List.of("old")::equals);
    standby.sql("SELECT pg_promote()");
    standby.sql("UPDATE p SET v = 'new'");
    return standby;
  }

  @Test
  void theNewPrimarysFeedRenewsNothingFromTheOldOne() {
    promoted.sql("INSERT INTO p VALUES (4, 'new')");
    try (TestCache cache = new TestCache(source, feed)) {
      cache.awaitCached(Map.of());
      assertThat(List.of(cache.get("1"), cache.get("4")))
          .containsExactly("old", Outcomes.NOT_FOUND);
      name.moveTo(promoted);
      old.kill();
      letTheBoundPass();
      assertThat(List.of(cache.get("1"), cache.get("4"))).containsOnly("new");
      cache.awaitRenewal("1");
    }
  }

  @Test
  void fetchesFollowTheFeedToTheNewPrimary() {
    assertThat(Outcomes.of("1").from(source)).containsExactly("old");
    name.moveTo(promoted);
    Position position = requireNonNull(FeedReader.caughtUp(feed).position());
    assertThat(Outcomes.of("1").after(position).from(source)).containsExactly("new");
  }
}
