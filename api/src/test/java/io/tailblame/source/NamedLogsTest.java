package io.tailblame.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamedLogsTest {
  private final ChangeLog east = ChangeLog.origin(1, 1 << 20);
  private final ChangeLog west = ChangeLog.origin(2, 1 << 20);
  private final Map<String, ChangeFeed> logs = new HashMap<>(Map.of("east", east, "west", west));
  private final NamedLogs feed = new NamedLogs(() -> logs);
  private final Position start = feed.changesSince(null).join().to();

  @Test
  void aPositionHoldsEachLogsOwnOffset() {
    east.appendCommitted(Key.of("a"));
    west.appendCommitted(Key.of("b"));
    west.appendCommitted(Key.of("c"));

    Changes changes = feed.changesSince(start).join();

    assertThat(changes.keys()).map(Key::toString).containsExactly("a", "b", "c");
    assertThat(changes.to()).isEqualTo(new Position(start.epoch(), 1, List.of(2L)));
  }

  @Test
  void theEvidenceIsThatOfTheOldestLog() {
    logs.put("west", since -> ChangeFeed.askThen(west, since, changes -> changes.withAgeNanos(7)));

    assertThat(feed.changesSince(start).join().ageNanos()).isEqualTo(7);
  }

  @Test
  void aSilentLogSilencesTheFeedAndIsCancelledWithItsRequest() {
    CompletableFuture<Changes> never = new CompletableFuture<>();
    logs.put("west", since -> never);

    assertThat(feed.changesSince(start).cancel(false)).isTrue();
    assertThat(never).isCancelled();
  }

  @Test
  void anotherReaderOfTheSameLogsGoesOnFromAPosition() {
    NamedLogs other = new NamedLogs(() -> logs);
    west.appendCommitted(Key.of("b"));

    Changes first = other.changesSince(start).join();

    assertThat(first).isEqualTo(new Changes(start, start, List.of(), Changes.NO_EVIDENCE, true));
    assertThat(other.changesSince(start).join().keys()).containsExactly(Key.of("b"));
  }

  @Test
  void aLogThatRestartsResetsTheFeedAndIsNamed() {
    west.restartAt(new Position(3, 0), "it was restored");

    Changes changes = feed.changesSince(start).join();

    assertThat(changes.from()).isNull();
    assertThat(changes.to().epoch()).isNotEqualTo(start.epoch());
    assertThat(changes.reason()).isEqualTo("log west: it was restored");
  }

  @Test
  void aLogThatIsAddedOrRenamedResetsTheFeed() {
    logs.put("north", west);
    assertThat(feed.changesSince(start).join().from()).isNull();
    logs.remove("west");
    assertThat(feed.changesSince(start).join().from()).isNull();
  }

  @Test
  void ofTwoPositionsThatAreEachAheadInOneLogNeitherCoversTheOther() {
    Position one = new Position(1, 9, List.of(1L));
    Position other = new Position(1, 2, List.of(3L));

    assertThat(one.covers(other) || other.covers(one)).isFalse();
    assertThat(one.isAfter(other) && other.isAfter(one)).isTrue();
    assertThat(one.furthest(other)).isEqualTo(new Position(1, 9, List.of(3L)));
  }

  @Test
  void aPositionIsDisownedIfAnyLogDisownsItsPart() {
    west.append(4, List.of(Key.of("b")));
    Position undone = new Position(start.epoch(), 0, List.of(2L));
    assertThat(feed.disowns(undone)).isFalse();

    west.screenReaders(offset -> offset != 2);

    assertThat(feed.disowns(undone)).isTrue();
    assertThat(feed.of("shop").disowns(undone)).isTrue();
    assertThat(feed.disowns(start)).isFalse();
  }

  @Test
  void aLogThatRefusesADatasetFailsTheFeedForIt() {
    logs.put(
        "west",
        new ChangeFeed() {
          @Override
          public CompletableFuture<Changes> changesSince(Position since) {
            return west.changesSince(since);
          }

          @Override
          public ChangeFeed of(String dataset) {
            return since -> CompletableFuture.failedFuture(new IllegalStateException(dataset));
          }
        });

    assertThat(feed.of("other").changesSince(start)).isCompletedExceptionally();
  }
}
