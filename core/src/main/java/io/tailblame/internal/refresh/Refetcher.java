package io.tailblame.internal.refresh;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.EntryListener;
import io.tailblame.source.Wildcards;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lines up changed entries to be fetched again with a backend's {@link Headroom}, so that pages do
 * not wait for them when it is next slow. Space cannot cure these misses, but time to spare can.
 *
 * <p>A key is due only once it has stopped changing for a tick or two, so that no fetch is spent on
 * a key that is rewritten all the time. In a storm of writes the line overflows before any is.
 *
 * <p>When the policy asks, it also lines up changed keys that are not held, to save their first
 * misses. Those go last, and only a few for each changed entry: if few of the keys that change are
 * ones that this server has read, it is not likely to read the others.
 *
 * <p>Any thread may call any method. This lock is taken last.
 */
public final class Refetcher implements EntryListener {
  private static final int MAX_WAITING = 1024;
  private static final int UNHELD_PER_HELD = 4;
  private static final int QUIET_TICKS = 2;

  private final KeyLine held = new KeyLine(MAX_WAITING);
  private final KeyLine unheld = new KeyLine(MAX_WAITING);

  private volatile boolean prefetching;
  private int unheldAllowed;
  private long ticks;

  /** False only if nothing waits. Every miss asks, and can then leave the lock alone. */
  private volatile boolean mayBeWaiting;

  /** When too many wait, the oldest is passed over. */
  @Override
  public synchronized void changed(Key key) {
    unheldAllowed = Math.min(MAX_WAITING, unheldAllowed + UNHELD_PER_HELD);
    unheld.remove(key);
    lineUp(held, key);
  }

  @Override
  public void named(Key key) {
    if (prefetching && key.length() <= Key.MAX_BYTES && !Wildcards.isWildcard(key)) {
      synchronized (this) {
        if (unheldAllowed > 0 && !held.contains(key)) {
          unheldAllowed--;
          lineUp(unheld, key);
        }
      }
    }
  }

  @Override
  public void settled(Key key) {
    if (mayBeWaiting) {
      synchronized (this) {
        held.remove(key);
        unheld.remove(key);
      }
    }
  }

  public void prefetch(boolean on) {
    prefetching = on;
  }

  /**
   * Returns the next key to fetch, or null if none is due.
   *
   * @param isHome tells whether this server is a key's home. Copies are left to their homes.
   */
  public @Nullable Key take(Predicate<Key> isHome) {
    if (!mayBeWaiting) {
      return null;
    }
    Key key = takeDue(held, isHome);
    return key != null ? key : takeDue(unheld, isHome);
  }

  public synchronized void tick() {
    ticks++;
    mayBeWaiting = !held.isEmpty() || !unheld.isEmpty();
  }

  private synchronized @Nullable Key takeDue(KeyLine line, Predicate<Key> isHome) {
    Key key;
    do {
      key = line.takeOldest(ticks - QUIET_TICKS);
    } while (key != null && !isHome.test(key));
    return key;
  }

  private void lineUp(KeyLine line, Key key) {
    mayBeWaiting = true;
    line.add(key, ticks);
  }
}
