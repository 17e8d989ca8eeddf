package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A feed that mirrors a backend's stream of changes. Any thread may call it.
 *
 * <p>One thread has a session catch up ten times a second, and then vouches for every write that
 * was acknowledged before that round began. Readers are answered from memory, so their number costs
 * the backend nothing. After any fault a new session starts the log afresh, and until then readers
 * are told what went wrong.
 */
public final class Follower implements OpenFeed {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
  private static final long LOG_BYTES = 128 << 20;
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);
  private static final long LONGEST_RETRY_MILLIS = 1000;

  /** One unbroken reading of the stream. Only the follower's thread calls it. */
  public interface Session extends AutoCloseable {
    /** Connects, and {@linkplain ChangeLog#restartAt restarts} the log. */
    void start() throws Exception;

    /** Returns once the log holds every write that was acknowledged before this call. */
    void catchUp() throws Exception;

    /**
     * Returns an instant before which no other server had taken this one's place. The feed vouches
     * for nothing later, since a successor's writes are not in the stream. After the first round,
     * readers' threads call this too, so it must not block.
     */
    default long checkedNanos() {
      return Long.MAX_VALUE;
    }

    @Override
    void close();
  }

  /** Makes a session that has yet to connect. */
  @FunctionalInterface
  public interface Sessions {
    Session create(ChangeLog log);
  }

  /** A session, and when the last round that it finished began. */
  private record CaughtUp(Session session, long beganNanos) {
    long evidenceNanos() {
      return Math.min(beganNanos, session.checkedNanos());
    }
  }

  private final ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, LOG_BYTES);
  private final String backend;
  private final Sessions sessions;
  private final Thread thread;
  private volatile @Nullable String problem = "the feed is starting";
  private volatile boolean closed;

  /** Keeps a reader from vouching for one session's round in the next session's log. */
  private final Lock vouching = new ReentrantLock();

  private volatile @Nullable CaughtUp caughtUp;

  /** Only the follower's thread touches it. */
  private long retryMillis;

  private Follower(String backend, Sessions sessions) {
    this.backend = backend;
    this.sessions = sessions;
    thread = Tasks.daemons("tailblame-feed").newThread(this::follow);
  }

  /** Starts to follow in the background. The backend's description goes in logs. */
  public static OpenFeed start(String backend, Sessions sessions) {
    Follower follower = new Follower(backend, sessions);
    follower.thread.start();
    return follower;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    String reason = problem;
    if (reason != null) {
      return CompletableFuture.failedFuture(new Refusal(reason));
    }
    vouchAgain();
    return log.changesSince(since);
  }

  @Override
  public boolean disowns(Position position) {
    return log.disowns(position);
  }

  /** A distant backend's check for a failover ends after its round has. */
  private void vouchAgain() {
    if (vouching.tryLock()) {
      try {
        CaughtUp last = caughtUp;
        if (last != null) {
          log.confirm(last.evidenceNanos());
        }
      } finally {
        vouching.unlock();
      }
    }
  }

  private void stopVouching() {
    vouching.lock();
    try {
      caughtUp = null;
    } finally {
      vouching.unlock();
    }
  }

  private void follow() {
    while (!closed) {
      Tasks.runLogged(this::runSession);
    }
  }

  private void runSession() {
    try {
      log.trim();
      Thread.sleep(retryMillis);
      try (Session session = sessions.create(log)) {
        session.start();
        while (!closed) {
          runRound(session);
        }
      } finally {
        stopVouching();
      }
    } catch (Throwable e) {
      String earlier = problem;
      String reason = Refusal.reasonFor(e);
      problem = reason;
      retryMillis = Math.min(2 * retryMillis + 50, LONGEST_RETRY_MILLIS);
      if (!closed && !reason.equals(earlier)) {
        LOG.warn("Cannot follow the changes of {}, and will keep trying: {}", backend, reason);
      }
    }
  }

  private void runRound(Session session) throws Exception {
    long beganNanos = Clock.SYSTEM.nanos();
    session.catchUp();
    CaughtUp round = new CaughtUp(session, beganNanos);
    caughtUp = round;
    log.confirm(round.evidenceNanos());
    if (problem != null) {
      problem = null;
      retryMillis = 0;
      LOG.info("Following the changes of {}", backend);
    }
    // A process's rounds begin together, so that they can share one look for a new primary.
    NANOSECONDS.sleep((beganNanos / ROUND_NANOS + 1) * ROUND_NANOS - Clock.SYSTEM.nanos());
  }

  /** Does not wait: the thread closes its connections when its current request ends. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
