package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Shortage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.exceptions.JedisDataException;

/** Each test records a reply just inside a promise, and then plants one just outside it. */
class KindsTest {
  /** A search waits 60 ms for it. */
  private static final Key OPTIONAL = new Key(Backend.CATALOG, 1);

  private static final Key NEEDED = new Key(Backend.STOCK, 1);
  private static final List<Key> KEYS = List.of(OPTIONAL, NEEDED);
  private static final byte[] FIRST_LEFT_OUT = "{\"1\":\"catalog:1\"}".getBytes(UTF_8);

  private final JedisDataException timeout = new JedisDataException("TIMEOUT no answer");
  private final JedisDataException refusal = new JedisDataException("OVERLOADED");

  private final History history = new History();

  @Test
  void aNilThatIsNotListedAsLeftOutSaysNotFound() {
    reply(Kind.SEARCH, 60, FIRST_LEFT_OUT, null, NEEDED.value(0));
    assertBroken();
    reply(Kind.SEARCH, 60, null, null, NEEDED.value(0));
    assertBroken(Promise.NEVER_NIL);
  }

  @Test
  void aKeyThatIsListedAsLeftOutHasANilInItsPlace() {
    reply(Kind.SEARCH, 60, FIRST_LEFT_OUT, OPTIONAL.value(0), NEEDED.value(0));
    assertBroken(Promise.WELL_FORMED);
  }

  @Test
  void theOldReleaseMayPutAnErrorInAnArrayButItsOtherKeysAreJudged() {
    history.faults.add(new Fault("s", "old", Effect.OLD_RELEASE, 0, 1000));
    down(Backend.CATALOG);
    record(Kind.UNNAMED, 450, byDefault(timeout, NEEDED.value(0)));
    assertBroken();
    record(Kind.UNNAMED, 450, byDefault(timeout, OPTIONAL.value(0)));
    assertBroken(Promise.RIGHT);
  }

  @Test
  void theOldReleaseIsExcusedNoOtherMisshapenReply() {
    history.faults.add(new Fault("s", "old", Effect.OLD_RELEASE, 0, 1000));
    record(Kind.UNNAMED, 1, byDefault(OPTIONAL.value(0)));
    assertBroken(Promise.WELL_FORMED);
  }

  private static Reply byDefault(Object... places) {
    return RespReplies.read(Kind.UNNAMED, KEYS, List.of(places), false);
  }

  @Test
  void aKeyThatTheKindNeedsIsNeverLeftOut() {
    reply(Kind.CHECKOUT, 1000, FIRST_LEFT_OUT, null, NEEDED.value(0));
    assertBroken(Promise.LEFT_OUT);
  }

  @Test
  void aPartOfAHealthyBackendIsNotLeftOutBeforeItsWaitEnds() {
    reply(Kind.SEARCH, 59, FIRST_LEFT_OUT, null, NEEDED.value(0));
    assertBroken(Promise.LEFT_OUT);
  }

  @Test
  void aThinPageEndsWithItsWait() {
    down(Backend.CATALOG);
    reply(Kind.SEARCH, 160, FIRST_LEFT_OUT, null, NEEDED.value(0));
    assertBroken();
    reply(Kind.SEARCH, 161, FIRST_LEFT_OUT, null, NEEDED.value(0));
    assertBroken(Promise.PART_WAIT);
  }

  @Test
  void aBackendsFaultDoesNotExcuseAFailedOptionalPart() {
    down(Backend.CATALOG);
    reply(Kind.SEARCH, 225, null, timeout, NEEDED.value(0));
    assertBroken(Promise.OPTIONAL);
  }

  @Test
  void eachKindIsHeldToItsOwnDeadline() {
    down(Backend.STOCK);
    reply(Kind.CHECKOUT, 1100, null, OPTIONAL.value(0), timeout);
    reply(Kind.SEARCH, 225, null, OPTIONAL.value(0), timeout);
    assertBroken();
    reply(Kind.CHECKOUT, 899, null, OPTIONAL.value(0), timeout);
    reply(Kind.SEARCH, 351, null, OPTIONAL.value(0), timeout);
    assertBroken(Promise.DEADLINE, Promise.NOT_EARLY);
  }

  @Test
  void aWholeErrorFailsTheKeyThatItNames() {
    var error = new JedisDataException("BACKEND failed (key 'stock:1')");
    record(Kind.UNNAMED, 1, RespReplies.read(Kind.UNNAMED, KEYS, error, false));
    assertBroken(Promise.CONTAINED);
    down(Backend.STOCK);
    assertBroken();
  }

  @Test
  void aMinorPageIsRefusedWholeOnlyIfOneOfItsBackendsWasHit() {
    reply(Kind.CRAWLER, 1, null, refusal, refusal);
    down(Backend.ORDERS);
    assertBroken(Promise.CONTAINED);
    down(OPTIONAL.backend());
    assertBroken();
  }

  @Test
  void aBackendThatWasHitExcusesNoOtherFailureOfItsPage() {
    down(OPTIONAL.backend());
    reply(Kind.CHECKOUT, 1, null, refusal, refusal);
    assertBroken(Promise.CONTAINED);
    history.pages.clear();
    reply(Kind.CRAWLER, 450, null, refusal, timeout);
    assertBroken(Promise.CONTAINED);
    history.pages.clear();
    reply(Kind.CRAWLER, 1, null, OPTIONAL.value(0), refusal);
    assertBroken(Promise.CONTAINED);
  }

  @Test
  void aMinorPagesWholeErrorMustNameTheBackendThatWasHit() {
    var error = new JedisDataException("OVERLOADED since catalog is busy (key 'stock:1')");
    record(Kind.CRAWLER, 1, RespReplies.read(Kind.CRAWLER, KEYS, error, false));
    down(Backend.ORDERS);
    assertBroken(Promise.CONTAINED);
    down(Backend.CATALOG);
    assertBroken();
  }

  @Test
  void byDefaultNoErrorIsInsideAnArray() {
    down(NEEDED.backend());
    List<?> places = List.of(OPTIONAL.value(0), timeout);
    record(Kind.UNNAMED, 450, RespReplies.read(Kind.UNNAMED, KEYS, places, false));
    assertBroken(Promise.WELL_FORMED);
  }

  @Test
  void aMoreImportantKindLosesASmallerShareOfItsPages() {
    shortage(90, 1, 1);
    shortage(90, 50, 49);
    assertBroken();
    shortage(50, 50, 0);
    assertBroken(Promise.PRIORITY);
  }

  @Test
  void aPageThatIsRefusedAtOnceCostsNoFetch() {
    List<Answer> answers = List.of(new Answer(OPTIONAL, Answer.OVERLOADED));
    var page = new Page("s", Read.PLAIN, Kind.CRAWLER, 10, 11, answers, "OVERLOADED");
    history.shortages.add(new Shortage("a test", List.of(page)));
    history.fetches.add(new History.Fetch("s.1", OPTIONAL, 9, 20));
    assertBroken();
    history.fetches.add(new History.Fetch("s.1", OPTIONAL, 12, 20));
    assertBroken(Promise.WHOLE_PAGES);
  }

  private void shortage(int... percentsLost) {
    List<Page> pages = new ArrayList<>();
    for (int rank = 0; rank < percentsLost.length; rank++) {
      for (int i = 0; i < 100; i++) {
        String error = i < percentsLost[rank] ? "OVERLOADED" : "";
        pages.add(new Page("s", Read.PLAIN, Kind.RANKED.get(rank), 0, 1, List.<Answer>of(), error));
      }
    }
    history.shortages.add(new Shortage("a test", pages));
  }

  private void reply(Kind kind, double tookMs, @Nullable Object... places) {
    record(kind, tookMs, RespReplies.read(kind, KEYS, Arrays.asList(places), true));
  }

  private void record(Kind kind, double tookMs, Reply reply) {
    history.pages.add(new Page("s", Read.PLAIN, kind, 0, tookMs, reply.answers(), reply.error()));
  }

  private void down(Backend backend) {
    history.faults.add(new Fault(backend.host(), "down", Effect.BACKEND_DOWN, 0, 1));
  }

  private void assertBroken(Promise... promises) {
    var verdict = new Verdict();
    PageJudge.judge(history, verdict);
    KindJudge.judge(history, verdict);
    assertThat(verdict.broken()).containsExactlyInAnyOrder(promises);
  }
}
