package io.tailblame.sources.mysql;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.mysql.internal.LoginSockets;
import io.tailblame.sources.support.Shared;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces this process's logins to one address. Any thread may call it.
 *
 * <p>After 100 broken handshakes in a row, MySQL blocks a machine, with the user's app, until an
 * administrator acts. So a login that times out fails for its caller, but is left open to finish.
 * And while logins time out or break, each waits a quarter longer for its turn than the last. That
 * allows 23 logins in the first minute, and 56 in the first day.
 */
final class LoginGate {
  private static final int MOST_AWAITED = 24;
  private static final int MOST_LEFT_OPEN = 96;
  private static final long LEFT_OPEN_NANOS = HOURS.toNanos(1);

  /** A few connections that are cut hold up no other login. */
  private static final int FREE_FAILURES = 3;

  private static final long FIRST_GAP_NANOS = MILLISECONDS.toNanos(100);
  private static final Shared<LoginGate> ALL = new Shared<>();

  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          2,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Tasks.daemons("tailblame-mysql-login"));

  private final Clock clock;
  private int awaited;
  private int leftOpen;
  private int failures;
  private @Nullable Throwable lastFailure;
  private long gapNanos = FIRST_GAP_NANOS;
  private long nextTurnNanos = Long.MIN_VALUE;

  LoginGate(Clock clock) {
    this.clock = clock;
  }

  static LoginGate of(String hostAndPort) {
    return ALL.get(hostAndPort, () -> new LoginGate(Clock.SYSTEM));
  }

  /** Runs a login that uses {@link LoginSockets}. Out of turn, it fails as the last login did. */
  Connection pass(Callable<Connection> login) throws SQLException {
    Attempt attempt = new Attempt();
    try {
      start(() -> attempt.run(login));
      return attempt.outcome.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SQLException error ? error : failure(e.getCause());
    } catch (InterruptedException e) {
      var unused = attempt.outcome.thenAccept(Jdbc::closeQuietly);
      Thread.currentThread().interrupt();
      throw failure(e);
    }
  }

  private static SQLException failure(@Nullable Throwable cause) {
    return new SQLException("cannot log in: " + cause, "08001", cause);
  }

  private synchronized void start(Runnable login) throws InterruptedException, SQLException {
    while (awaited == MOST_AWAITED) {
      wait();
    }
    if (failures > FREE_FAILURES) {
      if (clock.nanos() < nextTurnNanos) {
        throw failure(lastFailure);
      }
      nextTurnNanos = clock.nanos() + gapNanos;
      gapNanos += gapNanos / 4;
    }
    THREADS.execute(login);
    awaited++;
  }

  /** One login. The gate's lock guards it. */
  private final class Attempt implements LoginSockets.Listener {
    final CompletableFuture<Connection> outcome = new CompletableFuture<>();
    private volatile boolean greeted;
    private boolean late;
    private long lateNanos;
    private boolean ended;

    void run(Callable<Connection> login) {
      try {
        Connection connection = LoginSockets.reportingTo(this, login);
        end(null);
        if (!outcome.complete(connection)) {
          Jdbc.closeQuietly(connection);
        }
      } catch (Throwable e) {
        boolean refused = e instanceof SQLException error && MysqlLogin.isFromServer(error);
        end(refused ? null : e);
        outcome.completeExceptionally(e);
      }
    }

    @Override
    public void heard() {
      greeted = true;
    }

    @Override
    public boolean outwaits(SocketTimeoutException timeout) {
      synchronized (LoginGate.this) {
        if (!ended && !late) {
          late = true;
          lateNanos = clock.nanos();
          leftOpen++;
          stopAwaiting();
          count(timeout);
          outcome.completeExceptionally(timeout);
          return leftOpen <= MOST_LEFT_OPEN;
        }
        return !ended && clock.nanos() - lateNanos < LEFT_OPEN_NANOS;
      }
    }

    /** The server counts neither a login that it has answered nor one that never reached it. */
    private void end(@Nullable Throwable unanswered) {
      synchronized (LoginGate.this) {
        ended = true;
        if (late) {
          leftOpen--;
        } else {
          stopAwaiting();
        }
        if (unanswered != null && (greeted || late)) {
          count(unanswered);
        } else {
          failures = 0;
          gapNanos = FIRST_GAP_NANOS;
          nextTurnNanos = Long.MIN_VALUE;
        }
      }
    }

    private void count(Throwable failure) {
      failures++;
      lastFailure = failure;
    }

    private void stopAwaiting() {
      awaited--;
      LoginGate.this.notifyAll();
    }
  }
}
