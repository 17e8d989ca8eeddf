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
