package io.tailblame.disk;

import io.tailblame.disk.DiskUsage.Origin;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the chain of summaries from the anchor's tail for as long as it holds, on the worker. A
 * chain that breaks after the anchor's end was torn. One that breaks earlier was damaged, and
 * nothing of it is kept, since what is missing may have ended any value.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /**
   * What was found.
   *
   * @param notes those of the contents, with the regions in which they start
   */
  record Result(Origin origin, Contents contents, Notes notes) {}

  private final Log log;
  private final Consumer<Result> done;
  private final Contents contents;
  private final Notes notes = new Notes();
  private boolean reachedEnd;

  private Recovery(Log log, Consumer<Result> done) {
    this.log = log;
    this.done = done;
    contents = new Contents(log);
  }

  static void run(Log log, Consumer<Result> done) {
    Recovery recovery = new Recovery(log, done);
    // A process that was killed may have left writes that can be read but are not durable.
    log.device()
        .flush(
            flushed -> {
              if (flushed) {
                log.device().read(0, Device.BLOCK, recovery::takeAnchor);
              } else {
                recovery.startEmpty(Origin.DAMAGED);
              }
            });
  }

  private void takeAnchor(@Nullable ByteBuffer block) {
    Anchor anchor =
        block == null ? null : Anchor.read(block, log.geometry(), log.settings().secret());
    if (anchor == null) {
      Origin origin = block == null ? Origin.DAMAGED : Anchor.diagnose(block);
      log.device().execute(() -> startEmpty(origin));
    } else {
      log.device()
          .execute(
              () -> {
                log.ring().startAt(anchor.tail());
                readNextRegion(anchor);
              });
    }
  }

  private void readNextRegion(Anchor anchor) {
    Ring ring = log.ring();
    long region = ring.head() + 1;
    byte[] link = ring.isEmpty() ? null : ring.endOf(ring.head());
    Summary summary =
        new Summary(
            log,
            region,
            link,
            anchor.end(),
            (entry, position) -> {
              contents.replay(entry, position);
              if (entry instanceof Entry.Noting noting) {
                notes.apply(noting, region);
              }
            });
    summary.read(
        () -> {
          Seal seal = summary.seal();
          reachedEnd |= summary.reachedSought();
          if (seal != null) {
            ring.extend(region, seal, summary.lastTag());
          }
          if (summary.isSenseless()) {
            startEmpty(Origin.DAMAGED);
          } else if (seal != null && !ring.isFull()) {
            readNextRegion(anchor);
          } else {
            finish();
          }
        });
  }

  private void finish() {
    if (!reachedEnd) {
      startEmpty(Origin.DAMAGED);
      return;
    }
    // An index that is far too small ends every value, including those replayed after it did so.
    if (contents.restart().generation() > 0) {
      LOG.warn(
          "{} has far more values than its index now has room for, so it is emptied", log.device());
      contents.discard();
    }
    done.accept(new Result(Origin.RECOVERED, contents, notes));
  }

  private void startEmpty(Origin origin) {
    contents.dropNotes();
    contents.discard();
    log.ring().startAt(0);
    done.accept(new Result(origin, contents, new Notes()));
  }
}
