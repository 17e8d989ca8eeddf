package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source says that its values may be older than their fetches. */
class LaggingSourceTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  private static BackendSettings lagging(BackendSettings settings, long lagMillis) {
    Source source =
        new ForwardingSource(settings.source()) {
          @Override
          public long asOfNanos(long fetchedNanos) {
            return fetchedNanos - lagMillis * MS;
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
  @ExpectedToFail("the miss that fetches it dates it by its fetch")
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
}
