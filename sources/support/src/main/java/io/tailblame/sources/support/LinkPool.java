package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.sources.support.FetchThreads.Link;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one {@link FetchThreads}. Any thread may call it.
 *
 * <p>Once the backend has refused a connection, the next try waits: briefly if none is open, and
 * longer if one is, since the backend is then probably full. If it has refused twice running, and
 * none is open, it is down.
 */
final class LinkPool {
  private static final long TRUSTED_IDLE_NANOS = MILLISECONDS.toNanos(500);

  /** A feed may be the one that is behind, for long, so a link that strays is given this time. */
  private static final long LEAST_LINK_LIFE_NANOS = MILLISECONDS.toNanos(5000);

  /** A blind link is this old at the second look after it opened. */
  private static final long BLIND_LINK_LIFE_NANOS = MILLISECONDS.toNanos(300);

  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long GROW_AGAIN_NANOS = MILLISECONDS.toNanos(1000);
  private static final long LOOK_MILLIS = 250;
  private static final ScheduledExecutorService TIMER = timer();
  private static final long NEVER = Long.MIN_VALUE;

  /** An open link, which is to be given back or discarded. */
  record Loan(Link link, LinkSockets sockets, long openedNanos) {}

  private record Idle(Loan loan, long answeredNanos) {}

  private final Callable<Link> connector;
  private final Deque<Idle> idle = new ArrayDeque<>();

  /** The blind links that have no successor yet, oldest first. */
  private final Set<Loan> blind = new LinkedHashSet<>();

  private final ThreadFactory renewers = Tasks.daemons("tailblame-renew");
  private final Future<?> looking;
  private int open;
  private int dialling;
  private long refusedNanos = NEVER;
  private @Nullable Refusal repeatedRefusal;
  private boolean closed;
  private volatile long lastBreakNanos = NEVER;

  LinkPool(Callable<Link> connector) {
    this.connector = connector;
    looking = Tasks.repeat(TIMER, LOOK_MILLIS, LOOK_MILLIS, MILLISECONDS, this::keepLooking);
  }

  private static ScheduledExecutorService timer() {
    var timer = new ScheduledThreadPoolExecutor(1, Tasks.daemons("tailblame-links"));
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(4 * LOOK_MILLIS, MILLISECONDS);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }

  /** Without this, the first fetch after a quiet spell would have to wait for a look, or guess. */
  private synchronized void keepLooking() {
    Idle spare = idle.peek();
    if (spare != null) {
      var unused = spare.loan().link().isLeftBehind();
    }
    if (dueForRenewal() != null) {
      renewers.newThread(this::renew).start();
    }
  }

  private synchronized @Nullable Loan dueForRenewal() {
    Loan oldest = blind.isEmpty() || closed ? null : blind.iterator().next();
    return oldest != null && Clock.SYSTEM.nanos() - oldest.openedNanos() > BLIND_LINK_LIFE_NANOS
        ? oldest
        : null;
  }

  /**
   * Replaces blind links one for one, so no fetch waits for a connection or is left with none. Each
   * look that finds one due starts this afresh, so a connection that hangs or fails holds up no
   * other.
   */
  private void renew() {
    try {
      while (dueForRenewal() != null) {
        Loan unwanted = swapIn(connect());
        if (unwanted != null) {
          drop(unwanted);
        }
      }
    } catch (Exception e) {
      // An open connection is better than none.
    }
  }

  /**
   * Returns the link to close now, if any. An old one that is in use is closed as it comes back.
   */
  private synchronized @Nullable Loan swapIn(Loan successor) {
    Loan old = dueForRenewal();
    if (old == null || old.equals(successor)) {
      return successor;
    }
    blind.remove(old);
    idle.push(new Idle(successor, Clock.SYSTEM.nanos()));
    return idle.removeIf(spare -> spare.loan().equals(old)) ? old : null;
  }

  synchronized boolean hasAnyOpen() {
    return open > 0;
  }

  /** Returns why the last login failed, if the backend is down and no other is being tried. */
  synchronized @Nullable Refusal outage() {
    return open == 0 && dialling == 0 ? repeatedRefusal : null;
  }

  /** Returns whether a link is idle, or a new one may be tried now. */
  synchronized boolean hasOneMore() {
    return !idle.isEmpty() || refusedNanos == NEVER || (dialling == 0 && nanosUntilDial() <= 0);
  }

  synchronized long nanosUntilDial() {
    long pauseNanos = open > 0 ? GROW_AGAIN_NANOS : REDIAL_NANOS;
    return refusedNanos == NEVER ? 0 : refusedNanos + pauseNanos - Clock.SYSTEM.nanos();
  }

  /** Returns an idle link that is fit for use, if there is one, and closes those that are not. */
  @Nullable Loan takeIdle(@Nullable Position feed) {
    for (Idle spare = poll(); spare != null; spare = poll()) {
      boolean fit = false;
      try {
        fit = isFit(spare, feed);
      } finally {
        if (!fit) {
          drop(spare.loan());
        }
      }
      if (fit) {
        return spare.loan();
      }
    }
    return null;
  }

  /**
   * A fetch sent on a dead connection counts as lost, so one in doubt is tested first. One that
   * strays from the feed may have been left on an old primary.
   */
  private boolean isFit(Idle spare, @Nullable Position feed) {
    Link link = spare.loan().link();
    long nowNanos = Clock.SYSTEM.nanos();
    boolean stray =
        link.straysFrom(feed) && nowNanos - spare.loan().openedNanos() > LEAST_LINK_LIFE_NANOS;
    boolean trusted =
        spare.answeredNanos() > Math.max(lastBreakNanos, nowNanos - TRUSTED_IDLE_NANOS)
            && spare.loan().sockets().areQuiet();
    return !stray && !link.isLeftBehind() && (trusted || isAlive(spare));
  }

  /** A firewall that has silently dropped one idle link has dropped the older ones too. */
  private boolean isAlive(Idle spare) {
    if (spare.loan().link().alive()) {
      return true;
    }
    List<Idle> older;
    synchronized (this) {
      older =
          idle.stream().filter(other -> other.answeredNanos() <= spare.answeredNanos()).toList();
      idle.removeAll(older);
    }
    older.forEach(other -> drop(other.loan()));
    return false;
  }

  private synchronized @Nullable Idle poll() {
    return idle.poll();
  }

  Loan connect() throws Exception {
    synchronized (this) {
      dialling++;
    }
    try {
      LinkSockets sockets = new LinkSockets();
      Loan loan = new Loan(sockets.during(connector::call), sockets, Clock.SYSTEM.nanos());
      noteOpened(loan);
      return loan;
    } catch (Exception | Error e) {
      noteRefused(new Refusal(Fault.UNREACHED, Refusal.reasonFor(e)));
      throw e;
    }
  }

  private synchronized void noteOpened(Loan opened) {
    if (opened.link().isBlind()) {
      blind.add(opened);
    }
    dialling--;
    open++;
    refusedNanos = NEVER;
    repeatedRefusal = null;
  }

  private synchronized void noteRefused(Refusal refusal) {
    dialling--;
    repeatedRefusal = refusedNanos == NEVER ? null : refusal;
    refusedNanos = Clock.SYSTEM.nanos();
  }

  /** Opens a link for later, which is tested before its first use. */
  void connectSpare() throws Exception {
    keep(connect(), NEVER);
  }

  void giveBack(Loan loan) {
    keep(loan, Clock.SYSTEM.nanos());
  }

  private void keep(Loan loan, long answeredNanos) {
    synchronized (this) {
      if (!closed && (!loan.link().isBlind() || blind.contains(loan))) {
        idle.push(new Idle(loan, answeredNanos));
        return;
      }
    }
    drop(loan);
  }

  /** Closes a link that has broken, which puts the idle ones in doubt. */
  void discard(Loan loan) {
    lastBreakNanos = Clock.SYSTEM.nanos();
    drop(loan);
  }

  private void drop(Loan loan) {
    synchronized (this) {
      open--;
      blind.remove(loan);
    }
    loan.link().close();
  }

  /** Closes the idle links now, and the others as they come back. */
  void close() {
    looking.cancel(false);
    synchronized (this) {
      closed = true;
    }
    for (Idle spare = poll(); spare != null; spare = poll()) {
      drop(spare.loan());
    }
  }
}
