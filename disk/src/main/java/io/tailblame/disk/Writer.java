package io.tailblame.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.disk.DiskUsage.Health;
import io.tailblame.disk.Entry.Noting;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the device up to date, one step at a time, on the worker. A step is one of:
 *
 * <ul>
 *   <li><b>append</b> a frame of changes to the head, opening the next region if need be;
 *   <li><b>commit</b>: flush, write an {@link Anchor} that names the last frame, and flush again;
 *   <li><b>erase</b> the anchor, after a failure or a discard, so that a new log can start.
 * </ul>
 */
final class Writer implements Contents.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Writer.class);
  private static final long REST_NANOS = SECONDS.toNanos(1);
  private static final long SLOW_NANOS = SECONDS.toNanos(2);
  private static final long WARNING_NANOS = SECONDS.toNanos(60);
  private static final long IDLE = -1;

  private final Log log;
  private final Device device;
  private final Ring ring;
  private final Contents contents;
  private final Janitor janitor;
  private final AtomicBoolean waking = new AtomicBoolean();
  private final AtomicBoolean lingering = new AtomicBoolean();
  private final AtomicLong writtenBytes = new AtomicLong();

  /** The notes as of the last frame, which may be well behind the callers. */
  private Notes notes;

  private @Nullable Head head;
  private long generation;

  /** The number of the last change in a frame. */
  private long appended;

  /** The number of the last change that the anchor covers. */
  private long committed;

  /** A new log's first anchor must cover this change, since syncs may be answered by erasing. */
  private long promised;

  /** The tail that the next anchor will name. */
  private long tail;

  private @Nullable Runnable onReleased;

  /** The device has failed and has no log. Syncs need no work, since nothing can be recovered. */
  private boolean resting;

  private long warnAfterNanos;
  private volatile boolean failing;
  private volatile long busySinceNanos = IDLE;

  Writer(Log log, Contents contents, Notes recovered) {
    this.log = log;
    this.contents = contents;
    device = log.device();
    ring = log.ring();
    notes = recovered;
    tail = ring.tail;
    janitor = new Janitor(log, contents, this);
  }

  @Override
  public void changed(boolean worthWriting) {
    if (!lingering.get() && lingering.compareAndSet(false, true)) {
      log.later(
          log.settings().lingerNanos(),
          () -> {
            lingering.set(false);
            var unused = sync();
          });
    }
    if (worthWriting && busySinceNanos == IDLE) {
      wake();
    }
  }

  CompletableFuture<Void> sync() {
    CompletableFuture<Void> done = contents.sync();
    if (!done.isDone()) {
      wake();
    }
    return done;
  }

  Janitor janitor() {
    return janitor;
  }

  Health health() {
    long since = busySinceNanos;
    if (failing) {
      return Health.FAILING;
    }
    return since != IDLE && log.scheduler().nanos() - since > SLOW_NANOS
        ? Health.SLOW
        : Health.WORKING;
  }

  long writtenBytes() {
    return writtenBytes.get();
  }

  /** Returns whether the log that the ring describes has not been discarded. */
  boolean isCurrent() {
    return generation == contents.restart().generation();
  }

  /** Returns whether the changes up to this one are in frames. */
  boolean hasAppended(long change) {
    return appended >= change;
  }

  /** Returns whether nothing more can be appended until the tail is free. */
  boolean needsRoom() {
    return ring.isFull() && (head == null || head.isFull());
  }

  /** Puts the oldest region out of recovery's reach, and then runs a task, unless the log ends. */
  void release(Runnable done) {
    tail = ring.tail + 1;
    onReleased = done;
    step();
  }

  void wake() {
    if (waking.compareAndSet(false, true)) {
      device.execute(
          () -> {
            waking.set(false);
            step();
          });
    }
  }

  private void step() {
    if (busySinceNanos != IDLE) {
      return;
    }
    long awaited = contents.awaited();
    if (!isCurrent()) {
      erase();
    } else if (resting) {
      promised = contents.lastChange();
      contents.durableThrough(promised);
    } else if (appended >= promised
        && (appended >= awaited || committed < promised || onReleased != null)) {
      commit();
    } else if (awaited != Backlog.NOT_AWAITED || appended < promised || contents.isWorthWriting()) {
      append();
    }
  }

  private void append() {
    if (needsRoom()) {
      janitor.step();
      return;
    }
    Head into = head == null || head.isFull() ? openRegion() : head;
    head = into;
    Contents.Taken taken = contents.fill(into, generation);
    if (taken == null || (into.isFull() && !into.hasEntries())) {
      wake();
      return;
    }
    taken.notings().forEach(noting -> notes.apply(noting, into.region));
    log.budget().spend(-taken.prepaidBytes());
    Head.Cut cut = into.cut();
    begin();
    writeAll(
        cut.writes(),
        () -> {
          ring.extend(into.region, into.seal, cut.tag());
          appended = taken.through();
          contents.place(cut.placings());
          end();
          janitor.step();
        });
  }

  /** A region's first frame repeats the notes that start in the region that is overwritten next. */
  private Head openRegion() {
    long region = ring.head() + 1;
    long overwritten = region + 1 - log.geometry().regions();
    Head opened =
        new Head(log, region, ring.isEmpty() ? new byte[Seal.TAG_BYTES] : ring.endOf(region - 1));
    for (Noting note : ring.isEmpty() ? notes.all() : notes.startingIn(at -> at <= overwritten)) {
      opened.add(note);
      notes.apply(note, region);
    }
    return opened;
  }

  private void commit() {
    long through = appended;
    Runnable released = onReleased;
    onReleased = null;
    ByteBuffer anchor =
        new Anchor(tail, ring.endOf(ring.head())).write(log.geometry(), log.settings());
    Runnable done =
        () -> {
          committed = through;
          failing = false;
          contents.durableThrough(through);
          end();
          if (released != null) {
            released.run();
          }
        };
    begin();
    device.flush(orFail(() -> write(0, anchor, orFail(() -> device.flush(orFail(done))))));
  }

  private void erase() {
    Consumer<Boolean> erased =
        ok -> {
          if (ok) {
            restart();
          } else {
            failing = true;
            log.later(REST_NANOS, this::end);
          }
        };
    Consumer<Boolean> zeroed =
        ok -> {
          if (ok) {
            restart();
          } else {
            noteFailure();
            device.erase(erased);
          }
        };
    begin();
    write(
        0,
        ByteBuffer.allocate(Device.BLOCK),
        ok -> {
          if (ok) {
            device.flush(zeroed);
          } else {
            zeroed.accept(false);
          }
        });
  }

  /** Starts a log, now that recovery would find none. */
  private void restart() {
    Contents.Restart restart = contents.restart();
    generation = restart.generation();
    notes = new Notes();
    restart.notes().forEach(note -> notes.apply(note, 0));
    // The new log starts past the region that may have failed.
    ring.startAt((head == null ? ring.head() : head.region) + 1);
    tail = ring.tail;
    head = null;
    onReleased = null;
    janitor.abandon();
    promised = contents.lastChange();
    if (failing && !resting) {
      resting = true;
      log.later(
          REST_NANOS,
          () -> {
            resting = false;
            step();
          });
    }
    end();
  }

  private void writeAll(List<Head.Write> writes, Runnable done) {
    if (writes.isEmpty()) {
      done.run();
    } else {
      Runnable rest = () -> writeAll(writes.subList(1, writes.size()), done);
      write(writes.get(0).position(), writes.get(0).bytes(), orFail(rest));
    }
  }

  private void write(long position, ByteBuffer bytes, Consumer<Boolean> done) {
    writtenBytes.addAndGet(bytes.remaining());
    log.budget().spend(bytes.remaining());
    device.write(position, bytes, done);
  }

  /** After a failure nobody knows what the device has, so the log is given up. */
  private Consumer<Boolean> orFail(Runnable next) {
    return ok -> {
      if (ok) {
        next.run();
      } else {
        noteFailure();
        contents.discard();
        end();
      }
    };
  }

  private void noteFailure() {
    failing = true;
    long now = log.scheduler().nanos();
    if (now >= warnAfterNanos) {
      warnAfterNanos = now + WARNING_NANOS;
      LOG.warn("cannot write to {}, so its values are discarded until it works again", device);
    }
  }

  private void begin() {
    busySinceNanos = log.scheduler().nanos();
  }

  private void end() {
    busySinceNanos = IDLE;
    step();
  }
}
