package io.tailblame.spring.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tailblame.source.Changes;
import io.tailblame.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The writes to one cache's data whose keys are still to come. Thread-safe.
 *
 * <p>A write may commit inside a method whose key is its result. It then carries a hold, and the
 * method's evictions carry that hold's release. In between, the feed vouches for nothing newer than
 * the hold, so every entry ends within the bound. If no release comes, all entries are dropped. A
 * {@link Forewarning} sends holds too.
 */
final class Holds {
  /** How these rows begin. The rest names the call. */
  static final String HOLD = "?";

  static final String RELEASE = "!";

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The instant that the feed had vouched for before a hold, and when that was last repeated. */
  private record Hold(long evidenceNanos, long seenNanos) {}

  private final Clock clock;
  private final Runnable dropAll;

  /** A queued repeat of a hold may come after its release. */
  private final Cache<String, Boolean> released;

  // Guarded by this object's lock.
  private final Map<String, Hold> open = new HashMap<>();
  private long evidenceNanos;

  Holds(Clock clock, Runnable dropAll) {
    this.clock = clock;
    this.dropAll = dropAll;
    this.released = Caffeine.newBuilder().ticker(clock::nanos).expireAfterWrite(PATIENCE).build();
    this.evidenceNanos = clock.nanos() - PATIENCE.toNanos();
  }

  static boolean isOwn(String change) {
    return change.startsWith(HOLD) || change.startsWith(RELEASE);
  }

  synchronized void note(String change) {
    String call = change.substring(1);
    if (change.startsWith(RELEASE)) {
      released.put(call, true);
      open.remove(call);
    } else if (released.getIfPresent(call) == null) {
      open.merge(
          call,
          new Hold(evidenceNanos, clock.nanos()),
          (first, repeat) -> new Hold(first.evidenceNanos(), repeat.seenNanos()));
    }
  }

  /** Returns an answer whose rows have been noted, with only the evidence that still stands. */
  synchronized Changes limit(Changes answer, long askedNanos) {
    long nowNanos = clock.nanos();
    if (open.values().removeIf(hold -> nowNanos - hold.seenNanos() > PATIENCE.toNanos())) {
      dropAll.run();
    }
    long ageNanos = answer.ageNanos();
    if (ageNanos != Changes.NO_EVIDENCE) {
      evidenceNanos = Math.max(evidenceNanos, askedNanos - ageNanos);
    }
    for (Hold hold : open.values()) {
      ageNanos = Math.max(ageNanos, nowNanos - hold.evidenceNanos());
    }
    return answer.withAgeNanos(ageNanos);
  }
}
