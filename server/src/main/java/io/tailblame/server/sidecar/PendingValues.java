package io.tailblame.server.sidecar;

import io.tailblame.data.Value;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.internal.memory.HeapRegions;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The misses of one reply. Its event loop adds and writes them, and they end on any thread.
 *
 * <p>A fetched value waits on the heap for the slowest lookup of its page. So each is taken from
 * the engine as it arrives, and is either charged to its connection or, past the reply's limit,
 * dropped. Otherwise one page of large values could fill the heap and end the server.
 */
final class PendingValues {
  /** A reply that has had to drop this much gives up its other misses, to spare their backends. */
  private static final long MOST_DROPPED_BYTES = 2L * Value.MAX_BYTES;

  /** The place of one miss in the reply. */
  static final class Gap {
    private final Miss miss;
    private final Target target;
    private @Nullable Value value;
    private boolean ended;
    private long endedNanos;
    private boolean written;

    private Gap(Miss miss, Target target) {
      this.miss = miss;
      this.target = target;
    }
  }

  private final Clock clock;
  private final LongConsumer charge;
  private final Runnable eachEnded;
  private final List<Gap> gaps = new ArrayList<>();
  private long roomBytes;
  private long admittedBytes;
  private long chargedBytes;
  private long droppedBytes;
  private boolean gaveUp;

  PendingValues(Clock clock, LongConsumer charge, Runnable eachEnded) {
    this.clock = clock;
    this.eachEnded = eachEnded;
    this.charge = charge;
  }

  Gap add(Miss miss, Target target) {
    Gap gap = new Gap(miss, target);
    gaps.add(gap);
    miss.unpackOnlyIf(this::admits);
    miss.whenEnded(
        () -> {
          settle(gap);
          eachEnded.run();
        });
    return gap;
  }

  /** Sets how many bytes of values may arrive. Call it before the round is sent. */
  synchronized void setRoom(long bytes) {
    roomBytes = bytes;
  }

  /** Writes the misses that have not been written: those known to have ended, or all of them. */
  synchronized void writeRest(Lookups lookups, boolean all) {
    for (Gap gap : gaps) {
      if (!gap.written && (all || gap.ended)) {
        write(gap, lookups);
      }
    }
  }

  /** Writes a miss that has ended, although the thread that ended it may not have got here yet. */
  synchronized void write(Gap gap, Lookups lookups) {
    settle(gap);
    gap.written = true;
    lookups.missEnded(gap.target.backend(), gap.endedNanos);
    PageWriter writer = lookups.writer();
    writer.moveTo(gap.target.index());
    LookupException failure = gap.miss.failure();
    if (gap.miss.isLeftOut()) {
      writer.writeLeftOut(gap.target);
    } else if (failure != null) {
      lookups.failKey(lookups.errorOf(failure, gap.target.backend()), gap.target::name);
    } else if (gap.value == null || !writer.writeFetched(gap.value)) {
      lookups.failKey(Lookups.TOO_LARGE, gap.target::name);
    } else {
      chargedBytes -= heapBytes(gap.value);
      charge.accept(-heapBytes(gap.value));
      gap.value = null;
    }
  }

  /** Drops the values that have arrived, and any that will. */
  synchronized void release() {
    gaps.forEach(gap -> gap.value = null);
    charge.accept(-chargedBytes);
    chargedBytes = 0;
    admittedBytes = 0;
    roomBytes = -1;
  }

  /** It charges with the lock released, since a charge may close other connections. */
  private void settle(Gap gap) {
    charge.accept(keep(gap));
    if (givesUpNow()) {
      gaps.forEach(each -> each.miss.abandon());
    }
  }

  private synchronized long keep(Gap gap) {
    if (!gap.ended) {
      gap.ended = true;
      gap.endedNanos = clock.nanos();
    }
    Value value = gap.miss.takeValue();
    if (value != null && admits(value.bytes().length)) {
      gap.value = value;
      admittedBytes += value.bytes().length;
      chargedBytes += heapBytes(value);
      return heapBytes(value);
    }
    return 0;
  }

  /** Returns whether a value fits, and counts it as dropped if it does not. */
  private synchronized boolean admits(int lengthBytes) {
    boolean fits = admittedBytes + lengthBytes <= roomBytes;
    droppedBytes += fits ? 0 : lengthBytes;
    return fits;
  }

  private synchronized boolean givesUpNow() {
    boolean now = !gaveUp && droppedBytes > MOST_DROPPED_BYTES;
    gaveUp |= now;
    return now;
  }

  private static long heapBytes(Value value) {
    return HeapRegions.bytesFor(value.bytes().length);
  }
}
