package io.tailblame.lab.micro;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.PageTrace;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.Tier;
import io.tailblame.lab.micro.Contender.Session;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * Finds what part of a page goes to attribution. That cannot be switched off, so each page is
 * attributed a second time, to a recorder of this class's own, and the two parts are timed.
 */
final class AttributionTimer {
  private final Recorder recorder = new Recorder(1);
  private final BackendRecorder[] backends;
  private final Values values;
  private final LongAdder attributionNanos = new LongAdder();
  private final LongAdder pageNanos = new LongAdder();

  AttributionTimer(int backendCount, Values values) {
    this.values = values;
    backends = new BackendRecorder[backendCount];
    Arrays.setAll(backends, i -> recorder.open("backend" + i));
  }

  Session around(Session session, int pageKeys) {
    long[] hashes = new long[pageKeys];
    int[] sizes = new int[pageKeys];
    int[] from = new int[pageKeys];
    return ids -> {
      for (int i = 0; i < pageKeys; i++) {
        hashes[i] = Values.key(ids[i]).hash();
        sizes[i] = values.sizeBytes(ids[i]);
        from[i] = Contender.backendOf(ids[i], backends.length);
      }
      long beforeNanos = System.nanoTime();
      long startNanos = System.nanoTime();
      PageTrace trace = recorder.startPage();
      for (int i = 0; i < pageKeys; i++) {
        trace.lookup(backends[from[i]], hashes[i], Tier.HOME, sizes[i]);
      }
      trace.endRound();
      trace.finish(10_000, false);
      long attributedNanos = System.nanoTime();
      int missed = session.page(ids);
      long clockNanos = startNanos - beforeNanos;
      pageNanos.add(System.nanoTime() - attributedNanos);
      attributionNanos.add(attributedNanos - startNanos - clockNanos);
      return missed;
    };
  }

  /** Returns the part of the pages' time since the last call, in percent. */
  double takePercent() {
    return 100.0 * attributionNanos.sumThenReset() / pageNanos.sumThenReset();
  }
}
