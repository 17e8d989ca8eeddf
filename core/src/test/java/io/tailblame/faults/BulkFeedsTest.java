package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two hundred feeds have endless changes, and one thread reads all the server's feeds in turn. */
class BulkFeedsTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin healthy = cell.addOrigin("healthy");

  private long nanosAnAnswer;
  private long busyUntilNanos;

  @Test
  void aQuietBackendKeepsItsHits() {
    assertThat(missesWhileEachAnswerTakes(3 * MS)).isZero();
  }

  @Test
  @ExpectedToFail("Feeds share one thread, so hundreds of bulk loads can silence a quiet feed")
  void aQuietBackendKeepsItsHitsOnAServerThatIsShortOfCores() {
    assertThat(missesWhileEachAnswerTakes(10 * MS)).isZero();
  }

  private int missesWhileEachAnswerTakes(long nanos) {
    IntStream.range(0, 200).forEach(rank -> cell.addOrigin("bulk" + rank));
    Server server = cell.start("a", settings -> settings);
    server.feeds = origin -> inTurn(origin, origin.log());
    time.pass(SECOND);
    server.read(healthy, "k");
    nanosAnAnswer = nanos;
    time.pass(10 * SECOND);

    int misses = 0;
    for (int step = 0; step < 200; step++) {
      misses += server.read(healthy, "k").hit ? 0 : 1;
      time.pass(50 * MS);
    }
    return misses;
  }

  private ChangeFeed inTurn(Origin origin, ChangeFeed log) {
    return since -> {
      boolean bulk = nanosAnAnswer > 0 && origin != healthy;
      Changes changes = bulk ? page(since) : log.changesSince(since).join();
      busyUntilNanos = Math.max(busyUntilNanos, time.now()) + (bulk ? nanosAnAnswer : 0);
      CompletableFuture<Changes> read = new CompletableFuture<>();
      time.after(busyUntilNanos - time.now(), () -> read.complete(changes));
      return read;
    };
  }

  private static Changes page(Position since) {
    Position next = new Position(since.epoch(), since.offset() + 1);
    return new Changes(since, next, List.of(Key.of("k")), Changes.NO_EVIDENCE, true);
  }
}
