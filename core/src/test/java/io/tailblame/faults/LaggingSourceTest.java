package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source says that its values may be older than their fetches. */
class LaggingSourceTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  private static BackendSettings lagging(BackendSettings settings, long lagMillis) {
    return lagging(settings, () -> lagMillis);
  }

  private static BackendSettings lagging(BackendSettings settings, LongSupplier lagMillis) {
    Source source =
        new ForwardingSource(settings.source()) {
          @Override
          public long asOfNanos(long fetchedNanos) {
            return fetchedNanos - lagMillis.getAsLong() * MS;
          }
        };
    return settings.withSource(source.withDatasetPart(""));
  }

  private Server start(long lagMillis, long deadlineMillis) {
    Server server =
        cell.start("a", each -> lagging(each, lagMillis).withDeadlineNanos(deadlineMillis * MS));
    time.pass(3 * SECOND);
    return server;
  }

  @ParameterizedTest(name = "{0} ms behind, under a deadline of {1} ms, it lasts {2} ms")
  @CsvSource({"1250, 500, 240", "300, 500, 1190", "300, 1500, 190"})
  void withASilentFeedItIsAHitForJustAsLongAsItsPageCanWait(long lag, long deadline, long life) {
    Server server = start(lag, deadline);
    server.feedReplies.hold();
    time.pass(2 * SECOND);
    server.send(origin, KEY);

    time.pass((life - 5) * MS);
    assertThat(server.peek(origin, KEY)).containsExactly("v0");
    assertThat(server.fetches).isOne();
    time.pass(10 * MS);
    assertThat(server.peek(origin, KEY)).isEmpty();
  }

  @Test
  void aFeedThatAnswersKeepsItAHitThroughout() {
    Server server = start(1250, 1500);
    server.read(origin, KEY);

    for (int step = 0; step < 300; step++) {
      assertThat(server.peek(origin, KEY)).containsExactly("v0");
      time.pass(10 * MS);
    }
  }

  @Test
  void aPeerThatKnowsOfNoLagKeepsItsCopyNoLonger() {
    Server asker = cell.start("a", each -> lagging(each, 0).withFeed(null));
    Server home = cell.start("b", each -> lagging(each, 1000).withFeed(null));
    cell.join();
    home.read(origin, KEY);
    asker.read(origin, KEY);
    assertThat(asker.peek(origin, KEY)).containsExactly("v0");

    time.pass(500 * MS);

    assertThat(asker.peek(origin, KEY)).isEmpty();
  }

  @Test
  void aMissIsNotGivenOneThatCouldPassTheBoundWhileItsPageWaits() {
    long lagMillis = 1250;
    Server server = start(lagMillis, 1000);
    List<Batch> held = new ArrayList<>();
    Origin slow = cell.addOrigin("slow");
    server.add(slow, each -> each.withSource(held::add).withDeadlineNanos(SECOND));
    server.feedReplies.hold();
    time.pass(2 * SECOND);
    Read read = new Read(origin, KEY);
    server.send(List.of(read, new Read(slow, KEY)));
    time.pass(850 * MS);
    held.forEach(batch -> batch.failAll("it has held the page for long enough"));
    time.pass(SECOND);

    boolean servedFirstFetch = read.content.equals("v0") && server.fetches == 1;
    assertThat(servedFirstFetch ? lagMillis * MS + read.tookNanos : 0).isLessThan(2 * SECOND);
  }

  @Test
  void aValueThatIsAMinuteOldFailsItsLookupAfterOneFetch() {
    Server server = cell.start("a", each -> lagging(each, 60_000).withFeed(null));
    time.pass(90 * SECOND);

    Read read = server.read(origin, KEY);

    assertThat(read.content).isEqualTo(Read.FAILED);
    assertThat(read.tookNanos).isLessThan(50 * MS);
    assertThat(server.fetches).isOne();
  }

  @Test
  void aFreshReadFailsWhileAnOrdinaryOneInTheSameFetchIsServed() {
    Server server = start(300, 500);
    Read fresh = new Read(origin, KEY);
    fresh.skipsCache = true;
    Read ordinary = new Read(origin, KEY);

    server.send(List.of(fresh, ordinary));
    time.pass(100 * MS);

    assertThat(List.of(fresh.content, ordinary.content)).containsExactly(Read.FAILED, "v0");
    assertThat(server.fetches).isOne();
  }

  @Test
  void theFeedDoesNotVouchForAValueThatMayMissAChangeItHasNamed() {
    Value old = origin.value(KEY);
    Source replica = batch -> batch.answer(0, old);
    Server server = cell.start("a", each -> lagging(each.withSource(replica), 60_000));
    time.pass(90 * SECOND);
    origin.write(KEY);
    time.pass(10 * SECOND);

    assertThat(server.read(origin, KEY).content).isEqualTo(Read.FAILED);
    time.pass(SECOND);
    assertThat(server.peek(origin, KEY)).isEmpty();
  }

  @Test
  void aHomeDoesNotPassOnAValueThatIsAMinuteOld() {
    Server asker = cell.start("a", each -> lagging(each, 60_000).withFeed(null));
    Server home = cell.start("b", each -> lagging(each, 60_000).withFeed(null));
    cell.join();

    assertThat(asker.read(origin, KEY).content).isEqualTo(Read.FAILED);
    assertThat(asker.fetches + home.fetches).isLessThanOrEqualTo(2);
  }

  @Test
  void anOldValueStaysOldOnceTheSourceHasCaughtUp() {
    AtomicLong lagMillis = new AtomicLong(60_000);
    Server server = cell.start("a", each -> lagging(each, lagMillis::get).withFeed(null));
    server.read(origin, KEY);

    lagMillis.set(0);

    assertThat(server.peek(origin, KEY)).isEmpty();
  }

  @Test
  void lagThatIsFoundLaterAgesTheValuesFetchedBefore() {
    AtomicLong lagMillis = new AtomicLong();
    Server server = cell.start("a", each -> lagging(each, lagMillis::get).withFeed(null));
    server.read(origin, KEY);

    lagMillis.set(60_000);

    assertThat(server.peek(origin, KEY)).isEmpty();
  }
}
