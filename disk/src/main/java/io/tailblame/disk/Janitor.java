package io.tailblame.disk;

import io.tailblame.disk.Entry.Stored;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads summaries back, one region at a time, on the worker: to free the oldest region while the
 * head fills, and to sweep.
 */
final class Janitor {
  /** A value that still has its slot. */
  private record Live(Bin bin, Stored entry, long hash, long slot, double worth) {}

  /** The callers of one sweep, and the regions that it has yet to read. */
  private static final class Sweep {
    final List<CompletableFuture<Void>> callers = new ArrayList<>();

    /** The last change from before it. */
    long through;

    boolean started;
    long next;
    long last;
  }

  private final Log log;
  private final Ring ring;
  private final Contents contents;
  private final Writer writer;

  /** The work under way. Its callbacks do nothing once it has been abandoned. */
  private @Nullable Object job;

  private @Nullable Sweep sweep;
  private Sweep nextSweep = new Sweep();

  Janitor(Log log, Contents contents, Writer writer) {
    this.log = log;
    this.contents = contents;
    this.writer = writer;
    ring = log.ring();
  }

  void sweep(CompletableFuture<Void> done) {
    nextSweep.callers.add(done);
    step();
  }

  /** Forgets the work under way, whose log has ended. */
  void abandon() {
    job = null;
    log.device().execute(this::step);
  }

  void step() {
    if (job != null || !writer.isCurrent()) {
      return;
    }
    if (sweep == null && !nextSweep.callers.isEmpty()) {
      startSweep();
    }
    if (sweep != null && !sweep.started && writer.hasAppended(sweep.through)) {
      sweep.started = true;
      sweep.last = ring.head();
    }
    if (ring.isFull()) {
      reclaim();
    } else if (sweep != null && sweep.started) {
      sweepOn(sweep);
    }
  }

  /**
   * No value is being carried now, so once the queue has been appended every earlier value is in a
   * summary. A sync only hurries that: a failed device answers syncs with values still queued.
   */
  private void startSweep() {
    sweep = nextSweep;
    nextSweep = new Sweep();
    sweep.through = contents.lastChange();
    var unused = writer.sync();
  }

  private void sweepOn(Sweep current) {
    long region = Math.max(current.next, ring.tail);
    if (region > current.last) {
      sweep = null;
      current.callers.forEach(caller -> caller.complete(null));
      step();
      return;
    }
    current.next = region + 1;
    readLive(
        region,
        false,
        live -> {},
        whole -> {
          if (!whole) {
            contents.discard();
          }
          finish();
        });
  }

  private void reclaim() {
    List<Live> values = new ArrayList<>();
    readLive(
        ring.tail,
        true,
        values::add,
        whole -> {
          Iterator<Live> best =
              values.stream()
                  .filter(live -> live.worth() > 0)
                  .sorted(Comparator.comparingDouble(Live::worth).reversed())
                  .iterator();
          Runnable free = ifStillWanted(() -> free(values, whole));
          carry(best, log.geometry().regionBytes() / 2, () -> writer.release(free));
        });
  }

  /** Removes a region's values that are not current, and shows the rest. */
  private void readLive(
      long region, boolean weigh, Consumer<Live> visitor, Consumer<Boolean> done) {
    job = new Object();
    Object started = job;
    Summary summary =
        new Summary(
            log,
            region,
            null,
            ring.endOf(region),
            (entry, position) -> {
              if (job == started && entry instanceof Stored stored) {
                judge(stored, position, weigh, visitor);
              }
            });
    summary.read(ifStillWanted(() -> done.accept(summary.reachedSought())));
  }

  private void judge(Stored entry, long position, boolean weigh, Consumer<Live> visitor) {
    Bin bin = contents.bin(entry.shelf());
    long hash = bin.hashOf(entry.key().hash());
    long slot = contents.slot(hash);
    if (!Slot.isPlaced(slot) || Slot.position(slot) != position) {
      return;
    }
    Bin.Claim claim = bin.claim;
    if (claim != null && !claim.keeper().isCurrent(entry.key(), entry.stamp())) {
      contents.remove(hash, slot);
      return;
    }
    double worth =
        claim == null || !weigh
            ? 0
            : claim
                .keeper()
                .worth(entry.key(), entry.stamp(), entry.recordBytes(), Slot.reads(slot));
    visitor.accept(new Live(bin, entry, hash, slot, worth));
  }

  private void carry(Iterator<Live> best, int roomBytes, Runnable done) {
    Live live = best.hasNext() ? best.next() : null;
    Bin.Claim claim = live == null ? null : live.bin().claim;
    if (live == null
        || claim == null
        || live.entry().recordBytes() > roomBytes
        || writer.needsRoom()) {
      done.run();
      return;
    }
    Stored entry = live.entry();
    long position = Slot.position(live.slot());
    Seal seal = ring.sealAt(position);
    byte[] context = Records.context(position, claim.name(), entry.key());
    Consumer<Shelf.@Nullable Found> onRead =
        found -> {
          if (found == null
              || contents.carry(live.bin(), claim.name(), entry.key(), found, live.slot())) {
            carry(best, roomBytes - entry.recordBytes(), done);
          } else {
            done.run();
          }
        };
    Object started = job;
    log.device()
        .read(
            position,
            entry.recordBytes(),
            bytes -> {
              Shelf.Found found = Records.read(bytes, seal, context);
              log.device().execute(during(started, () -> onRead.accept(found)));
            });
  }

  /** Until now the region's values kept their slots, so that their removals would be logged. */
  private void free(List<Live> values, boolean whole) {
    if (whole) {
      values.forEach(live -> contents.forget(live.hash(), live.slot()));
    } else {
      int freed = log.geometry().inRing(ring.tail);
      contents.forgetAll(
          slot -> Slot.isPlaced(slot) && log.geometry().regionAt(Slot.position(slot)) == freed);
    }
    ring.tail++;
    writer.wake();
    finish();
  }

  private void finish() {
    job = null;
    step();
  }

  private Runnable ifStillWanted(Runnable task) {
    return during(job, task);
  }

  private Runnable during(@Nullable Object started, Runnable task) {
    return () -> {
      if (job == started) {
        task.run();
      }
    };
  }
}
