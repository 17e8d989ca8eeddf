package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads any relay's feed in virtual time, and fails if one vouches past a write that it never
 * named.
 */
final class ModelServer {
  private final Clock clock;

  /** When the earliest write of each key that is yet to be named was acknowledged. */
  private final Map<Key, Long> unnamed = new HashMap<>();

  private Position position;
  int renewals;
  int resets;

  ModelServer(Clock clock) {
    this.clock = clock;
  }

  /** Takes a write that reads see from now. Naming its key any earlier does not count. */
  void acknowledged(String key) {
    unnamed.putIfAbsent(Key.of(key), clock.nanos());
  }

  void poll(ChangeFeed feed) {
    Changes changes = feed.changesSince(position).exceptionally(failure -> null).getNow(null);
    if (changes == null) {
      return;
    }
    if (changes.from() == null) {
      unnamed.clear();
      resets += position == null ? 0 : 1;
    }
    position = changes.to();
    changes.keys().forEach(unnamed::remove);
    if (changes.ageNanos() != Changes.NO_EVIDENCE) {
      renewals++;
      long evidenceNanos = clock.nanos() - changes.ageNanos();
      assertThat(unnamed.entrySet()).noneMatch(write -> write.getValue() < evidenceNanos);
    }
  }
}
