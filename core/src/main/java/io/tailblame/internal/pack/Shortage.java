package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * Tells whether a server is missing for want of space. A full store does not show that, since it
 * may be full of values that nobody will read again. Space is short if a sixteenth of the time
 * spent on fetches and on reads of the disk is for evicted keys. For one thread at a time.
 */
final class Shortage {
  private static final int FETCHES_A_VERDICT = 512;
  private static final int WASTED_PARTS = 16;

  /** The index usually remembers about this many evicted keys for each entry. */
  private static final double USUALLY_REMEMBERED = 0.5;

  /**
   * A disk hides evictions from the backend, but not from the server. With its hand-offs between
   * threads, a read costs this much of a page's time, and ten times the processor time of packing.
   */
  private static final double DISK_HIT_MICROS = 1000;

  /** Packing may end a shortage, which would come back if packing stopped. */
  private static final long LASTS_NANOS = MINUTES.toNanos(30);

  // Since the last verdict.
  private long fetches;
  private double allMicros;
  private double wastedMicros;

  private long untilNanos = Long.MIN_VALUE;

  /** Follows one backend's counters. */
  final class Witness {
    private final BackendRecorder recorder;
    private final Partition partition;
    private final Map<Counter, Long> seen = new EnumMap<>(Counter.class);
    private double microsEach;

    Witness(BackendRecorder recorder, Partition partition) {
      this.recorder = recorder;
      this.partition = partition;
    }

    /** Adds the backend's new fetches to the next verdict, if packing could save any. */
    void report(boolean gainsFromSpace) {
      long all = rise(Counter.FETCHES);
      double evicted = (double) rise(Counter.EVICTION_FETCHES);
      double micros = (double) rise(Counter.FETCH_MICROS);
      long diskHits = rise(Counter.DISK_HITS);
      long ended = rise(Counter.FETCHES_ENDED);
      microsEach = ended == 0 ? microsEach : micros / ended;
      if (all + diskHits > 0 && gainsFromSpace && partition.isTight()) {
        // A crowded index has forgotten some of the keys that came back.
        double noticed = Math.min(1, partition.rememberedForEachEntry() / USUALLY_REMEMBERED);
        fetches += all + diskHits;
        allMicros += all * microsEach + diskHits * DISK_HIT_MICROS;
        wastedMicros += evicted / noticed * microsEach + diskHits * DISK_HIT_MICROS;
      }
    }

    private long rise(Counter counter) {
      long total = recorder.total(counter);
      return total - Objects.requireNonNullElse(seen.put(counter, total), 0L);
    }
  }

  /** Judges the fetches so far, if there are enough, and returns whether space is short. */
  boolean holdsAt(long nowNanos) {
    if (fetches >= FETCHES_A_VERDICT) {
      if (wastedMicros * WASTED_PARTS > allMicros) {
        untilNanos = nowNanos + LASTS_NANOS;
      }
      fetches = 0;
      allMicros = 0;
      wastedMicros = 0;
    }
    return nowNanos < untilNanos;
  }
}
