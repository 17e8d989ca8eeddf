package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/** The evictions of one call of an annotated method. It belongs to the call's thread. */
final class CallEvictions {
  /** A load that begins this soon after a change is never renewed, so a repeat needs no row. */
  private static final long SAME_CHANGE_NANOS = MILLISECONDS.toNanos(250);

  /** The name of the call in each of its {@link Holds}. */
  private final Map<TailblameCache, String> holds = new HashMap<>();

  private Supplier<List<Eviction>> evictions = List::of;
  private List<Eviction> announced = List.of();
  private long announcedNanos;
  private boolean awaitsSpring;

  /** Says what the method would evict if it ended now. */
  void willEvict(Supplier<List<Eviction>> soFar) {
    evictions = soFar;
  }

  /** Returns what it has evicted, or will. A hold stands for each key that is still unknown. */
  List<Eviction> soFar() {
    Supplier<List<Eviction>> own = evictions;
    evictions = List::of; // A key's expression may commit a transaction too.
    List<Eviction> found = own.get();
    evictions = own;
    return found.stream().map(it -> it.isUnknown() ? holdOf(it.cache()) : it).toList();
  }

  private Eviction holdOf(TailblameCache cache) {
    return new Eviction(
        cache, Holds.HOLD + holds.computeIfAbsent(cache, first -> UUID.randomUUID().toString()));
  }

  /** Announces the method's evictions, which Spring's own interceptor will make again. */
  void announce(List<Eviction> found, boolean onlyAtCommit) {
    List<Eviction> made = new ArrayList<>();
    for (Eviction each : found) {
      if (each.change().equals(Eviction.LEFT_TO_SPRING)) {
        awaitsSpring = true;
        made.add(holdOf(each.cache()));
      } else {
        made.add(each.isUnknown() ? each.ofWholeCache() : each);
      }
    }
    if (!awaitsSpring) {
      made.addAll(releases());
    }
    evictions = () -> made;
    announced = onlyAtCommit ? List.of() : made;
    announcedNanos = Clock.SYSTEM.nanos();
    made.forEach(eviction -> TransactionEvictions.announce(eviction, onlyAtCommit));
  }

  /** Says that Spring's interceptor has made its own evictions. */
  void noteSpringsEnd() {
    if (awaitsSpring) {
      releases().forEach(it -> TransactionEvictions.announce(it, /* onlyAtCommit= */ false));
    }
  }

  private List<Eviction> releases() {
    return holds.entrySet().stream()
        .map(it -> new Eviction(it.getKey(), Holds.RELEASE + it.getValue()))
        .toList();
  }

  /** Other instances see a row only at its commit, however long that took. */
  void noteCommitOf(Collection<Eviction> rows) {
    if (rows.containsAll(announced)) {
      announcedNanos = Clock.SYSTEM.nanos();
    }
  }

  boolean hasJustAnnounced(Eviction eviction) {
    return announced.contains(eviction)
        && Clock.SYSTEM.nanos() - announcedNanos < SAME_CHANGE_NANOS;
  }
}
