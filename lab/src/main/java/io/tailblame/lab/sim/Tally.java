package io.tailblame.lab.sim;

import io.tailblame.engine.Miss;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one server has done, counted from outside the code under test. Arrays go by backend. */
final class Tally {
  final long[] lookups;
  final long[] misses;
  final long[] slowPagesBlocked;
  long provenCurrent;
  long fetchedBytes;
  long peerBytes;
  long zoneBytes;

  private final Runnable[] noteEnded;
  private int lastEnded;

  Tally(int backends) {
    lookups = new long[backends];
    misses = new long[backends];
    slowPagesBlocked = new long[backends];
    noteEnded = new Runnable[backends];
    Arrays.setAll(noteEnded, backend -> (Runnable) () -> lastEnded = backend);
  }

  void lookedUp(int backend, @Nullable Miss miss) {
    lookups[backend]++;
    if (miss != null) {
      misses[backend]++;
      miss.whenEnded(noteEnded[backend]);
    }
  }

  /** Counts a slow page that has just ended with its last miss. */
  void blameLastMiss() {
    slowPagesBlocked[lastEnded]++;
  }
}
