package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Value;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.pack.ZstdCompressor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches that went to one peer together. Guarded by the pool's lock.
 *
 * <p>A later search for one of the same keys may <em>follow</em> it, and then gets the same outcome
 * with no ask of its own. That cannot make an answer stale: a value's evidence counts from when
 * this ask was sent, and each follower tests that evidence against its own need.
 */
final class Ask {
  private static final long NOT_YET = Long.MIN_VALUE;

  /**
   * A peer that is known to be late may be silent for this long, or for a quarter of the deadline.
   * If each of its stalls made it count as silent, its stand-ins would fetch all that it holds.
   */
  private static final long LATE_PEER_PATIENCE_NANOS = MILLISECONDS.toNanos(60);

  /** Waits for the outcome at one place, which the peer gives up on at {@code untilNanos}. */
  private record Follower(Search search, int index, long untilNanos) {}

  final long id;
  final MessageKind kind;
  final Peer peer;
  final long sentNanos;

  /**
   * See {@link Hearing#through}. Only the reply can add to it, since the peer may hear more after
   * it has answered.
   */
  long heardThrough;

  /** Whether something must be done if it goes unanswered. If not, an answer is still used. */
  boolean awaited;

  boolean sent;

  /** The place of each is cleared when it is answered. */
  @Nullable Search[] searches = new Search[2];

  int size;

  /** How much of an answer is still expected, if it is awaited. See {@link Inflow}. */
  long owedBytes;

  /** When one of its searches next needs a look. */
  long dueNanos = Long.MAX_VALUE;

  /** How long its peer may be silent, however prompt the other peers are. */
  long leastPatienceNanos;

  private @Nullable List<Follower> followers;
  private int unanswered;
  private boolean repeat = true;
  private long acknowledgedNanos = NOT_YET;

  Ask(long id, MessageKind kind, Peer peer, long sentNanos) {
    this.id = id;
    this.kind = kind;
    this.peer = peer;
    this.sentNanos = sentNanos;
    this.heardThrough = peer.hearing.through();
    this.awaited = kind == MessageKind.ASK;
  }

  void add(Search search) {
    if (size == searches.length) {
      searches = Arrays.copyOf(searches, 4 * size);
    }
    searches[size++] = search;
    unanswered++;
    owedBytes += awaited ? search.pooled.meanAnswerBytes() : 0;
    repeat &= search.asked;
    if (!peer.takesAllAsks() || search.lateHome == peer) {
      leastPatienceNanos = Math.min(LATE_PEER_PATIENCE_NANOS, search.deadlineNanos() / 4);
    }
    hold(search);
  }

  private void hold(Search search) {
    dueNanos = Math.min(dueNanos, search.dueNanos());
    search.asked |= search.leftBy != Leg.WITNESS;
    search.askId = id;
  }

  /** Has a search follow the one at a place, and returns true, if one outcome will do for both. */
  boolean follow(int index, Search search, long nowNanos) {
    Search leader = awaited && index < size ? searches[index] : null;
    if (leader == null
        || leader == search
        || leader.pooled != search.pooled
        || !leader.key.equals(search.key)
        || leader.askId != id
        || nowNanos >= leader.overdueNanos()
        || !isTreatedAlike(leader, search)
        || !isServedByAnyFetch(leader, nowNanos)
        || !isServedByAnyFetch(search, nowNanos)) {
      return false;
    }
    if (followers == null) {
      followers = new ArrayList<>();
    }
    followers.add(new Follower(search, index, leader.expiresNanos));
    hold(search);
    dueNanos = Math.min(dueNanos, leader.expiresNanos);
    return true;
  }

  private static boolean isTreatedAlike(Search leader, Search search) {
    return leader.mayShareAsk()
        && leader.leftBy == search.leftBy
        && (search.asksPrice() || !leader.asksPrice())
        && Standing.rankOf(leader.standing()) == Standing.rankOf(search.standing());
  }

  /**
   * The peer may have a fetch that began a whole wait before this ask. A search that such a fetch
   * would not serve may have no time for another, so the peer must judge that search by itself.
   */
  private boolean isServedByAnyFetch(Search search, long nowNanos) {
    PooledBackend backend = search.pooled;
    return search.oldestNanos <= sentNanos - backend.deadlineNanos() * 9 / 10
        || (backend.hasFeed && backend.feedIsCurrent(nowNanos));
  }

  boolean hasFollowers() {
    return followers != null && !followers.isEmpty();
  }

  /** Removes and returns the followers of one place. */
  List<Search> takeFollowersOf(int index) {
    return takeFollowers(follower -> follower.index == index);
  }

  /** Removes and returns the followers that the peer will no longer answer. */
  List<Search> takeOrphans(long nowNanos) {
    return takeFollowers(follower -> nowNanos >= follower.untilNanos);
  }

  private List<Search> takeFollowers(Predicate<Follower> taken) {
    if (followers == null) {
      return List.of();
    }
    List<Search> searches = followers.stream().filter(taken).map(Follower::search).toList();
    followers.removeIf(taken);
    return searches;
  }

  /** Sets when it next needs a look, given the searches that await it. */
  void comeDueFor(List<Search> waiting) {
    dueNanos = Long.MAX_VALUE;
    waiting.forEach(search -> dueNanos = Math.min(dueNanos, search.dueNanos()));
    if (followers != null) {
      followers.forEach(follower -> dueNanos = Math.min(dueNanos, follower.untilNanos));
    }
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
    // If all its searches have left, it was awaited only for this reply.
    dueNanos = dueNanos == Long.MAX_VALUE ? nowNanos : dueNanos;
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
    if (followers != null) {
      followers.stream()
          .map(Follower::search)
          .filter(search -> isAwaitedBy(search, nowNanos))
          .forEach(waiting::add);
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
    if (followers != null) {
      followers.removeIf(follower -> !follower.search.waiting(nowNanos));
    }
    return !answered();
  }

  boolean answered() {
    return unanswered == 0 && !hasFollowers();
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
