package io.tailblame.server.resp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The connections of one event loop that have commands to start, oldest first. For that loop only.
 *
 * <p>A loop that started each page as it read it would, when short of processor time, leave its
 * backlog in the kernel, where it has no age and cannot be refused. So reading only joins this
 * queue, and each turn of the loop starts pages for one short slice. Answers for pages in progress
 * then come before new pages, turns stay short, and the backlog is here, with its age known.
 *
 * <p>What a slice leaves behind is shed once it is old: first its misses, which are nearly all of a
 * page's cost, and then its hits too. A burst may wait longer than a standing queue. A pause alone
 * sheds nothing, since those who sat through it get a slice first. A loop that keeps stalling sheds
 * sooner, once it is shedding or its queue has sat through a stall, because a page that it leaves
 * for the next turn will lose that much again.
 *
 * <p>A queue that is old but short is no overload. Its loop is being kept from its core, and
 * shedding so few would free next to nothing. They get longer slices, and all the time there is.
 */
final class AdmissionQueue {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(2);
  static final long BURST_NANOS = MILLISECONDS.toNanos(150);
  static final long STANDING_NANOS = MILLISECONDS.toNanos(30);
  static final long HOPELESS_NANOS = MILLISECONDS.toNanos(250);
  static final int FEW = 16;

  /** What a page may be given. */
  enum Service {
    FULL,
    HITS,
    NONE
  }

  /** A connection. It has at most one place in the queue, which bounds the queue. */
  @FunctionalInterface
  interface Member {
    /** Starts a command, and more while {@link #hasTime}. */
    void takeTurn();
  }

  private record Place(Member member, long joinedNanos) {}

  private final Clock clock;
  private final LongSupplier stallNanos;
  private final Executor thisTurn;
  private final Executor nextTurn;
  private final ArrayDeque<Place> places = new ArrayDeque<>();
  private final Runnable turn = this::turn;
  private boolean scheduled;
  private long sliceEndNanos;
  private long memberEndNanos;
  private long overloadedUntilNanos;

  /** When the last turn ended, if it left anyone waiting. */
  private long leftWaitingNanos = Long.MAX_VALUE;

  private Service service = Service.FULL;
  private long joinedNanos;

  /**
   * @param stallNanos tells how much time a page should expect to lose to stalls
   * @param thisTurn runs a task once the loop has read the sockets that it knows to be ready
   * @param nextTurn runs a task once it has polled them again, and dealt with the timers that are
   *     due
   */
  AdmissionQueue(Clock clock, LongSupplier stallNanos, Executor thisTurn, Executor nextTurn) {
    this.clock = clock;
    this.stallNanos = stallNanos;
    this.thisTurn = thisTurn;
    this.nextTurn = nextTurn;
  }

  void join(Member member) {
    long nowNanos = clock.nanos();
    places.add(new Place(member, nowNanos));
    if (!scheduled) {
      scheduled = true;
      (nowNanos < overloadedUntilNanos ? nextTurn : thisTurn).execute(turn);
    }
  }

  /** Returns what the member whose turn it is may be given. */
  Service service() {
    return service;
  }

  /** Returns when the member whose turn it is joined. */
  long joinedNanos() {
    return joinedNanos;
  }

  /**
   * Returns whether it may start another command. After a long wait it may overrun the slice, or
   * each command of a pipeline would wait as long again.
   */
  boolean hasTime() {
    return clock.nanos() < memberEndNanos;
  }

  private boolean sliceLasts() {
    return clock.nanos() < sliceEndNanos;
  }

  private void turn() {
    try {
      serve(clock.nanos());
    } finally {
      scheduled = !places.isEmpty();
      leftWaitingNanos = scheduled ? clock.nanos() : Long.MAX_VALUE;
      if (scheduled) {
        nextTurn.execute(turn);
      }
    }
  }

  private void serve(long nowNanos) {
    beginSlice(Service.FULL, nowNanos);
    boolean overloaded = nowNanos < overloadedUntilNanos;
    boolean few = !overloaded && places.size() <= FEW;
    if (few) {
      sliceEndNanos = stretchedEndNanos(places.element(), nowNanos);
    }
    do {
      serveFirst();
    } while (!places.isEmpty() && sliceLasts());

    boolean satThroughStall = !few && leftWaitingNanos < nowNanos - STANDING_NANOS;
    long stalledNanos = overloaded || satThroughStall ? stallNanos.getAsLong() : 0;
    long hopelessNanos = Math.max(0, HOPELESS_NANOS - stalledNanos);
    long limitNanos = overloaded ? STANDING_NANOS : few ? HOPELESS_NANOS : BURST_NANOS;
    long shedBeforeNanos = nowNanos - Math.min(limitNanos, hopelessNanos);
    if (firstJoinedBefore(shedBeforeNanos)) {
      overloadedUntilNanos = nowNanos + BURST_NANOS + stallNanos.getAsLong();
      beginSlice(Service.HITS, clock.nanos());
      do {
        serveFirst();
      } while (firstJoinedBefore(shedBeforeNanos) && sliceLasts());
      beginSlice(Service.NONE, clock.nanos());
      while (firstJoinedBefore(nowNanos - hopelessNanos)) {
        serveFirst();
      }
    }
  }

  private void beginSlice(Service next, long nowNanos) {
    service = next;
    sliceEndNanos = nowNanos + SLICE_NANOS;
  }

  private boolean firstJoinedBefore(long nanos) {
    Place first = places.peek();
    return first != null && first.joinedNanos() < nanos;
  }

  private void serveFirst() {
    Place first = places.remove();
    joinedNanos = first.joinedNanos();
    memberEndNanos = stretchedEndNanos(first, clock.nanos());
    first.member().takeTurn();
  }

  private long stretchedEndNanos(Place waiting, long nowNanos) {
    return Math.max(
        sliceEndNanos, nowNanos + Math.min(nowNanos - waiting.joinedNanos(), BURST_NANOS) / 4);
  }
}
