package io.tailblame.internal.freshness;

import static io.tailblame.internal.freshness.GroupLog.CHANGE_BYTES;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one backend's {@link Proof} and {@link GroupLog} true of its entries at every instant, so
 * that the process may be killed at any. Any thread may call it.
 *
 * <p>A change or drop of a key needs nothing here, since it is written into the key's entry. A
 * change to a group touches no entry, so it is logged. Once the log is long, a pass over the
 * entries writes those changes into their stamps, and the log is cut. A pass over a large cache
 * takes many minutes, so meanwhile the log is thinned to each group's last change, and the pass
 * goes faster the longer the log still is.
 */
final class ProofKeeper {
  /** A thousand changes. */
  private static final int LONG_LOG_BYTES = 16 << 10;

  /** Writers wait for a step of a pass, but not for a whole tick's. */
  private static final int ENTRIES_A_STEP = 256;

  private static final int LEAST_STEPS_A_TICK = 64;
  private static final int MOST_STEPS_A_TICK = 512;

  /** A tick takes a step for each so many bytes of the log. */
  private static final int LOG_BYTES_A_STEP = 2 << 10;

  private static final int NO_PASS = -1;

  private final Partition partition;
  private final Partition.Restamper underGroups;
  private final long datasetHash;
  private final Note proof;
  private final Note groups;

  private @Nullable Position position;
  private long renewsAfterNanos = Long.MAX_VALUE;
  private Verdict verdict = new Verdict(0, 0);

  /** When a group last changed that the log had no room for, until a pass has made up for that. */
  private long unloggedNanos = LatestTimes.NEVER;

  /** How much of the log the pass that is under way makes needless. */
  private int passedBytes = NO_PASS;

  private boolean passMakesUp;

  /** The log's length when it was last thinned, or less if it has been cut since. */
  private int thinBytes;

  /**
   * Writes nothing until it is told of a position.
   *
   * @param dataset is empty if no entry is to be kept
   * @param underGroups gives the stamp that an entry would have, had each change to its group named
   *     it
   */
  ProofKeeper(Partition partition, String dataset, Partition.Restamper underGroups) {
    this.partition = partition;
    this.underGroups = underGroups;
    this.datasetHash = Proof.hashOf(dataset);
    this.proof = dataset.isEmpty() ? Note.NONE : partition.note(Note.Topic.PROOF);
    this.groups = dataset.isEmpty() ? Note.NONE : partition.note(Note.Topic.GROUPS);
  }

  /**
   * Takes a position up to which every change has been applied.
   *
   * @param afterNanos no entry with evidence from then or earlier is to be kept
   */
  synchronized void update(@Nullable Position reached, long afterNanos, Verdict latest) {
    position = reached;
    renewsAfterNanos = afterNanos;
    verdict = latest;
    write();
  }

  /** Takes changes that readers already heed. */
  synchronized void changed(List<Key> wildcards, long notedNanos) {
    if (!wildcards.isEmpty() && !groups.append(GroupLog.write(wildcards, notedNanos))) {
      unloggedNanos = Math.max(unloggedNanos, notedNanos);
      passMakesUp = false;
      write();
    }
  }

  private void write() {
    long afterNanos = Math.max(renewsAfterNanos, unloggedNanos);
    if (position != null
        && !proof.replace(new Proof(datasetHash, position, afterNanos, verdict).write())) {
      proof.clear();
    }
  }

  void tick() {
    if (needsThinning()) {
      // The search holds no lock, so that writers do not wait for it.
      ByteBuffer seen = groups.read();
      thin(seen, GroupLog.superseded(seen));
    }
    for (int steps = stepsDue(); steps > 0 && needsPass(); steps--) {
      step();
    }
  }

  private synchronized boolean needsThinning() {
    return groups.length() >= LONG_LOG_BYTES + thinBytes + thinBytes / 4;
  }

  private synchronized void thin(ByteBuffer seen, BitSet needless) {
    ByteBuffer log = groups.read();
    boolean onlyGrew = log.limit() >= seen.limit() && log.slice(0, seen.limit()).equals(seen);
    if (onlyGrew
        && !needless.isEmpty()
        && groups.replace(GroupLog.without(needless, log))
        && passedBytes != NO_PASS) {
      passedBytes -= needless.get(0, passedBytes / CHANGE_BYTES).cardinality() * CHANGE_BYTES;
    }
    thinBytes = groups.length();
  }

  private synchronized int stepsDue() {
    return unloggedNanos != LatestTimes.NEVER
        ? MOST_STEPS_A_TICK
        : Math.max(
            LEAST_STEPS_A_TICK, Math.min(MOST_STEPS_A_TICK, groups.length() / LOG_BYTES_A_STEP));
  }

  /** Makes up now, from several threads, for the changes that the log had no room for. */
  synchronized void makeUp() {
    if (unloggedNanos != LatestTimes.NEVER) {
      partition.restampAll(underGroups);
      unloggedNanos = LatestTimes.NEVER;
      write();
    }
  }

  private synchronized boolean needsPass() {
    return groups.length() >= LONG_LOG_BYTES || unloggedNanos != LatestTimes.NEVER;
  }

  private synchronized void step() {
    if (passedBytes == NO_PASS) {
      passedBytes = groups.length();
      passMakesUp = true;
    }
    if (!partition.restampNext(ENTRIES_A_STEP, underGroups)) {
      return;
    }
    ByteBuffer rest = groups.read();
    if (!groups.replace(rest.position(Math.min(passedBytes, rest.limit())))) {
      // The next pass starts from an empty log, and makes up for all that this one held.
      unloggedNanos = Math.max(unloggedNanos, new GroupLog(rest).newestNanos());
      write();
      groups.clear();
    } else if (passMakesUp) {
      unloggedNanos = LatestTimes.NEVER;
      write();
    }
    passedBytes = NO_PASS;
    thinBytes = Math.min(thinBytes, groups.length());
  }
}
