package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;

/**
 * Adds up what waits to be sent on all of a server's links to peers. It looks only at the links
 * that have been written to since they were last found empty. Guarded by the {@link Router}, but
 * for {@link #areSmall}.
 */
final class Backlogs {
  /** Up to this much in all, every peer has room for anything. */
  private static final int SMALL_BYTES = 2 << 20;

  private static final long COUNT_LASTS_NANOS = MILLISECONDS.toNanos(1);

  private final List<PeerLink> behind = new ArrayList<>();
  private long countedBytes;
  private long countedNanos;
  private long addedBytes;
  private volatile boolean small = true;

  /** Returns true only if they are small. It takes no lock. */
  boolean areSmall() {
    return small;
  }

  void add(PeerLink link, int bytes) {
    if (!link.behind) {
      link.behind = true;
      behind.add(link);
    }
    addedBytes += bytes;
    if (small && countedBytes + addedBytes > SMALL_BYTES) {
      small = false;
    }
  }

  /** Returns their sum, or a little more. */
  long totalBytes(long nowNanos) {
    if (addedBytes > SMALL_BYTES / 2 || nowNanos - countedNanos > COUNT_LASTS_NANOS) {
      count(nowNanos);
    }
    return countedBytes + addedBytes;
  }

  void count(long nowNanos) {
    countedBytes = 0;
    for (PeerLink link : behind) {
      long bytes = link.backlogBytes();
      countedBytes += bytes;
      link.behind = bytes > 0;
    }
    behind.removeIf(link -> !link.behind);
    countedNanos = nowNanos;
    addedBytes = 0;
    small = countedBytes <= SMALL_BYTES;
  }
}
