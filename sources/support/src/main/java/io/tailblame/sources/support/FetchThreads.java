package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.source.Batch;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Makes a source of a blocking client. Any thread may call it.
 *
 * <p>Each backend has its own few threads and connections, so one that hangs holds up no other.
 * Batches that arrive while every connection is busy go out together in the next request, so the
 * cost of a key falls as the load rises. Nothing is sent twice: a request whose fate is unknown is
 * reported as lost, and its connection is closed.
 */
public final class FetchThreads implements OpenSource {
  private static final int MAX_WAITING_BATCHES = 4096;
  private static final int ENOUGH_KEYS = 128;
  private static final long TRUSTED_IDLE_NANOS = MILLISECONDS.toNanos(500);

  /** A feed may be the one that is behind, for long, so a link that strays is given this time. */
  private static final long LEAST_LINK_LIFE_NANOS = MILLISECONDS.toNanos(5000);

  private static final long UNTRIED = Long.MIN_VALUE;

  /** One connection, used by one thread at a time. */
  public interface Link extends AutoCloseable {
    /**
     * Answers or fails every key. Throws a {@link Refusal} if the backend is known not to be at
     * work on the rest. After any exception the link is closed.
     */
    void fetch(Job job) throws Exception;

    /** Returns whether this feed follows another process, and so cannot renew what is read here. */
    boolean straysFrom(@Nullable Position feed);

    /** Asks whether the backend is still there, and waits a bounded time. */
    boolean alive();

    @Override
    void close();
  }

  private record Waiting(Batch batch, long sinceNanos) {}

  private record Idle(Link link, long openedNanos, long sinceNanos) {}

  private final String dataset;
  private final Callable<Link> connector;
  private final int maxLinks;
  private final ThreadPoolExecutor threads;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Deque<Idle> idle = new ArrayDeque<>();
  private int working;
  private boolean closed;
  private volatile long lastBreakNanos = -1;
  private volatile @Nullable Position feed;

  /** Connects only as needed, so a backend that is down does not stop a server from starting. */
  public FetchThreads(String threadName, String dataset, int maxLinks, Callable<Link> connector) {
    if (maxLinks < 1) {
      throw new IllegalArgumentException("a source needs at least one connection");
    }
    this.dataset = dataset;
    this.connector = connector;
    this.maxLinks = maxLinks;
    threads =
        new ThreadPoolExecutor(
            maxLinks,
            maxLinks,
            0,
            MILLISECONDS,
            new LinkedBlockingQueue<>(maxLinks),
            Tasks.daemons(threadName),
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
            Idle spare = connect();
            if (!keep(spare)) {
              spare.link().close();
            }
          } catch (Exception ignored) {
            // The first fetch will meet the same failure, and report it.
          } finally {
            work();
          }
        });
  }

  @Override
  public void fetch(Batch batch) {
    feed = batch.notBefore();
    String refusal = null;
    synchronized (this) {
      if (closed) {
        refusal = "the source is closed";
      } else if (waiting.size() == MAX_WAITING_BATCHES) {
        refusal = "too many fetches are waiting for a connection";
      } else {
        waiting.add(new Waiting(batch, Clock.SYSTEM.nanos()));
        if (working == maxLinks) {
          return;
        }
        working++;
      }
    }
    if (refusal == null) {
      threads.execute(this::work); // Waking a thread is slow, so it is done outside the lock.
    } else {
      batch.failAll(refusal);
    }
  }

  @Override
  public String dataset() {
    return dataset;
  }

  private void work() {
    try {
      while (goesOn()) {
        serve();
      }
    } catch (RuntimeException | Error e) {
      synchronized (this) {
        working--;
      }
      throw e;
    }
  }

  /** Ends this thread's turn if nothing is waiting. */
  private synchronized boolean goesOn() {
    if (waiting.isEmpty()) {
      working--;
    }
    return !waiting.isEmpty();
  }

  /** Gets a connection before it takes a job, which an open one may serve in the meantime. */
  private void serve() {
    Idle borrowed;
    try {
      borrowed = borrow();
    } catch (Exception e) {
      nextJob().failAll(Refusal.reasonFor(e));
      return;
    }
    Link link = borrowed.link();
    Job job = nextJob();
    boolean reusable = false;
    try {
      if (!job.items().isEmpty()) {
        link.fetch(job);
      }
      reusable = true;
    } catch (Refusal e) {
      job.failAll(Refusal.reasonFor(e));
    } catch (Exception e) {
      job.lose(Refusal.reasonFor(e));
    } finally {
      if (!reusable || !keep(new Idle(link, borrowed.openedNanos(), Clock.SYSTEM.nanos()))) {
        lastBreakNanos = Clock.SYSTEM.nanos();
        link.close();
      }
    }
  }

  /** Takes what is waiting, which may be nothing. */
  private Job nextJob() {
    Job job = new Job();
    Job late = new Job();
    synchronized (this) {
      long now = Clock.SYSTEM.nanos();
      while (!waiting.isEmpty() && job.items().size() < ENOUGH_KEYS) {
        Waiting next = waiting.remove();
        // A request gets the shortest lifetime in it, so a nearly spent batch would doom the rest.
        boolean spent = now - next.sinceNanos() > next.batch().lifetimeNanos() / 2;
        (spent ? late : job).add(next.batch(), next.sinceNanos());
      }
    }
    late.failAll("the fetch waited too long for a connection");
    return job;
  }

  /**
   * A fetch sent on a dead connection counts as lost, so one in doubt is tested first. One that
   * strays from the feed may have been left on an old primary, and is replaced.
   */
  private Idle borrow() throws Exception {
    for (Idle spare = takeIdle(); spare != null; spare = takeIdle()) {
      long now = Clock.SYSTEM.nanos();
      long trustedSince = Math.max(lastBreakNanos, now - TRUSTED_IDLE_NANOS);
      boolean leftBehind =
          spare.link().straysFrom(feed) && now - spare.openedNanos() > LEAST_LINK_LIFE_NANOS;
      if (!leftBehind && (spare.sinceNanos() > trustedSince || spare.link().alive())) {
        return spare;
      }
      spare.link().close();
    }
    return connect();
  }

  private Idle connect() throws Exception {
    return new Idle(connector.call(), Clock.SYSTEM.nanos(), UNTRIED);
  }

  private synchronized @Nullable Idle takeIdle() {
    return idle.poll();
  }

  private synchronized boolean keep(Idle spare) {
    if (!closed) {
      idle.push(spare);
    }
    return !closed;
  }

  /**
   * Fails what is waiting. Requests that are under way finish, and then their connections close.
   */
  @Override
  public void close() {
    List<Waiting> unsent;
    synchronized (this) {
      closed = true;
      unsent = new ArrayList<>(waiting);
      waiting.clear();
      threads.shutdown();
    }
    unsent.forEach(next -> next.batch().failAll("the source is closed"));
    for (Idle spare = takeIdle(); spare != null; spare = takeIdle()) {
      spare.link().close();
    }
  }
}
