package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.source.Position;
import java.util.concurrent.atomic.LongAdder;

/**
 * Carries one backend's entries from one process to the next.
 *
 * <p>No time is carried over, only the feed's position. An entry that was good at that position is
 * stamped as renewable and too old to serve, so it can be a hit only once the feed has been
 * replayed to the present without naming its key. Every other entry is stamped as never renewable,
 * and so is one with a time to live, since the downtime is not measured.
 *
 * <p>The samples behind its miss curves go with them. They remember keys that were evicted too, and
 * without those every backend would seem to have all the space that it can use.
 *
 * <p>No entry is kept of a source that names no dataset, such as an app's loader with no version:
 * the next process may be a deploy that changes what it gives. Drops are carried over even where
 * entries are not, since peers may have yet to hear them.
 */
public final class KeptEntries {
  private static final long GOOD =
      Lease.stamp(Lease.NO_EVIDENCE + MILLISECONDS.toNanos(1), Lease.FOREVER);
  private static final long SPENT = Lease.stamp(Lease.NO_EVIDENCE, 0);

  /** A feed that takes longer than this to replay is not waited for. */
  private static final long REPLAY_WAIT_NANOS = SECONDS.toNanos(5);

  private final Partition partition;
  private final Freshness freshness;
  private final String dataset;
  private final BackendRecorder recorder;
  private final long openedNanos;
  private final boolean resumed;
  private final boolean lostEntries;

  /**
   * A backend's partition, and the drops that the last process kept.
   *
   * @param lostEntries whether that process had many entries which this one does not get
   */
  @SuppressWarnings("ArrayRecordComponent") // It is only handed over.
  public record Opened(Partition partition, byte[] drops, boolean lostEntries) {}

  /**
   * Opens a backend's partition, with the last process's entries if they came from this dataset.
   */
  public static Opened open(Store store, String backend, String dataset, boolean hasFeed) {
    byte[][] drops = {{}};
    boolean[] lost = {false};
    Partition partition =
        store.reopen(
            backend,
            note -> {
              boolean same = KeptNote.isOf(dataset, note);
              if (!same && !KeptNote.isReadable(note)) {
                lost[0] = true;
                return false;
              }
              KeptNote read = KeptNote.read(note);
              boolean usable = hasFeed && same;
              drops[0] = read.drops();
              lost[0] = !read.keptAll() || (!usable && read.goodEntries() > 0);
              return usable && read.isWorthAReplay();
            });
    return new Opened(partition, drops[0], lost[0]);
  }

  /** Puts the feed back where the partition's last process left it, before it is first asked. */
  public KeptEntries(
      Opened opened, Freshness freshness, String dataset, BackendRecorder recorder, long nowNanos) {
    this.partition = opened.partition();
    this.lostEntries = opened.lostEntries();
    this.freshness = freshness;
    this.dataset = dataset;
    this.recorder = recorder;
    this.openedNanos = nowNanos;
    byte[] written = partition.note();
    resumed = written.length > 0;
    if (resumed) {
      KeptNote note = KeptNote.read(written);
      freshness.resumeAt(note.position());
      recorder.add(Counter.REATTACHED, note.goodEntries());
      freshness.checks().resume(note.verdict(), nowNanos);
      recorder.loadSamples(note.samples());
    }
  }

  /** Returns whether the last process left any. */
  public boolean wereFound() {
    return resumed;
  }

  /** Returns whether the server has lost entries that its peers should first give back. */
  public boolean needRefilling() {
    return lostEntries || (resumed && freshness.feed().firstNanos() != Lease.NO_EVIDENCE);
  }

  /** Returns whether entries are waiting for a replay that should soon end. */
  public boolean isReplaying(long nowNanos) {
    return resumed
        && freshness.feed().evidenceNanos() < openedNanos
        && nowNanos - openedNanos < REPLAY_WAIT_NANOS;
  }

  /**
   * Closes the partition, and leaves in it what the next process could prove fresh.
   *
   * @param keptAll see {@link KeptNote}
   * @return false if nothing could be kept, not even the drops
   */
  public boolean keep(byte[] savedDrops, boolean keptAll, long nowNanos) {
    Verdict verdict = freshness.checks().verdict(nowNanos);
    return freshness.whileFeedStandsStill(
        feed -> {
          Position position = feed.position();
          if (position == null || dataset.isEmpty()) {
            partition.close();
            return false;
          }
          boolean believed =
              feed.trust() == Trust.BELIEVED
                  && verdict.leftNanos() <= 0
                  && !freshness.mayHaveMissedFailover();
          freshness.settleGroups(feed);
          LongAdder good = new LongAdder();
          partition.keep(
              stamp -> {
                if (!believed
                    || !feed.renews(stamp)
                    || Lease.renewalLimitNanos(stamp) != Lease.FOREVER) {
                  return SPENT;
                }
                good.increment();
                return GOOD;
              },
              () ->
                  new KeptNote(
                          position,
                          good.sum(),
                          keptAll,
                          verdict,
                          savedDrops,
                          recorder.saveSamples())
                      .write(dataset));
          return true;
        });
  }

  /** Leaves drops with an empty partition, which no process will reopen. */
  public static void keepOnlyDrops(Partition empty, byte[] savedDrops) {
    empty.keep(stamp -> SPENT, () -> KeptNote.ofDropsAlone(savedDrops));
  }
}
