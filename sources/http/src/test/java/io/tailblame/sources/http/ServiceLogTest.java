package io.tailblame.sources.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ServiceLogTest {
  private static final Position BLUE = new Position(71, 5);
  private static final Position GREEN = new Position(72, 5);

  private final AtomicLong nanos = new AtomicLong();
  private final ServiceLog log = new ServiceLog(null, true, nanos::incrementAndGet);

  private void fetch(Position answer, Position feed) throws Refusal {
    log.check(answer, nanos.incrementAndGet(), log.floorAt(feed), feed);
  }

  @Test
  void aLogThatARollbackBringsBackIsBelievedThoughAFetchSawItBeforeAPollDid() throws Refusal {
    ChangeFeed feed =
        log.follow(since -> completedFuture(Changes.startAt(Positions.RIVALRY, RivalLogs.REASON)));
    for (Position answer : List.of(BLUE, GREEN, BLUE, GREEN)) {
      fetch(answer, null);
    }

    Position reader = feed.changesSince(Positions.handoverFrom(BLUE.epoch())).join().to();

    assertThatNoException().isThrownBy(() -> fetch(BLUE, reader));
  }
}
