package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The evictions of one call of an annotated method. It belongs to the call's thread.
 *
 * <p>Each commit during the call carries them, with one of {@link Holds} in place of any that is in
 * doubt. Spring's interceptor settles the doubt when it evicts. If it never does, as after an
 * exception, all that was in doubt is evicted, unless nothing commits.
 */
final class CallEvictions {
  /** A load that begins this soon after a change is never renewed, so a repeat needs no row. */
  private static final long SAME_CHANGE_NANOS = MILLISECONDS.toNanos(250);

  private final Map<TailblameCache, Eviction> holds = new HashMap<>();
  private final List<Eviction> heard = new ArrayList<>();
  private final Set<Eviction> inner = new HashSet<>();
  private Supplier<List<Eviction>> evictions = List::of;
  private List<Eviction> doubts = List.of();
  private List<Eviction> announced = List.of();
  private long announcedNanos;
  private boolean isIntercepted;

  /** Whether a write may have committed while an eviction was in doubt. */
  private boolean mayHaveWritten;

  private boolean mayHaveRolledBack;

  /** Says that a transaction in this call may have ended without its write. */
  void noteRollback() {
    mayHaveRolledBack = true;
  }

  /** Notes an eviction by something that this call has run, such as a hook after its commit. */
  void noteInner(Eviction eviction) {
    inner.add(eviction.cache().puts.areMade() ? eviction : eviction.ofWholeCache());
  }

  /** Returns whether the call's result may no longer be the value of the key that it puts. */
  boolean mayHaveOutdated(Eviction ofKey) {
    return mayHaveRolledBack || inner.contains(ofKey) || inner.contains(ofKey.ofWholeCache());
  }

  /** Says that Spring's interceptor is at work in this call. It is not while the app starts. */
  void noteIntercepted() {
    isIntercepted = true;
  }

  boolean isIntercepted() {
    return isIntercepted;
  }

  /** Notes an eviction by Spring's interceptor, and returns whether it still needs a row. */
  boolean hear(Eviction eviction) {
    heard.add(eviction);
    return !announced.contains(eviction)
        || Clock.SYSTEM.nanos() - announcedNanos >= SAME_CHANGE_NANOS;
  }

  List<Eviction> heard() {
    return heard;
  }

  /** Says that the method begins, and what it would evict if it ended at any time. */
  void willEvict(Supplier<List<Eviction>> soFar) {
    // A method may run for long, and one needless eviction costs less than a long hold.
    evictions =
        () -> soFar.get().stream().map(it -> it.isUnknown() ? it : it.forCertain()).toList();
  }

  /** Returns what a commit must carry now. */
  List<Eviction> soFar() {
    return evictions.get().stream().map(it -> it.isInDoubt() ? holdOf(it.cache()) : it).toList();
  }

  private Eviction holdOf(TailblameCache cache) {
    return holds.computeIfAbsent(cache, Eviction::newHold);
  }

  /** Says that the method has ended, and announces the evictions that are certain. */
  void announce(List<Eviction> found, boolean threw) {
    List<Eviction> certain = found.stream().filter(it -> !it.isInDoubt()).toList();
    boolean onlyAtCommit = threw && !mayHaveWritten;
    if (!TransactionEvictions.isOpen() && !threw) {
      mayHaveWritten = true;
    }
    (threw ? found : certain)
        .forEach(it -> TransactionEvictions.overtakePuts(it.forCertain(), this));
    evictions = () -> found;
    doubts = found.stream().filter(Eviction::isInDoubt).toList();
    announced = certain;
    announcedNanos = Clock.SYSTEM.nanos();
    certain.forEach(eviction -> TransactionEvictions.announce(eviction, onlyAtCommit));
    if (!isIntercepted || doubts.isEmpty()) {
      settle(/* springHasEvicted= */ false);
    }
  }

  /** Ends the doubts and their holds, since Spring's interceptor will do no more. */
  void settle(boolean springHasEvicted) {
    for (Eviction doubt : doubts) {
      if (!springHasEvicted && (mayHaveWritten || TransactionEvictions.isOpen())) {
        TransactionEvictions.announce(doubt.forCertain(), /* onlyAtCommit= */ !mayHaveWritten);
      }
    }
    // A commit that threw may have taken effect. Its hold then did too, and must run out.
    if (springHasEvicted || mayHaveWritten) {
      holds.values().forEach(hold -> TransactionEvictions.sendAtEnd(hold.release()));
    }
    holds.clear();
    doubts = List.of();
    evictions = () -> announced;
  }

  /** A statement may commit by itself while a transaction is suspended. */
  void noteSuspension() {
    mayHaveWritten |= !holds.isEmpty();
  }

  /** Other instances see a row only at its commit, however long that took. */
  void noteCommitOf(Collection<Eviction> rows) {
    mayHaveWritten |= !holds.isEmpty();
    if (rows.containsAll(announced)) {
      announcedNanos = Clock.SYSTEM.nanos();
    }
  }
}
