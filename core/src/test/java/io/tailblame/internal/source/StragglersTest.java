package io.tailblame.internal.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StragglersTest {
  private long nowNanos;
  private final Stragglers stragglers = new Stragglers(() -> nowNanos);
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private final List<List<String>> started = new ArrayList<>();

  @BeforeEach
  void cancelAFetch() {
    stragglers.add(List.of(Key.of("a"), Key.of("b")), 10, stopped);
  }

  private void fetch(String... keys) {
    stragglers.whenFree(List.of(keys), Key::of, started::add);
  }

  @Test
  void itsKeysWaitUntilItStopsAndHoldUpNoOther() {
    fetch("a", "other", "b");
    assertThat(started).containsExactly(List.of("other"));

    stopped.complete(true);
    assertThat(started).containsExactly(List.of("other"), List.of("a", "b"));
  }

  @Test
  void oneThatNeverStopsBarsItsKeysForFiveLifetimes() {
    nowNanos = 49;
    fetch("a");
    nowNanos = 50;
    fetch("b");

    assertThat(started).containsExactly(List.of("b"));
  }
}
