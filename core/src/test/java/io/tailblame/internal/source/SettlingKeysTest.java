package io.tailblame.internal.source;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettlingKeysTest {
  private static final Key COLD = Key.of("cold");
  private static final Key HOT = Key.of("hot");

  private long nowNanos;
  private final SettlingKeys settling = new SettlingKeys(() -> nowNanos);
  private final ChangeLog log = ChangeLog.origin();
  private final ChangeFeed feed = settling.watch(log);
  private Position position = log.head();

  private List<Key> poll() {
    Changes changes = feed.changesSince(position).join();
    position = changes.to();
    return changes.keys();
  }

  /**
   * Returns a connector's keys, once its feed has started or been reset after the log's changes.
   */
  private SettlingKeys connectorAfterAGap(boolean reset, int laterAnswers) {
    SettlingKeys keys = new SettlingKeys(() -> nowNanos, Changes::provisional);
    ChangeFeed watched = keys.watch(log);
    Position at = reset ? new Position(log.head().epoch() + 1, 0) : null;
    for (int answer = 0; answer <= laterAnswers; answer++) {
      at = watched.changesSince(at).join().to();
    }
    return keys;
  }

  @ParameterizedTest
  @CsvSource({"true,0", "true,2", "false,0", "false,2"})
  void aKeyThatWasAnnouncedBeforeAStartOrResetIsSettling(boolean reset, int laterAnswers) {
    log.append(HOT);
    SettlingKeys keys = connectorAfterAGap(reset, laterAnswers);

    nowNanos += SECONDS.toNanos(1);
    assertThat(keys.among(List.of(HOT)).stream()).containsExactly(0);
    nowNanos += SECONDS.toNanos(1);
    assertThat(keys.among(List.of(HOT)).stream()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noKeyIsSettlingOnceTheFeedHasShownThatItNamesOnlyCommits(boolean reset) {
    log.appendCommitted(HOT);

    assertThat(connectorAfterAGap(reset, 1).among(List.of(HOT)).stream()).isEmpty();
  }

  @Test
  void aKeyThatWasLastFetchedBeforeItSettledIsNamedOnceMore() {
    log.appendCommitted(COLD);
    log.appendCommitted(HOT);
    assertThat(poll()).containsExactly(COLD, HOT);
    assertThat(settling.among(List.of(COLD, Key.of("other"), HOT)).stream()).containsExactly(0, 2);

    nowNanos += SECONDS.toNanos(1);
    assertThat(poll()).isEmpty();

    nowNanos += SECONDS.toNanos(1);
    assertThat(settling.among(List.of(HOT)).stream()).isEmpty();
    assertThat(poll()).containsExactly(COLD);
    assertThat(settling.among(List.of(COLD)).stream()).isEmpty();
    assertThat(poll()).isEmpty();
  }
}
