package io.tailblame.internal.watch;

import io.tailblame.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * When and why a server made its latest fetches. It keeps hashes in a ring, so that a fetch writes
 * next to the one before, and only a question pays for a search. Any thread may call it.
 */
public final class FetchLog {
  /** How many fetches it remembers. */
  public static final int FETCHES = 1 << 16;

  /** A fetch that began about this long ago. */
  public record Fetch(String cause, long agoNanos) {}

  private long[] hashes = new long[1];
  private long[] times = new long[1];
  private String[] causes = new String[1];
  private long count;

  synchronized void keepHistory() {
    hashes = new long[FETCHES];
    times = new long[FETCHES];
    causes = new String[FETCHES];
    count = 0;
  }

  /** Returns the fetch's number. */
  synchronized long add(String backend, Key key, String cause, long nanos) {
    int slot = (int) count & (hashes.length - 1);
    hashes[slot] = hash(backend, key);
    times[slot] = nanos;
    causes[slot] = cause;
    return ++count;
  }

  /** Returns the key's latest fetch, if that is remembered. */
  public synchronized @Nullable Fetch latest(String backend, Key key, long nowNanos) {
    long wanted = hash(backend, key);
    for (long number = count - 1; number >= Math.max(0, count - hashes.length); number--) {
      int slot = (int) number & (hashes.length - 1);
      if (hashes[slot] == wanted) {
        return new Fetch(causes[slot], Math.max(0, nowNanos - times[slot]));
      }
    }
    return null;
  }

  private static long hash(String backend, Key key) {
    return key.hash() + backend.hashCode();
  }
}
