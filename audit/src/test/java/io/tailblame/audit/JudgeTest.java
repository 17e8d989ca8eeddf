package io.tailblame.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Use;
import io.tailblame.audit.History.Write;
import io.tailblame.audit.mixed.Herds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test records something just inside a promise, and then plants something just outside it. */
class JudgeTest {
  private static final Key KEY = new Key(Backend.CATALOG, 1);

  /** Absent in its even versions. */
  private static final Key DELETED = new Key(Backend.CATALOG, 3);

  /** Its bound is 5 s. */
  private static final Key LAX = new Key(Backend.LAX, 1);

  private final History history = new History();
  private final Verdict verdict = new Verdict();

  JudgeTest() {
    history.writes.add(new Write(KEY, 1, 990, 1000));
    history.writes.add(new Write(DELETED, 1, 990, 1000));
  }

  @Test
  void aValueMustBeExactlyAVersionOfItsOwnKey() {
    byte[] flipped = KEY.value(7);
    flipped[flipped.length - 1] ^= 1;
    assertThat(KEY.versionOf(KEY.value(7))).isEqualTo(7);
    assertThat(
            List.of(
                flipped, Arrays.copyOf(flipped, flipped.length - 1), DELETED.value(7), new byte[0]))
        .allMatch(value -> KEY.versionOf(value) == Answer.WRONG);
    read(Read.PLAIN, 0, 1, KEY, Answer.WRONG);
    assertBroken(Promise.RIGHT);
  }

  @Test
  void aVersionThatWasNotYetWritten() {
    read(Read.PLAIN, 989, 991, KEY, 1);
    assertBroken();
    read(Read.PLAIN, 988, 989, KEY, 1);
    assertBroken(Promise.RIGHT);
  }

  @Test
  void aTimelyReplyIsStaleByWhenItArrived() {
    read(Read.PLAIN, 2900, 2999, KEY, 0);
    assertBroken();
    read(Read.PLAIN, 2900, 3000, KEY, 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aLateReplyIsStaleByWhenItWasAskedForAndNoFaultExcusesThat() {
    fault("s", Effect.SERVER_DOWN, 0, 9000);
    read(Read.PLAIN, 2999, 8000, KEY, 0);
    assertBroken();
    read(Read.PLAIN, 3000, 8000, KEY, 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aValueThatARestoreUndidIsStaleAndTheRestoredValueIsNot() throws Exception {
    var key = new Key(Backend.ITEMS, 1);
    var writer = new Writer(Backend.ITEMS, (written, version) -> true, history);
    writer.write(key);
    writer.rewind(() -> {}, List.of(), written -> Map.of(key, key.value(0)));
    double due = History.now() + 2000;
    read(Read.PLAIN, due, due + 1, key, 0);
    assertBroken();
    read(Read.PLAIN, due, due + 1, key, 1);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aWriteThatRacesARestoreCountsAsItEnded() throws Exception {
    var lost = new Key(Backend.ITEMS, 1);
    var kept = new Key(Backend.ITEMS, 2);
    var stored = new Semaphore(0);
    Origin origin =
        (key, version) -> {
          stored.release();
          return true;
        };
    new Writer(Backend.ITEMS, origin, history)
        .rewind(
            () -> stored.acquire(2),
            List.of(lost, kept),
            written -> Map.of(lost, lost.value(0), kept, kept.value(1)));
    double due = History.now() + 2000;
    read(Read.PLAIN, due, due + 1, lost, 0);
    read(Read.PLAIN, due, due + 1, kept, 1);
    assertBroken();
    read(Read.PLAIN, due, due + 1, lost, 1);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aServerThatCannotHearOfDropsIsExcusedOnlyTheOmittedKeysAndOnlyForAWhile() {
    history.omitted.add(KEY);
    fault("s", Effect.UNTOLD, 0, 5000);
    read(Read.PLAIN, 6999, 7000, KEY, 0);
    assertBroken();
    read(Read.PLAIN, 7001, 7002, KEY, 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aServerThatCannotHearOfDropsStillHearsItsFeed() {
    fault("s", Effect.UNTOLD, 0, 5000);
    read(Read.PLAIN, 4000, 4001, KEY, 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void onlyAServerThatIsCutOffFromAWellFeedMayUseItsLongerBound() {
    history.writes.add(new Write(LAX, 1, 990, 1000));
    fault(Backend.LAX.host(), Effect.FEED_WELL, 0, 9000);
    fault("s", Effect.FEED_CUT, 0, 1000);
    read(Read.PLAIN, 4500, 4501, LAX, 0);
    assertBroken();
    read(Read.PLAIN, 4501, 4502, LAX, 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aWriteToAGroupReplacesEveryKeyOfThatGroupAndNoOther() {
    new Writer(Backend.GROUPED, (written, version) -> true, history)
        .write(new Key(Backend.GROUPED, 6));
    double due = History.now() + 2000;
    read(Read.PLAIN, due, due + 1, new Key(Backend.GROUPED, 9), 0);
    assertBroken();
    read(Read.PLAIN, due, due + 1, new Key(Backend.GROUPED, 8), 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aRestoredGroupHasTheVersionOfItsKeysThatExist() throws Exception {
    var deleted = new Key(Backend.GROUPED, 13);
    var sibling = new Key(Backend.GROUPED, 14);
    var writer = new Writer(Backend.GROUPED, (written, version) -> true, history);
    Collections.nCopies(3, deleted).forEach(writer::write);
    writer.rewind(() -> {}, List.of(), written -> Map.of(sibling, sibling.value(1)));
    double due = History.now() + 2000;
    read(Read.PLAIN, due, due + 1, sibling, 1);
    assertBroken();
    read(Read.PLAIN, due, due + 1, sibling, 3);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aLongerBoundEndsToo() {
    history.writes.add(new Write(LAX, 1, 990, 1000));
    read(Read.PLAIN, 5900, 5999, LAX, 0);
    assertBroken();
    read(Read.PLAIN, 5900, 6000, LAX, 0);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aLongerBoundExcusesNothingWhileTheFeedIsWell() {
    history.writes.add(new Write(LAX, 1, 990, 1000));
    read(Read.PLAIN, 2900, 3000, LAX, 0);
    assertBroken();
    fault("lax", Effect.FEED_WELL, 0, 9000);
    assertBroken(Promise.FRESH);
  }

  @Test
  void aTrialsPageThatIsAMillisecondLate() {
    read(Read.PLAIN, 0, 500, LAX, 0);
    assertBroken();
    read(Read.PLAIN, 0, 501, LAX, 0);
    assertBroken(Promise.NO_SLACK);
  }

  @Test
  void anIsolatedServerMayFailButNotBeLate() {
    fault("s", Effect.ISOLATED, 0, 9000);
    read(Read.PLAIN, 0, 500, KEY, Answer.TIMEOUT);
    assertBroken();
    read(Read.PLAIN, 0, 601, KEY, Answer.TIMEOUT);
    assertBroken(Promise.DEADLINE);
  }

  @Test
  void notFoundOutlivesAnInsert() {
    read(Read.PLAIN, 2000, 2001, DELETED, Answer.NIL);
    assertBroken();
    read(Read.PLAIN, 3000, 3001, DELETED, Answer.NIL);
    assertBroken(Promise.FRESH);
  }

  @Test
  void nilInPlaceOfAnError() {
    fault("catalog", Effect.BACKEND_DOWN, 0, 9000);
    read(Read.PLAIN, 0, 500, KEY, Answer.ERROR);
    assertBroken();
    read(Read.PLAIN, 0, 500, KEY, Answer.NIL);
    assertBroken(Promise.NEVER_NIL);
  }

  @Test
  void anotherPagesReply() {
    read(Read.PIPELINED, 0, 1, KEY, KEY.versionOf(DELETED.value(1)));
    assertBroken(Promise.RIGHT, Promise.IN_ORDER);
  }

  @Test
  void readsThatMustSeeTheLastWrite() {
    read(Read.SKIPPING, 999, 1001, KEY, 0);
    assertBroken();
    read(Read.SKIPPING, 1000, 1001, KEY, 0);
    read(Read.AFTER_DROP, 1000, 1001, KEY, 0);
    read(Read.FINAL, 1000, 1001, KEY, 0);
    assertBroken(Promise.SKIP_CACHE, Promise.DROP, Promise.NO_DATA_LOST);
  }

  @Test
  void onlyAServerThatWasDownIsExcusedItsDeadline() {
    fault("s", Effect.SERVER_DOWN, 0, 900);
    fault("s", Effect.UNHEARD, 0, 9000);
    fault("catalog", Effect.BACKEND_DOWN, 0, 9000);
    read(Read.PLAIN, 0, 900, KEY, 0);
    read(Read.PLAIN, 1000, 1600, KEY, 1);
    assertBroken();
    read(Read.PLAIN, 1000, 1601, KEY, 1);
    assertBroken(Promise.DEADLINE);
  }

  @Test
  void aFaultElsewhereExcusesNoError() {
    fault("another server", Effect.SERVER_DOWN, 0, 9000);
    fault("redis", Effect.BACKEND_DOWN, 0, 9000);
    read(Read.PLAIN, 0, 1, KEY, Answer.ERROR);
    assertBroken(Promise.CONTAINED);
  }

  @Test
  void aPipelinedPageHasItsDeadlineToo() {
    read(Read.PIPELINED, 1000, 1600, KEY, 1);
    assertBroken();
    read(Read.PIPELINED, 1000, 1601, KEY, 1);
    assertBroken(Promise.DEADLINE);
  }

  @Test
  void aConnectionThatAServerClosesAfterItsRestart() {
    fault("s", Effect.SERVER_DOWN, 0, 900);
    read(Read.PLAIN, 900, 901, KEY, Answer.LOST);
    assertBroken();
    read(Read.PLAIN, 901, 902, KEY, Answer.LOST);
    assertBroken(Promise.DEADLINE);
  }

  @Test
  void noFaultExcusesAnErrorWhileConnecting() {
    fault("s", Effect.SERVER_DOWN, 0, 900);
    read(Read.PLAIN, 100, 101, KEY, Answer.REFUSED);
    assertBroken(Promise.ADMITTED);
  }

  @Test
  void noFaultExcusesAnEarlyTimeout() {
    fault("catalog", Effect.BACKEND_DOWN, 0, 9000);
    read(Read.PLAIN, 0, 450, KEY, Answer.TIMEOUT);
    assertBroken();
    read(Read.PLAIN, 0, 449, KEY, Answer.TIMEOUT);
    assertBroken(Promise.NOT_EARLY);
  }

  @Test
  void aRequiredPromiseWithNoCaseFailsTheRun() {
    var run = new Verdict();
    run.require(Set.of(Promise.ONE_FETCH));
    assertThat(run.passed()).isFalse();

    run.check(Promise.ONE_FETCH, true, () -> "");
    assertThat(run.passed()).isTrue();
  }

  @Test
  void aSurgeExcusesSheddingButNoOtherErrorAndNoLatePage() {
    fault("s", Effect.SURGE, 0, 900);
    read(Read.PLAIN, 0, 1, KEY, Answer.OVERLOADED);
    read(Read.PLAIN, 0, 500, KEY, Answer.TIMEOUT);
    assertBroken();
    read(Read.PLAIN, 0, 601, KEY, Answer.OVERLOADED);
    assertBroken(Promise.DEADLINE);
    read(Read.PLAIN, 0, 1, KEY, Answer.ERROR);
    assertBroken(Promise.DEADLINE, Promise.CONTAINED);
  }

  @Test
  void sheddingThatOutlastsItsSurge() {
    fault("s", Effect.SURGE, 0, 900);
    read(Read.PLAIN, 1400, 1401, KEY, Answer.OVERLOADED);
    assertBroken();
    read(Read.PLAIN, 1401, 1402, KEY, Answer.OVERLOADED);
    assertBroken(Promise.CONTAINED);
  }

  @Test
  void aServerThatStaysOnAnOldPolicy() {
    history.infos.add(new Info("another server", 0, "6/a/1", 100, 0, Map.of()));
    policy(5000, "5/a/1");
    assertBroken();
    policy(5100, "5/a/1");
    assertBroken(Promise.POLICY_SPREAD);
  }

  @Test
  void targetsOverCapacity() {
    hold(new Use(50, 50, 0, 0));
    assertBroken();
    hold(new Use(51, 50, 0, 0));
    assertBroken(Promise.CAPACITY);
  }

  @Test
  void bytesHeldOverCapacity() {
    hold(new Use(50, 51, 0, 0));
    assertBroken(Promise.CAPACITY);
  }

  @Test
  void onlyALostDiskExcusesAnOlderPolicy() {
    fault("s", Effect.DISK_LOST, 1, 2);
    fault("s", Effect.SERVER_DOWN, 4, 5);
    policy(0, "10/a/1");
    policy(3, "9/a/1");
    assertBroken();
    policy(6, "8/a/1");
    assertBroken(Promise.POLICY_ORDER);
  }

  @Test
  void flappingBetweenPoliciesWithOneCounter() {
    policy(0, "5/a/1");
    policy(1, "5/b/1");
    assertBroken();
    policy(2, "5/a/1");
    assertBroken(Promise.POLICY_ORDER);
  }

  @Test
  void aSlowTakeover() {
    fault("a", Effect.LEADER_DOWN, 0, 6000);
    policy(1, "5/a/1");
    policy(5000, "6/b/1");
    assertBroken();
    fault("b", Effect.LEADER_DOWN, 10_000, 16_000);
    policy(15_000, "6/b/1");
    policy(15_100, "7/a/1");
    assertBroken(Promise.TAKEOVER);
  }

  @Test
  void twoFetchesOfOneKeyFromOneProcess() {
    history.fetches.add(new Fetch("s.1", KEY, 0, 10));
    history.fetches.add(new Fetch("s.2", KEY, 5, 9));
    history.fetches.add(new Fetch("s.1", KEY, 10, 20));
    assertBroken();
    history.fetches.add(new Fetch("s.1", KEY, 19, 30));
    assertBroken(Promise.ONE_FETCH);
  }

  @Test
  void tooManyFetches() {
    for (int rank = 1; rank <= ServerJudge.MAX_FETCHES; rank++) {
      history.fetches.add(new Fetch("s.1", new Key(Backend.RATES, rank), rank, 1000));
    }
    assertBroken();
    history.fetches.add(new Fetch("s.1", new Key(Backend.RATES, 199), 999, 1000));
    assertBroken(Promise.FETCH_CAP);
  }

  @Test
  void fetchingAheadWithRefreshOff() {
    var unread = new Key(Backend.CATALOG, Backend.CATALOG.keys + 1);
    fault("s", Effect.REFRESH_OFF, 0, 10);
    fault("s", Effect.REFRESH_ON, 20, 30);
    history.fetches.add(new Fetch("s.1", unread, 10, 11));
    history.fetches.add(new Fetch("s.1", KEY, 15, 16));
    history.fetches.add(new Fetch("s.1", unread, 20, 21));
    assertBroken();
    history.fetches.add(new Fetch("s.1", unread, 15, 16));
    assertBroken(Promise.NO_REFRESH);
  }

  @Test
  void aFeedThatNeverCameBack() {
    history.rereads.add(new History.Reread("s", Backend.STOCK, "", 50, 50, 45, 5, 5));
    assertBroken();
    history.rereads.add(new History.Reread("s", Backend.STOCK, "", 50, 45, 45, 6, 0));
    assertBroken(Promise.FEEDS_RETURN);
  }

  @Test
  void expiredEntriesThatPeersMakeUpFor() {
    history.rereads.add(new History.Reread("s", Backend.STOCK, "", 50, 44, 44, 0, 6));
    assertBroken(Promise.FEEDS_RETURN);
  }

  @Test
  void droppedEntriesThatPeersMakeUpFor() {
    history.rereads.add(new History.Reread("s", Backend.STOCK, "", 50, 50, 44, 0, 0));
    assertBroken(Promise.FEEDS_RETURN);
  }

  @Test
  void anInterruptionThatEmptiesACache() {
    history.revivals.add(new History.Reread("s", Backend.CATALOG, "", 50, 50, 45, 5, 5));
    assertBroken();
    history.revivals.add(new History.Reread("s", Backend.CATALOG, "", 50, 45, 45, 6, 0));
    assertBroken(Promise.ENTRIES_KEPT);
  }

  @Test
  void aLeaderThatComesBackAndLeadsAgain() {
    fault("controller-0", Effect.LEADER_DOWN, 0, 6000);
    policy(3000, "6/controller-1/1");
    fault("controller-1", Effect.NONE, 10_000, 13_000);
    policy(12_000, "7/controller-0/2");
    assertBroken();
    fault("controller-0", Effect.LEADER_DOWN, 20_000, 26_000);
    policy(23_000, "8/controller-1/1");
    policy(27_000, "9/controller-0/3");
    assertBroken(Promise.STANDS_BY);
  }

  @Test
  void aTargetBelowItsFloor() {
    fenced(10, 30);
    assertBroken();
    fenced(9, 30);
    assertBroken(Promise.BOUNDS);
  }

  @Test
  void aTargetAboveItsCeiling() {
    fenced(10, 31);
    assertBroken(Promise.BOUNDS);
  }

  @Test
  void aDatabaseFindsAKeyAskedForTwice() {
    history.pileups.add(new History.Pileup(KEY, false, 1));
    history.pileups.add(new History.Pileup(KEY, true, 2));
    assertBroken();
    history.pileups.add(new History.Pileup(KEY, false, 2));
    assertBroken(Promise.ONE_QUERY);
  }

  @Test
  void aSpotCheckExcusesOnlyOneLateQuery() {
    var once = new History.Pileup(KEY, false, 1);
    var twice = new History.Pileup(KEY, false, 2);
    history.pileups.addAll(new Herds.Trial(List.of(once), List.of(twice), 1).lessSpotChecks());
    assertBroken();
    history.pileups.addAll(
        new Herds.Trial(List.of(once, once), List.of(twice, twice), 1).lessSpotChecks());
    assertBroken(Promise.ONE_QUERY);
  }

  @Test
  void aCellThatFetchesAKeyOnEachServer() {
    herd(0, "a", "a", "b");
    history.fetches.add(new Fetch("b.1", KEY, 5, 6));
    assertBroken();
    history.fetches.add(new Fetch("b.1", DELETED, 5, 6));
    assertBroken(Promise.CELL_FETCH);
  }

  @Test
  void keysThatMoveThoughTheirHomeIsThere() {
    herd(0, "a", "a", "b");
    herd(100, "b", "b");
    herd(200, "a", "a", "b");
    assertBroken();
    herd(300, "b", "a", "b");
    assertBroken(Promise.HOMES_STAY);
  }

  @Test
  void theOldReleaseIsToldApartButNotExcused() {
    fault("s", Effect.OLD_RELEASE, 0, 900);
    read(Read.PLAIN, 900, 901, KEY, Answer.ERROR);
    read(Read.PLAIN, 901, 902, KEY, Answer.ERROR);
    var old = new Verdict();
    PageJudge.judgeOldRelease(history, old);
    assertBroken(Promise.CONTAINED);
    assertThat(verdict.violations(Promise.CONTAINED)).isEqualTo(2);
    assertThat(old.violations(Promise.CONTAINED)).isEqualTo(1);
  }

  @Test
  void aFeedThatOmitsExcusesStalenessOnlyUntilItIsCaught() {
    fault("catalog", Effect.FEED_OMITS, 0, 5000);
    read(Read.PLAIN, 6999, 7000, KEY, 0);
    assertBroken();
    read(Read.PLAIN, 7000, 7001, KEY, 0);
    assertBroken(Promise.FRESH);
  }

  @ParameterizedTest
  @EnumSource
  void aCacheFileThatIsWronglyUsedOrIgnored(Restart how) {
    history.attachments.add(new History.Attachment("s", how, 0, how.reattaches() ? 1 : 0));
    assertBroken();
    history.attachments.add(new History.Attachment("s", how, 0, how.reattaches() ? 0 : 1));
    assertBroken(Promise.REATTACHED);
  }

  @Test
  void keysThatAReplacedServerTookWithIt() {
    history.handovers.add(new History.Reread("s", Backend.CATALOG, "", 50, 50, 0, 5, 0));
    assertBroken();
    history.handovers.add(new History.Reread("s", Backend.CATALOG, "", 50, 50, 0, 6, 0));
    assertBroken(Promise.HANDED_OVER);
  }

  @Test
  void aBusyCellWithNoHub() {
    history.traffic.add(new History.Traffic(0, List.of(26L, 20L, 20L, 20L, 14L)));
    assertBroken();
    history.traffic.add(new History.Traffic(0, List.of(25L, 20L, 20L, 20L, 15L)));
    assertBroken(Promise.HUB);
  }

  @Test
  void aServerThatOutgrowsItsMemory() {
    history.footprints.add(new History.Footprint("s", 8 << 20, 1544 << 20));
    assertBroken();
    history.footprints.add(new History.Footprint("s", 8 << 20, 1545 << 20));
    assertBroken(Promise.MEMORY);
  }

  @Test
  void leaks(@TempDir Path directory) throws IOException {
    Path log = directory.resolve("log");
    var leaks = new Leaks(List.of("hunter2"), false, Set.of(Backend.CATALOG), verdict);
    Consumer<String> tap = leaks.peerTaps("s").replies();
    tap.accept("..val!catalog:1:0:..");
    Files.writeString(log, "Opened backend catalog");
    leaks.inFiles(directory);
    assertBroken();
    tap.accept("..val!accounts:1:0:..");
    assertBroken(Promise.UNPOOLED);
    Files.writeString(log, "AUTH hunter2");
    leaks.inFiles(directory);
    assertBroken(Promise.UNPOOLED, Promise.SECRETS);
  }

  @Test
  void plainTextUnderTls() {
    Consumer<String> tap = new Leaks(List.of(), true, Set.of(), verdict).peerTaps("s").replies();
    tap.accept("..val!..");
    assertBroken();
    tap.accept("..val!stock:1:0:..");
    assertBroken(Promise.ENCRYPTED);
  }

  @Test
  void aStrangerWhoIsLetIn() {
    history.admissions.add(new History.Admission("old secret", "s", false, false));
    assertBroken();
    history.admissions.add(new History.Admission("old secret", "s", false, true));
    assertBroken(Promise.ADMITTED);
  }

  @Test
  void aMemberWhoIsRefused() {
    history.admissions.add(new History.Admission("new secret", "s", true, true));
    assertBroken();
    history.admissions.add(new History.Admission("new secret", "s", true, false));
    assertBroken(Promise.ADMITTED);
  }

  @Test
  void aLinkThatIsDialledAndClosed() {
    history.relinks.add(new History.Relink("peers to s", "", 3, 0));
    assertBroken();
    history.relinks.add(new History.Relink("peers to s", "", 2, 1));
    assertBroken(Promise.RELINKED);
  }

  @Test
  void aLinkThatIsNotDialledAgain() {
    history.relinks.add(new History.Relink("s to relay", "", 0, 0));
    assertBroken(Promise.RELINKED);
  }

  @Test
  void poolingThatIsSilentlyOff() {
    var leaks = new Leaks(List.of(), false, Set.of(Backend.CATALOG), verdict);
    Link.Taps taps = leaks.peerTaps("server-0");
    taps.requests().accept("..server-1..");
    taps.requests().accept("..server-2..val!catalog:1:0:..");
    taps.replies().accept("..val!catalog:2:0:..");
    leaks.checkPooled(List.of("server-0", "server-1"));
    assertBroken();
    leaks.forgetPooled();
    leaks.checkPooled(List.of("server-0"));
    assertBroken(Promise.POOLED);
  }

  @Test
  void aServerThatGetsValuesAndSendsNoneIsNotPooling() {
    var leaks = new Leaks(List.of(), false, Set.of(Backend.CATALOG), verdict);
    leaks.peerTaps("server-0").requests().accept("..server-1..val!catalog:1:0:..");
    leaks.checkPooled(List.of("server-0"));
    assertBroken(Promise.POOLED);
  }

  @Test
  void aProcessThatDiesByItself(@TempDir Path directory) throws IOException, InterruptedException {
    var child = new Child(directory, List.of("true"), Map.of(), () -> true, verdict);
    child.start();
    ProcessHandle.current().children().forEach(process -> process.onExit().join());
    child.end("TERM");
    assertBroken(Promise.CLEAN_EXIT);
  }

  private void read(Read read, double sent, double arrived, Key key, int version) {
    history.pages.add(
        new Page("s", read, Kind.UNNAMED, sent, arrived, List.of(new Answer(key, version)), ""));
  }

  private void fault(String target, Effect effect, double from, double to) {
    history.faults.add(new Fault(target, "planted", effect, from, to));
  }

  private void hold(Use use) {
    history.infos.add(
        new Info("s", 0, "1/a/1", 100, 0, Map.of("a", new Use(50, 50, 0, 0), "b", use)));
  }

  /** Under a floor of 10 for the first, and a ceiling of 30 for the second. */
  private void fenced(long ratesBytes, long catalogBytes) {
    history.fences.add(
        new History.Fence(new History.Bounds(Backend.RATES, 10, Backend.CATALOG, 30), 0, 1));
    Map<String, Use> uses =
        Map.of("rates", new Use(ratesBytes, 0, 0, 0), "catalog", new Use(catalogBytes, 0, 0, 0));
    history.infos.add(new Info("s", 0, "1/a/1", 100, 0, uses));
  }

  private void herd(double from, String fetcher, String... members) {
    List<Key> keys = Key.range(Backend.CATALOG, 1, 10);
    history.herds.add(new History.Herd(List.of(members), keys, from, from + 10));
    keys.forEach(key -> history.fetches.add(new Fetch(fetcher + ".1", key, from, from + 1)));
  }

  private void policy(double arrived, String version) {
    history.infos.add(new Info("s", arrived, version, 100, 0, Map.of()));
  }

  private void assertBroken(Promise... promises) {
    PageJudge.judge(history, verdict);
    ServerJudge.judge(history, verdict);
    HerdJudge.judge(history, verdict);
    assertThat(verdict.broken()).containsExactly(promises);
  }
}
