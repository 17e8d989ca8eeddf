package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps up with where a new connection would go, for as long as anyone asks. Any thread may call
 * it. It looks in the background, and a look that fails changes nothing.
 *
 * @param <T> what a look finds
 */
public final class Lookout<T> {
  /** A look can hang just as the address moves, so the next does not wait for it. */
  private static final int MAX_LOOKS_AT_ONCE = 8;

  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          2,
          SECONDS,
          new SynchronousQueue<>(),
          Tasks.daemons("tailblame-look"));

  private final long periodNanos;
  private final Callable<T> look;
  private @Nullable T latest;
  private long latestNanos = Long.MIN_VALUE;
  private long triedNanos = Long.MIN_VALUE / 2;
  private int looking;

  public Lookout(long periodNanos, Callable<T> look) {
    this.periodNanos = periodNanos;
    this.look = look;
  }

  /** Takes what a look found, or a connection that the caller began to open at that instant. */
  public synchronized void saw(T found, long beganNanos) {
    if (beganNanos >= latestNanos) {
      latest = found;
      latestNanos = beganNanos;
      triedNanos = Math.max(triedNanos, beganNanos);
    }
  }

  /** Returns the last thing found, at once, and starts a look if one is due. */
  public synchronized @Nullable T latest() {
    long nowNanos = Clock.SYSTEM.nanos();
    if (looking < MAX_LOOKS_AT_ONCE && nowNanos - triedNanos >= periodNanos) {
      THREADS.execute(() -> look(nowNanos));
      looking++;
      triedNanos = nowNanos;
    }
    return latest;
  }

  private void look(long beganNanos) {
    try {
      saw(look.call(), beganNanos);
    } catch (Exception e) {
      // An open connection is better than none, and a new one reports this itself.
    } finally {
      synchronized (this) {
        looking--;
      }
    }
  }
}
