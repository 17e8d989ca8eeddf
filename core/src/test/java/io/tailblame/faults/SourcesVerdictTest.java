package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Condition;
import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One server's source finds that the feed cannot be complete, as with two logs behind one name. */
class SourcesVerdictTest {
  private final Cell cell = new Cell(1);
  private boolean found;
  private long incompleteUntilNanos = Long.MIN_VALUE;

  private Source finding(Source inner) {
    return new Source() {
      @Override
      public void fetch(Batch batch) {
        inner.fetch(batch);
      }

      @Override
      public String dataset() {
        return inner.dataset();
      }

      @Override
      public boolean distrustsFeed() {
        return found;
      }

      @Override
      public long feedIncompleteUntilNanos() {
        return incompleteUntilNanos;
      }
    };
  }

  @Test
  void peersStopBelievingTheFeedForAsLongAsTheSourceDoes() {
    cell.addOrigin("stock");
    cell.start("finder", settings -> settings.withSource(finding(settings.source())));
    Server peer = cell.start("peer", settings -> settings);
    cell.join();

    found = true;
    cell.time.pass(20 * SECOND);
    assertThat(disbelieves(peer)).isTrue();

    found = false;
    cell.time.pass(10 * SECOND);
    assertThat(disbelieves(peer)).isFalse();
  }

  @Test
  void aServerThatStartsWhileTheFeedIsIncompleteRenewsNothingMeanwhileAndRaisesNoAlarm() {
    Origin stock = cell.addOrigin("stock");
    Server finder =
        cell.start("finder", settings -> settings.withSource(finding(settings.source())));
    incompleteUntilNanos = finder.host.nanos() + 15 * SECOND;
    cell.time.pass(2 * SECOND);
    Server late = cell.start("late", settings -> settings.withRefresh(false));
    cell.join();
    cell.time.pass(SECOND);
    String[] keys = {"a", "b", "c", "d", "e", "f"};
    late.send(stock, keys);
    cell.time.pass(11 * SECOND);

    Stream.of(keys).forEach(stock::writeUnannounced);
    assertThat(disbelieves(finder) || disbelieves(late)).isFalse();
    cell.time.pass(2 * SECOND);

    assertThat(Stream.of(keys).map(key -> late.read(stock, key).content)).containsOnly("v1");
    cell.time.pass(3 * SECOND);
    int fetches = finder.fetches + late.fetches;
    Stream.of(keys).forEach(key -> late.read(stock, key));
    assertThat(finder.fetches + late.fetches).isEqualTo(fetches);
  }

  private static boolean disbelieves(Server server) {
    return server
        .engine
        .measure()
        .backends()
        .get("stock")
        .conditions()
        .containsKey(Condition.FEED_NOT_BELIEVED);
  }
}
