package io.tailblame.disk;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads values for callers, and gives up on those that are late. Any thread may call. */
final class Reader {
  static final int MAX_READS = 256;
  private static final int MAX_BYTES = 32 << 20;

  /** While the device owes this many reads that were given up on, it gets no more. */
  private static final int MAX_LATE = 4;

  private final Log log;
  private final Contents contents;
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();

  /** In order of their deadlines, so that one timer serves them all. */
  private final Deque<Read> timed = new ArrayDeque<>();

  private boolean timing;
  private int underWay;
  private long bytesUnderWay;
  private int late;

  Reader(Log log, Contents contents) {
    this.log = log;
    this.contents = contents;
  }

  long reads() {
    return reads.get();
  }

  long failures() {
    return failures.get();
  }

  synchronized boolean isStalled() {
    return late >= MAX_LATE;
  }

  boolean read(Bin bin, byte[] shelfName, Key key, Consumer<Shelf.@Nullable Found> done) {
    long hash = bin.hashOf(key.hash());
    long slot;
    Put queued;
    Seal seal;
    synchronized (contents) {
      slot = contents.use(hash);
      queued = slot == Slot.NONE || Slot.isPlaced(slot) ? null : contents.unplaced(slot);
      seal = Slot.isPlaced(slot) ? log.ring().sealAt(Slot.position(slot)) : null;
    }
    if (queued != null && queued.entry.key().equals(key)) {
      reads.incrementAndGet();
      log.device().execute(() -> done.accept(contents.stillHas(queued) ? queued.found : null));
      return true;
    }
    if (seal == null) {
      return false;
    }
    Read read =
        new Read(hash, slot, seal, Records.context(Slot.position(slot), shelfName, key), done);
    if (!admit(read)) {
      failures.incrementAndGet();
      return false;
    }
    reads.incrementAndGet();
    log.device().read(Slot.position(slot), Slot.recordBytes(slot), read);
    return true;
  }

  private synchronized boolean admit(Read read) {
    if (isStalled() || underWay >= MAX_READS || bytesUnderWay >= MAX_BYTES) {
      return false;
    }
    underWay++;
    bytesUnderWay += Slot.recordBytes(read.slot);
    read.deadlineNanos = log.scheduler().nanos() + log.settings().patienceNanos();
    timed.add(read);
    if (!timing) {
      timing = true;
      log.later(log.settings().patienceNanos(), this::giveUpOnLateReads);
    }
    return true;
  }

  /** Returns whether the read's caller is still waiting. */
  private synchronized boolean settle(Read read) {
    underWay--;
    bytesUnderWay -= Slot.recordBytes(read.slot);
    // Reads end in much the same order as they start, so the search is short.
    boolean awaited = timed.remove(read);
    late -= awaited ? 0 : 1;
    return awaited;
  }

  private void giveUpOnLateReads() {
    List<Read> overdue = new ArrayList<>();
    synchronized (this) {
      long now = log.scheduler().nanos();
      while (!timed.isEmpty() && timed.getFirst().deadlineNanos <= now) {
        overdue.add(timed.remove());
      }
      late += overdue.size();
      timing = !timed.isEmpty();
      if (timing) {
        log.later(timed.getFirst().deadlineNanos - now, this::giveUpOnLateReads);
      }
    }
    failures.addAndGet(overdue.size());
    overdue.forEach(read -> read.done.accept(null));
  }

  private final class Read implements Consumer<@Nullable ByteBuffer> {
    final long hash;
    final long slot;
    final Seal seal;
    final byte[] context;
    final Consumer<Shelf.@Nullable Found> done;
    long deadlineNanos;

    Read(long hash, long slot, Seal seal, byte[] context, Consumer<Shelf.@Nullable Found> done) {
      this.hash = hash;
      this.slot = slot;
      this.seal = seal;
      this.context = context;
      this.done = done;
    }

    @Override
    public void accept(@Nullable ByteBuffer bytes) {
      if (!settle(this)) {
        return;
      }
      Shelf.Found found = Records.read(bytes, seal, context);
      // The same slot in a later use of the region is another value.
      boolean held = contents.holds(hash, slot) && log.ring().sealAt(Slot.position(slot)) == seal;
      if (held && found == null && contents.remove(hash, slot)) {
        failures.incrementAndGet();
      }
      done.accept(held ? found : null);
    }
  }
}
