package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Makes a source of a blocking client. Any thread may call it.
 *
 * <p>Each backend has its own few threads and connections, so one that hangs holds up no other. The
 * cache sends a batch for each connection, and no more. If the backend allows fewer connections
 * than that, the batches share those that are open, and go out together. Nothing is sent twice: a
 * request whose fate is unknown is reported as lost, and its connection is closed.
 */
public final class FetchThreads implements OpenSource {
  private static final int MAX_WAITING_BATCHES = 4096;
  private static final int ENOUGH_KEYS = 128;
  private static final String CLOSED = "the source is closed";

  /** What a source knows of its backend's restarts and failovers. */
  public interface Moves {
    /** See {@link OpenSource#doubts}. */
    boolean doubts(long fetchedNanos);

    /** See {@link OpenSource#settledNanos}. */
    default long settledNanos() {
      return Long.MIN_VALUE;
    }

    /** See {@link OpenSource#serverRun}. */
    default @Nullable String serverRun() {
      return "";
    }

    /** See {@link OpenSource#checkedNanos}. */
    default long checkedNanos() {
      return Long.MAX_VALUE;
    }

    /** See {@link OpenSource#uncheckedSinceNanos}. */
    default long uncheckedSinceNanos() {
      return Long.MAX_VALUE;
    }
  }

  /** One connection, used by one thread at a time. */
  public interface Link extends AutoCloseable {
    /**
     * Answers or fails every key. Throws a {@link Refusal} if the backend is known not to be at
     * work on the rest, or {@link Job.Unfinished} to have some fetched on another link. After any
     * exception the link is closed.
     */
    void fetch(Job job) throws Exception;

    /** Returns whether this feed follows another process, and so cannot renew what is read here. */
    boolean straysFrom(@Nullable Position feed);

    /**
     * Returns, at once, whether a new connection would reach another place, as after a failover. It
     * is also asked a few times a second while the link is idle, so that it can keep looking.
     */
    default boolean isLeftBehind() {
      return false;
    }

    /**
     * Returns whether it cannot tell that it has been left behind. It is then replaced twice a
     * second, each time once its successor is open.
     */
    default boolean isBlind() {
      return false;
    }

    /** Asks whether the backend is still there, and waits a bounded time. */
    boolean alive();

    /** Another thread may call this under a {@link #fetch} that is stuck, which must then end. */
    @Override
    void close();
  }

  private final String dataset;
  private final int maxLinks;
  private final Moves moves;
  private final LinkPool links;
  private final ThreadFactory factory;
  private final ThreadPoolExecutor threads;
  private final Deque<Job> waiting = new ArrayDeque<>();

  /** The threads that will look at {@link #waiting} again before they rest. */
  private int working;

  private boolean closed;
  private volatile @Nullable Position feed;

  /** Connects only as needed, so a backend that is down does not stop a server from starting. */
  public FetchThreads(String threadName, String dataset, int maxLinks, Callable<Link> connector) {
    this(threadName, dataset, maxLinks, connector, evidenceNanos -> false);
  }

  /** Also takes what watches for failovers. */
  public FetchThreads(
      String threadName, String dataset, int maxLinks, Callable<Link> connector, Moves moves) {
    if (maxLinks < 1) {
      throw new IllegalArgumentException("a source needs at least one connection");
    }
    this.dataset = dataset;
    this.maxLinks = maxLinks;
    this.moves = moves;
    links = new LinkPool(connector);
    factory = Tasks.daemons(threadName);
    threads =
        new ThreadPoolExecutor(
            maxLinks,
            maxLinks,
            0,
            MILLISECONDS,
            new LinkedTransferQueue<>(), // It never parks a caller, and working bounds it.
            factory,
            // Work is refused only after close, which has failed its batch.
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /**
   * Starts the threads, and opens one connection in the background, so that the first fetches wait
   * for neither. Whoever starts a thread is held until it has had a core, and that would be an
   * event loop. Call it before any fetch.
   */
  public synchronized void warmUp() {
    threads.prestartAllCoreThreads();
    working++;
    threads.execute(
        () -> {
          try {
            links.connectSpare();
          } catch (Exception ignored) {
            // The first fetch will meet the same failure, and report it.
          } finally {
            work();
          }
        });
  }

  @Override
  public long settledNanos() {
    return moves.settledNanos();
  }

  @Override
  public @Nullable String serverRun() {
    return moves.serverRun();
  }

  @Override
  public long checkedNanos() {
    return moves.checkedNanos();
  }

  @Override
  public long uncheckedSinceNanos() {
    return moves.uncheckedSinceNanos();
  }

  @Override
  public void fetch(Batch batch) {
    feed = batch.notBefore();
    Job job = Job.of(batch);
    Refusal refusal = null;
    synchronized (this) {
      if (closed) {
        refusal = new Refusal(Fault.UNREACHED, CLOSED);
      } else if (waiting.size() >= MAX_WAITING_BATCHES) {
        refusal = new Refusal(Fault.OVERLOAD, "too many fetches are waiting for a connection");
      } else {
        waiting.add(job);
        if (working == maxLinks) {
          return;
        }
        working++;
      }
    }
    if (refusal == null) {
      threads.execute(this::work); // Waking a thread is slow, so it is done outside the lock.
    } else {
      job.failAll(refusal);
    }
  }

  @Override
  public Concurrency concurrency() {
    return new Concurrency(maxLinks, ENOUGH_KEYS);
  }

  @Override
  public String dataset() {
    return dataset;
  }

  @Override
  public boolean doubts(long evidenceNanos) {
    return moves.doubts(evidenceNanos);
  }

  private void work() {
    while (goesOn()) {
      Tasks.runLogged(this::serve);
    }
  }

  /**
   * Ends this thread's turn if nothing is waiting, or if it can have no connection and another
   * thread will see to what is.
   */
  private synchronized boolean goesOn() {
    if (waiting.isEmpty() || (working > 1 && !links.hasOneMore())) {
      working--;
      return false;
    }
    return true;
  }

  /** Gets a connection before it takes a job, which an open one may serve in the meantime. */
  private void serve() {
    LinkPool.Loan loan = links.takeIdle(feed);
    try {
      if (loan == null && links.hasOneMore()) {
        loan = links.connect();
      }
    } catch (Throwable e) {
      Refusal refusal = new Refusal(Fault.UNREACHED, Refusal.reasonFor(e));
      takeIfStranded().forEach(job -> job.failAll(refusal));
      return;
    }
    Refusal outage = loan == null ? links.outage() : null;
    if (loan != null) {
      run(nextJob(), loan);
    } else if (outage != null) {
      takeIfStranded().forEach(job -> job.failAll(outage));
    } else {
      awaitDial();
    }
  }

  /** A refused connection fails nothing while another is open, or may be about to be. */
  private synchronized List<Job> takeIfStranded() {
    return working > 1 || links.hasAnyOpen() ? List.of() : takeWaiting();
  }

  private synchronized void awaitDial() {
    try {
      if (working == 1) {
        NANOSECONDS.timedWait(this, links.nanosUntilDial());
      }
    } catch (InterruptedException e) {
      // Nothing of ours interrupts these threads, and the caller looks again.
    }
  }

  private void run(Job job, LinkPool.Loan loan) {
    Watchdog watchdog = new Watchdog(factory, loan.link()::close);
    boolean reusable = false;
    try {
      if (!job.items().isEmpty()) {
        job.onExpiry(watchdog::arm);
        loan.link().fetch(job);
      }
      reusable = true;
    } catch (Refusal e) {
      job.failAll(e);
    } catch (Job.Unfinished e) {
      synchronized (this) {
        waiting.addFirst(e.rest());
      }
    } catch (Throwable e) {
      job.lose(Refusal.reasonFor(e));
    } finally {
      if (watchdog.tryDisarm() && reusable) {
        links.giveBack(loan);
      } else {
        links.discard(loan);
      }
    }
  }

  /** Takes what is waiting, which may be nothing. */
  private Job nextJob() {
    Job job = new Job();
    Job late = new Job();
    synchronized (this) {
      long nowNanos = Clock.SYSTEM.nanos();
      while (!waiting.isEmpty() && job.items().size() < ENOUGH_KEYS) {
        Job next = waiting.remove();
        // A request gets the shortest lifetime in it, so a nearly spent batch would doom the rest.
        (next.isHalfSpent(nowNanos) ? late : job).add(next);
      }
    }
    late.failAll(new Refusal(Fault.OVERLOAD, "the fetch waited too long for a connection"));
    return job;
  }

  private List<Job> takeWaiting() {
    List<Job> taken = List.copyOf(waiting);
    waiting.clear();
    return taken;
  }

  /**
   * Fails what is waiting. Requests that are under way finish, and then their connections close.
   */
  @Override
  public void close() {
    List<Job> unsent;
    synchronized (this) {
      closed = true;
      unsent = takeWaiting();
      threads.shutdown();
    }
    unsent.forEach(job -> job.failAll(new Refusal(Fault.UNREACHED, CLOSED)));
    links.close();
  }
}
