package io.tailblame.sources.testkit;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * What a source with one read replica must do. Implement this in a JUnit test class. Keys 1 to 3 of
 * the table {@code p (id, v)} start with the value {@code old}.
 */
public interface ReplicaContract {
  /**
   * What is under test, which the test class opens and closes.
   *
   * @param primary runs SQL there, and returns once that is acknowledged
   */
  record Replicated(Source source, ChangeFeed feed, Consumer<String> primary, Child replica) {}

  Replicated replicated();

  private Source source() {
    return replicated().source();
  }

  private void changeKeyOne() {
    replicated().primary().accept("UPDATE p SET v = 'new' WHERE id = 1");
  }

  /** Has the replica stop applying changes, or go on. It answers all the while. */
  void setReplicating(boolean replicating);

  /** Waits until a fetch that allows some age is served by the replica, and may be renewed. */
  default void awaitReplica() {
    Position position = requireNonNull(FeedReader.caughtUp(replicated().feed()).position());
    eventually()
        .until(
            () -> lenient("1").after(position).from(source()).get(0),
            outcome -> outcome.startsWith("behind: "));
  }

  private static Outcomes lenient(String key) {
    return afterALull(key).allowing(Duration.ofMillis(1490));
  }

  /**
   * Returns a batch that only a replica can answer from behind. A primary may do so from a plan
   * that it has kept, but only while its batches come close together.
   */
  static Outcomes afterALull(String key) {
    await().pollDelay(Duration.ofMillis(60)).until(() -> true);
    return Outcomes.of(key);
  }

  @Test
  default void aReplicaThatStopsServesNothingPastTheBoundAndServesAgainOnceItHasCaughtUp() {
    awaitReplica();
    setReplicating(false);
    changeKeyOne();
    assertThat(Outcomes.of("1").fresh().from(source())).containsExactly("new");
    letTheBoundPass();
    assertThat(lenient("1").from(source())).containsExactly("new");

    setReplicating(true);
    eventually().until(() -> lenient("1").from(source()), List.of("behind: new")::equals);
  }

  @Test
  default void aReplicasValueIsRenewedUnlessItMayHaveMissedAChangeThatWasAlreadyNamed() {
    try (TestCache cache = new TestCache(source(), replicated().feed())) {
      awaitReplica();
      cache.awaitRenewal("3");
      setReplicating(false);
      changeKeyOne();
      cache.awaitCached(Map.of());
      cache.get("1");
      cache.get("2");
      letTheBoundPass();

      assertThat(cache.get("1")).isEqualTo("new");
      assertThat(cache.hits("2")).isTrue();
    }
  }

  @Test
  default void aReplicaThatCrashesFailsNoFetch() {
    awaitReplica();
    replicated().replica().kill();

    assertThat(lenient("2").from(source())).containsExactly("old");
  }

  @Test
  default void aReplicaThatHasFallenSilentIsSentNothing() {
    awaitReplica();
    replicated().replica().pause();
    letTheBoundPass();

    assertThat(
            Outcomes.of("2")
                .allowing(Duration.ofHours(1))
                .lasting(Duration.ofSeconds(2))
                .from(source()))
        .containsExactly("old");
  }
}
