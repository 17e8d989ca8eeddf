package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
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
 * <p>Nothing is kept of a source that names no dataset, such as an app's loader with no version:
 * the next process may be a deploy that changes what it gives.
 */
public final class KeptEntries {
  private static final long GOOD =
      Lease.stamp(Lease.NO_EVIDENCE + MILLISECONDS.toNanos(1), Lease.FOREVER);
  private static final long SPENT = Lease.stamp(Lease.NO_EVIDENCE, 0);

  /**
   * A hash of the dataset, the feed's epoch, count of logs and their offsets, the count of good
   * entries, and the {@link Verdict} on the feed. The length and bytes of its drops follow, and
   * then samples.
   */
  private static final int NOTE_BYTES = 5 * Long.BYTES + 2 * Integer.BYTES;

  private static final int NOTE_FORMAT = 6;

  /** A feed that takes longer than this to replay is not waited for. */
  private static final long REPLAY_WAIT_NANOS = SECONDS.toNanos(5);

  private final Partition partition;
  private final Freshness freshness;
  private final String dataset;
  private final BackendRecorder recorder;
  private final long openedNanos;
  private final boolean resumed;
  private byte[] drops = {};

  /**
   * Opens a backend's partition, with the last process's entries if they came from this dataset.
   */
  public static Partition open(Store store, String backend, String dataset, boolean hasFeed) {
    return store.reopen(
        backend,
        note ->
            hasFeed
                && note.length >= NOTE_BYTES
                && ByteBuffer.wrap(note).getLong() == hash(dataset));
  }

  /** Puts the feed back where the partition's last process left it, before it is first asked. */
  public KeptEntries(
      Partition partition,
      Freshness freshness,
      String dataset,
      BackendRecorder recorder,
      long nowNanos) {
    this.partition = partition;
    this.freshness = freshness;
    this.dataset = dataset;
    this.recorder = recorder;
    this.openedNanos = nowNanos;
    ByteBuffer note = ByteBuffer.wrap(partition.note());
    resumed = note.hasRemaining();
    if (resumed) {
      note.position(Long.BYTES);
      freshness.resumeAt(Position.of(note.getLong(), note.getInt(), log -> note.getLong()));
      recorder.add(Counter.REATTACHED, note.getLong());
      freshness.checks().resume(new Verdict(note.getLong(), note.getLong()), nowNanos);
      drops = new byte[note.getInt()];
      note.get(drops);
      recorder.loadSamples(note);
    }
  }

  /** Returns, once, the drops that the last process gave to {@link #keep}. */
  public byte[] takeDrops() {
    byte[] taken = drops;
    drops = new byte[0];
    return taken;
  }

  /** Returns whether entries are waiting for a replay that should soon end. */
  public boolean isReplaying(long nowNanos) {
    return resumed
        && freshness.feed().evidenceNanos() < openedNanos
        && nowNanos - openedNanos < REPLAY_WAIT_NANOS;
  }

  /** Closes the partition, and leaves in it what the next process could prove fresh. */
  public void keep(byte[] savedDrops, long nowNanos) {
    Verdict verdict = freshness.checks().verdict(nowNanos);
    freshness.whileFeedStandsStill(
        feed -> {
          Position position = feed.position();
          if (position == null || dataset.isEmpty()) {
            partition.close();
            return;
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
              () -> note(position, good.sum(), verdict, savedDrops));
        });
  }

  /** A note in any other format is passed over, as if it were of another dataset. */
  private static long hash(String dataset) {
    return Key.of(NOTE_FORMAT + "\n" + dataset).hash();
  }

  private byte[] note(Position position, long entries, Verdict verdict, byte[] savedDrops) {
    ByteBuffer samples = recorder.saveSamples();
    ByteBuffer note =
        ByteBuffer.allocate(
                NOTE_BYTES + Long.BYTES * position.logs() + savedDrops.length + samples.remaining())
            .putLong(hash(dataset))
            .putLong(position.epoch())
            .putInt(position.logs());
    for (int log = 0; log < position.logs(); log++) {
      note.putLong(position.offsetIn(log));
    }
    return note.putLong(entries)
        .putLong(verdict.mark())
        .putLong(verdict.leftNanos())
        .putInt(savedDrops.length)
        .put(savedDrops)
        .put(samples)
        .array();
  }
}
