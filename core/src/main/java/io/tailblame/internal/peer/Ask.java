package io.tailblame.internal.peer;

import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.pack.ZstdCompressor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches that went to one peer together. Guarded by the pool's lock. */
final class Ask {
  private static final long NOT_YET = Long.MIN_VALUE;

  final long id;
  final MessageKind kind;
  final Peer peer;
  final long sentNanos;

  /**
   * See {@link Hearing#through}. What the peer shows later, it may have heard after it answered.
   */
  final long heardThrough;

  /** Whether something must be done if it goes unanswered. If not, an answer is still used. */
  boolean awaited;

  boolean sent;

  /** The place of each is cleared when it is answered. */
  @Nullable Search[] searches = new Search[2];

  int size;

  /** The earliest {@link Search#dueNanos} of its searches. */
  long dueNanos = Long.MAX_VALUE;

  private int unanswered;
  private boolean repeat = true;
  private long acknowledgedNanos = NOT_YET;

  Ask(long id, MessageKind kind, Peer peer, long sentNanos) {
    this.id = id;
    this.kind = kind;
    this.peer = peer;
    this.sentNanos = sentNanos;
    this.heardThrough = peer.hearing.through;
    this.awaited = kind == MessageKind.ASK;
  }

  void add(Search search) {
    if (size == searches.length) {
      searches = Arrays.copyOf(searches, 4 * size);
    }
    searches[size++] = search;
    unanswered++;
    dueNanos = Math.min(dueNanos, search.dueNanos());
    repeat &= search.asked;
    search.asked |= search.leftBy != Leg.WITNESS;
    search.askId = id;
  }

  /** Returns whether each of its searches has been in an earlier ask. */
  boolean isRepeat() {
    return repeat && kind != MessageKind.PULL;
  }

  boolean acknowledged() {
    return acknowledgedNanos != NOT_YET;
  }

  void acknowledge(long nowNanos) {
    acknowledgedNanos = nowNanos;
  }

  /** Lets a search go elsewhere. A value that this ask brings will still serve it. */
  void release(Search search, long nowNanos) {
    search.askId = ~id;
    search.peerNanos += (acknowledged() ? acknowledgedNanos : nowNanos) - sentNanos;
  }

  /** Removes and returns one search, or returns null if there is none at that index. */
  @Nullable Search take(int index) {
    Search search = index >= 0 && index < size ? searches[index] : null;
    if (search != null) {
      searches[index] = null;
      unanswered--;
    }
    return search;
  }

  /** Returns whether a search still needs an answer, and has gone nowhere else for it. */
  boolean isAwaitedBy(Search search, long nowNanos) {
    return search.askId == id && search.waiting(nowNanos);
  }

  /** Returns those of its unanswered searches that await it. */
  List<Search> waiting(long nowNanos) {
    List<Search> waiting = new ArrayList<>(unanswered);
    for (Search search : searches) {
      if (search != null && isAwaitedBy(search, nowNanos)) {
        waiting.add(search);
      }
    }
    return waiting;
  }

  /** Drops the searches that have ended, and returns whether any is left. */
  boolean stillWanted(long nowNanos) {
    for (int index = 0; index < size; index++) {
      Search search = searches[index];
      if (search != null && !search.waiting(nowNanos)) {
        take(index);
      }
    }
    return !answered();
  }

  boolean answered() {
    return unanswered == 0;
  }

  /**
   * Its age is the greatest that {@link #arrival} turns into evidence that the search will take.
   */
  Need needOf(Search search) {
    return new Need(
        (sentNanos - search.oldestNanos) / 101 * 100,
        search.expiresNanos - sentNanos,
        search.isBackground(),
        search.leftBy,
        !ZstdCompressor.AVAILABLE,
        search.isAskerAiling(sentNanos),
        search.isRetry(),
        search.asksPrice(),
        search.standing(),
        search.traceParent());
  }

  /**
   * Puts an answer's evidence on this server's clock. Its age is lengthened by as much as two
   * clocks may drift, and counted back from when the ask was sent. That too errs on the old side,
   * since the ask arrived no earlier.
   */
  Evidenced arrival(Value value, Outcome outcome, long latestNanos) {
    long ageNanos = Math.max(Lease.NO_EVIDENCE, Math.min(outcome.ageNanos(), -Lease.NO_EVIDENCE));
    long evidenceNanos = sentNanos - ageNanos - Math.abs(ageNanos) / 100;
    long knownNanos = Math.min(latestNanos, evidenceNanos);
    Evidenced arrival =
        kind == MessageKind.SECOND_ASK
            ? Evidenced.fetched(value, knownNanos, outcome.goodAt())
            : new Evidenced(value, knownNanos, outcome.goodAt());
    // An older release may have cached a value through a bug that this one has fixed.
    return arrival.doubtedIf(outcome.doubtful() || !peer.isCurrent());
  }
}
