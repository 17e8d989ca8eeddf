package io.tailblame.sources.testkit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What every {@link ChangeFeed} must do. Implement this in a JUnit test class. */
public interface FeedContract extends WritableBackend {
  /** Returns the feed under test, which the test class opens and closes. */
  ChangeFeed feed();

  @Test
  default void anInsertAnUpdateAndADeletionAreEachNamedBeforeTheFeedVouchesPastThem() {
    FeedReader reader = FeedReader.caughtUp(feed());

    write("1", "new");
    assertThat(reader.catchUp()).contains("1");
    write("1", "newer");
    assertThat(reader.catchUp()).contains("1");
    delete("1");
    assertThat(reader.catchUp()).contains("1");
  }

  @Test
  default void aBurstOfWritesIsNamedWholeToEachReaderFromItsOwnPosition() {
    FeedReader reader = FeedReader.caughtUp(feed());
    FeedReader later = new FeedReader(feed(), reader.position());
    List<String> keys = IntStream.range(0, 100).mapToObj(String::valueOf).toList();

    keys.forEach(key -> write(key, "new"));

    assertThat(reader.catchUp()).containsAll(keys);
    assertThat(later.catchUp()).containsAll(keys);
  }

  @Test
  default void aQuietFeedGoesOnVouchingWithNoReset() {
    FeedReader reader = FeedReader.caughtUp(feed());
    Position before = requireNonNull(reader.position());

    TestCache.letTheBoundPass();

    assertThat(reader.catchUp()).doesNotContain(FeedReader.EVERYTHING);
    assertThat(requireNonNull(reader.position()).covers(before)).isTrue();
  }

  @Test
  default void aReaderFromAnotherEpochIsReset() {
    Position head = requireNonNull(FeedReader.caughtUp(feed()).position());
    Position foreign =
        new Position(head.epoch() ^ (Long.MAX_VALUE >>> 8), head.offset(), head.otherOffsets());

    assertThat(new FeedReader(feed(), foreign).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  default void aFeedWhoseBackendIsDownStopsVouching() {
    Position head = FeedReader.caughtUp(feed()).position();
    stop();
    long stoppedNanos = Clock.SYSTEM.nanos();
    TestCache.letTheBoundPass();
    long downNanos = Clock.SYSTEM.nanos() - stoppedNanos;

    long ageNanos =
        ChangeFeed.ask(feed(), head)
            .handle(
                (changes, failure) -> failure == null ? changes.ageNanos() : Changes.NO_EVIDENCE)
            .completeOnTimeout(Changes.NO_EVIDENCE, 3, SECONDS)
            .join();

    assertThat(ageNanos).isGreaterThanOrEqualTo(downNanos);
  }
}
