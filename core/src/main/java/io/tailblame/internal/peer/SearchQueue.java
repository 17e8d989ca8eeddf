package io.tailblame.internal.peer;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Searches that other threads have left for the network's own thread to send. Any thread may call
 * it, and none waits.
 *
 * <p>Those threads serve pages and keep their deadlines. If they sent their own searches, they
 * would wait for the pool's lock, and so for whatever holds up the thread that serves the peers.
 * That thread has to write the frames anyway. See journal/loops.md.
 */
final class SearchQueue {
  private final Queue<List<Search>> left = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean called = new AtomicBoolean();

  /** Returns whether the caller must see to it that {@link #take} is called. */
  boolean leave(List<Search> searches) {
    left.add(searches);
    return !called.getAndSet(true);
  }

  /** Removes all the searches, and returns those that are still wanted. */
  List<Search> take(long nowNanos) {
    called.set(false);
    List<Search> wanted = new ArrayList<>();
    for (List<Search> searches = left.poll(); searches != null; searches = left.poll()) {
      for (int i = 0; i < searches.size(); i++) {
        if (searches.get(i).waiting(nowNanos)) {
          wanted.add(searches.get(i));
        }
      }
    }
    return wanted;
  }
}
