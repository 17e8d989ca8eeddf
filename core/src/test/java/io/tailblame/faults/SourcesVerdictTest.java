package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Condition;
import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import org.junit.jupiter.api.Test;

/** One server's source finds that the feed cannot be complete, as with two logs behind one name. */
class SourcesVerdictTest {
  private final Cell cell = new Cell(1);
  private boolean found;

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
