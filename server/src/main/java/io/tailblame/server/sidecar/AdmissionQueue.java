package io.tailblame.server.sidecar;

import static io.tailblame.engine.ProcessorGate.BURST_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.engine.ProcessorGate;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;

/**
 * The connections of one event loop that have commands to start, oldest first. For that loop only.
 *
 * <p>A loop that started each page as it read it would, when short of processor time, leave its
 * backlog in the kernel, where it has no age and cannot be refused. So reading only joins this
 * queue. Each turn of the loop starts pages for one short slice, while the {@link ProcessorGate} is
 * open. Answers for pages in progress and peers' asks then come before new pages.
 *
 * <p>What a slice leaves behind is refused once it is old. It still gets its hits, if the {@link
 * HitAllowance} covers them. A burst may wait far longer than a standing queue. A pause alone
 * refuses nothing, since those who sat through it get a slice first. If a backlog has sat through a
 * stall, its wait includes one more such stall.
 *
 * <p>Far past capacity most pages are refused, and waiting only makes that dearer: each holds a
 * connection, whose memory goes cold. So the queue then keeps no more pages than it has been able
 * to start in time, and the rest are {@linkplain #turnAway turned away} as they are read.
 *
 * <p>The order is by age, since one connection may carry pages of any {@linkplain
 * io.tailblame.policy.PageKinds#rankOf rank}. Rank decides what a page gets when its turn comes. A
 * minor page is refused whole after a much shorter wait, which keeps the queue too short for others
 * to be refused. A major page that would be refused is served, within a further allowance of time.
 * One that is known to be major as it joins a backlog has a line of its own. No other page starts
 * while that line waits.
 */
final class AdmissionQueue {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

  /** The same for a short queue, since refusing so few would free next to nothing. */
  static final long HOPELESS_NANOS = MILLISECONDS.toNanos(250);

  /** The longest wait in an overload, if pages are answered as soon as they start. */
  static final long STANDING_HITS_NANOS = MILLISECONDS.toNanos(120);

  /** The same if they all miss, and so have most of their waiting still to do. */
  static final long STANDING_MISSES_NANOS = MILLISECONDS.toNanos(20);

  /** A queue this short is old only because its loop is kept from its core. */
  static final int FEW = 16;

  private static final long NEVER = Long.MAX_VALUE;

  /** What a page is given. */
  enum Service {
    FULL,

    /** Its misses are refused. */
    HITS,

    /** It is refused with no key looked up. */
    NONE
  }

  /** A connection. It has at most one place in the queue, which bounds the queue. */
  @FunctionalInterface
  interface Member {
    /** Starts a command, and more while {@link #hasTime}. */
    void takeTurn();
  }

  private record Place(Member member, long joinedNanos, int rank) {}

  private final Clock clock;
  private final ProcessorGate gate;
  private final Executor thisTurn;
  private final ObjLongConsumer<Runnable> laterTurn;
  private final ArrayDeque<Place> places = new ArrayDeque<>();

  /** The places that are known to have a major page, which are not among the others. */
  private final ArrayDeque<Place> major = new ArrayDeque<>();

  private final HitAllowance allowance = new HitAllowance();
  private final Runnable turn = this::turn;
  private boolean scheduled;
  private boolean calling;

  /** How many places could still be started in time, when some last could not. */
  private int room = Integer.MAX_VALUE;

  private Service service = Service.FULL;

  /** What the member's last page got, which its rank may have made better or worse than that. */
  private Service granted = Service.FULL;

  /** How much of this turn has gone to major pages that would have been refused. */
  private long favouredNanos;

  private int favouredPages;
  private long favouredAtNanos = NEVER;
  private long stallNanos;
  private long joinedNanos;
  private long memberEndNanos;
  private long lastTurnNanos;
  private long turnBeforeLastNanos;

  /** When the last turn ended, if it could not start every page. */
  private long behindNanos = NEVER;

  /** The part of the last few commands that had to wait for a miss. */
  private double missing;

  /**
   * @param thisTurn runs a task once the loop has read the sockets that it knows to be ready
   * @param laterTurn runs a task after some nanoseconds, once the loop has polled its sockets again
   *     and dealt with the timers that are due
   */
  AdmissionQueue(
      Clock clock, ProcessorGate gate, Executor thisTurn, ObjLongConsumer<Runnable> laterTurn) {
    this.clock = clock;
    this.gate = gate;
    this.thisTurn = thisTurn;
    this.laterTurn = laterTurn;
  }

  /** Returns whether a page that joined now would wait behind many others. */
  boolean hasBacklog() {
    return behindNanos != NEVER || places.size() >= FEW;
  }

  /** Takes the rank of the member's next page, or 0 if that is unknown. */
  void join(Member member, int rank) {
    Place place = new Place(member, clock.nanos(), rank);
    (rank > 0 ? major : places).add(place);
    if (!scheduled) {
      scheduled = true;
      thisTurn.execute(turn);
    }
  }

  /**
   * Gives a member that has not joined a turn at once, if its page would only wait to be refused
   * whole. It takes what gives that page's rank, as {@link #join} does.
   */
  void turnAway(Member member, IntSupplier rank) {
    long nowNanos = clock.nanos();
    if (calling || !gate.isStrict(nowNanos)) {
      return;
    }
    int known = rank.getAsInt();
    if (known == 0 && places.size() >= room && allowance.forExcess() == Service.NONE) {
      gate.refused(nowNanos);
    } else if (known >= 0) {
      return;
    }
    service = Service.NONE;
    call(new Place(member, nowNanos, known), nowNanos);
  }

  /** Returns what the member whose turn it is may give a page of some rank. */
  Service service(int rank) {
    granted = service;
    if (rank < 0 && !admitsMinor(rank, clock.nanos())) {
      granted = Service.NONE;
    } else if (rank > 0 && service != Service.FULL && favours(rank, clock.nanos())) {
      granted = Service.FULL;
      favouredPages++;
      favouredAtNanos = clock.nanos();
    }
    return granted;
  }

  private boolean admitsMinor(int rank, long nowNanos) {
    boolean hasBacklog = behindNanos != NEVER && places.size() >= FEW;
    return service == Service.FULL
        && gate.isOpen(rank, nowNanos)
        && !(hasBacklog && nowNanos - joinedNanos > forRank(BURST_NANOS, rank));
  }

  /** A few are served however long they take, since the loop may lose its core during one. */
  private boolean favours(int rank, long nowNanos) {
    long allowedNanos =
        favouredPages < FEW ? BURST_NANOS : Math.max(forRank(SLICE_NANOS, rank), stallNanos);
    return favouredNanos < Math.min(allowedNanos, BURST_NANOS) && gate.isOpen(rank, nowNanos);
  }

  private static long forRank(long mainNanos, int rank) {
    return (long) (mainNanos * ProcessorGate.weightOf(rank));
  }

  /** Returns when the member whose turn it is joined. */
  long joinedNanos() {
    return joinedNanos;
  }

  /** Returns whether that member may start another command. */
  boolean hasTime() {
    return clock.nanos() < memberEndNanos;
  }

  /** Notes a command that the member has started, and whether its reply waits for a miss. */
  void started(boolean missed) {
    if (granted == Service.FULL && service == Service.FULL) {
      missing += ((missed ? 1 : 0) - missing) / FEW;
    } else if (favouredAtNanos != NEVER) {
      favouredNanos += clock.nanos() - favouredAtNanos;
      favouredAtNanos = NEVER;
    }
  }

  /** Returns whether the last two turns were so recent that no input can have lain unread. */
  boolean isTurningQuickly(long nowNanos) {
    return nowNanos - turnBeforeLastNanos < STANDING_MISSES_NANOS;
  }

  private void turn() {
    try {
      long nowNanos = clock.nanos();
      turnBeforeLastNanos = lastTurnNanos;
      lastTurnNanos = nowNanos;
      long beganNanos = major.isEmpty() ? nowNanos : admitMajor(nowNanos);
      if (major.isEmpty()) {
        admit(beganNanos);
      }
      refuseOld(nowNanos);
    } finally {
      scheduled = !places.isEmpty() || !major.isEmpty();
      behindNanos = scheduled || service != Service.FULL ? clock.nanos() : NEVER;
      if (scheduled) {
        gate.fellBehind(behindNanos);
        int rank = major.isEmpty() ? 0 : major.element().rank();
        laterTurn.accept(turn, gate.isOpen(rank, clock.nanos()) ? 0 : SLICE_NANOS / 2);
      }
    }
  }

  /** Starts one page for each major place while there is time, and returns when it stopped. */
  private long admitMajor(long beganNanos) {
    service = Service.FULL;
    long nowNanos = beganNanos;
    for (int left = major.size(); left > 0; left--) {
      Place place = major.element();
      long allowedNanos = Math.min(forRank(SLICE_NANOS, place.rank()), STANDING_MISSES_NANOS);
      if (nowNanos - beganNanos >= allowedNanos || !gate.isOpen(place.rank(), nowNanos)) {
        break;
      }
      call(major.remove(), nowNanos);
      nowNanos = clock.nanos();
    }
    return nowNanos;
  }

  private void admit(long beganNanos) {
    service = Service.FULL;
    boolean few = !places.isEmpty() && places.size() <= FEW && !gate.isStrict(beganNanos);
    long endNanos = beganNanos + Math.max(SLICE_NANOS, few ? overtimeNanos(beganNanos) : 0);
    for (long nowNanos = beganNanos;
        !places.isEmpty() && nowNanos < endNanos && gate.isOpen(nowNanos);
        nowNanos = clock.nanos()) {
      callFirst(Math.max(endNanos, nowNanos + overtimeNanos(nowNanos)));
    }
    if (places.isEmpty()) {
      room = (int) Math.min(2L * room, Integer.MAX_VALUE);
    }
  }

  /**
   * Returns how long the first member may take, slice or no slice. Without that, each command of a
   * pipeline would wait as long again.
   */
  private long overtimeNanos(long nowNanos) {
    return Math.min(nowNanos - places.element().joinedNanos(), BURST_NANOS) / 4;
  }

  private void refuseOld(long nowNanos) {
    stallNanos = stallNanos(nowNanos);
    favouredNanos = 0;
    favouredPages = 0;
    long nextTurnNanos = nowNanos + stallNanos;
    while (!major.isEmpty() && nextTurnNanos - major.element().joinedNanos() > HOPELESS_NANOS) {
      service = Service.NONE;
      gate.refused(nowNanos);
      call(major.remove(), clock.nanos());
    }
    long sliceEndNanos = clock.nanos() + SLICE_NANOS;
    while (!places.isEmpty()
        && nextTurnNanos - places.element().joinedNanos() > longestWaitNanos(nowNanos)) {
      // Pages that are close to their deadlines must not wait for many others' hits.
      boolean urgent = nextTurnNanos - places.element().joinedNanos() > HOPELESS_NANOS;
      service = urgent && clock.nanos() > sliceEndNanos ? Service.NONE : allowance.forExcess();
      gate.refused(nowNanos);
      callFirst(clock.nanos() + overtimeNanos(nowNanos));
      room = Math.max(FEW, places.size());
    }
  }

  /** Returns the stall before this turn, or 0 if there was none or it left no backlog. */
  private long stallNanos(long nowNanos) {
    long gapNanos = nowNanos - behindNanos;
    boolean stillBehind =
        !places.isEmpty()
            && (places.element().joinedNanos() < behindNanos || gate.isStrict(nowNanos));
    return stillBehind && gapNanos > STANDING_MISSES_NANOS ? gapNanos : 0;
  }

  private long longestWaitNanos(long nowNanos) {
    if (gate.isStrict(nowNanos)) {
      return (long) (missing * STANDING_MISSES_NANOS + (1 - missing) * STANDING_HITS_NANOS);
    }
    return places.size() <= FEW ? HOPELESS_NANOS : BURST_NANOS;
  }

  private void callFirst(long endNanos) {
    call(places.remove(), endNanos);
  }

  private void call(Place place, long endNanos) {
    joinedNanos = place.joinedNanos();
    memberEndNanos = endNanos;
    granted = service;
    long beganNanos = clock.nanos();
    calling = true;
    try {
      place.member().takeTurn();
    } finally {
      calling = false;
    }
    allowance.spent(granted, clock.nanos() - beganNanos);
  }
}
