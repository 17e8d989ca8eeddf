package io.tailblame.internal.peer;

import io.tailblame.internal.freshness.Freshness;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive drops of one {@link DropLog.Stream}. In notes, and for release 0.9.0, it is written
 * as
 *
 * <pre>
 * backend 8 | stream 8 | after 8 | follows a loss 1 | age of the loss 8 | count 4 | drops
 * </pre>
 *
 * @param after the number before that of its first drop
 * @param followsLoss whether the drops up to that number cannot be had
 * @param lostNanos when the last of those was made
 */
record DropRun(
    long backendId,
    long streamId,
    long after,
    boolean followsLoss,
    long lostNanos,
    List<Drop> drops) {

  DropRun {
    if (after < 0 || after > Long.MAX_VALUE / 2) {
      throw new IllegalArgumentException("a run of drops is damaged");
    }
  }

  static DropRun read(ByteBuffer in, long nowNanos) {
    long backendId = in.getLong();
    long streamId = in.getLong();
    long after = in.getLong();
    boolean followsLoss = in.get() != 0;
    long lostNanos = Drop.readLatest(in, nowNanos);
    List<Drop> drops = new ArrayList<>();
    for (int count = in.getInt(); count > 0; count--) {
      drops.add(Drop.read(in, nowNanos));
    }
    return new DropRun(backendId, streamId, after, followsLoss, lostNanos, drops);
  }

  void write(Frame frame, long nowNanos) {
    frame
        .room(5 * Long.BYTES)
        .putLong(backendId)
        .putLong(streamId)
        .putLong(after)
        .put((byte) (followsLoss ? 1 : 0))
        .putLong(nowNanos - lostNanos)
        .putInt(drops.size());
    drops.forEach(drop -> drop.write(frame, nowNanos));
  }

  long through() {
    return after + drops.size();
  }

  List<Drop> dropsAfter(long number) {
    return number <= after
        ? drops
        : drops.subList((int) Math.min(number - after, drops.size()), drops.size());
  }

  /** Returns at most so many of its drops, from an index on. */
  DropRun part(int from, int most) {
    List<Drop> some = drops.subList(from, Math.min(from + most, drops.size()));
    return new DropRun(
        backendId, streamId, after + from, followsLoss && from == 0, lostNanos, some);
  }

  /** Returns its drops after a number, with no word of any loss before them. */
  DropRun since(long number) {
    if (number <= after && !followsLoss) {
      return this;
    }
    List<Drop> rest = dropsAfter(number);
    return new DropRun(backendId, streamId, through() - rest.size(), false, lostNanos, rest);
  }

  /** Returns it with each drop's span begun so much earlier. */
  DropRun heldUpFor(long nanos) {
    List<Drop> earlier =
        drops.stream()
            .map(it -> new Drop(it.key(), it.earliestNanos() - nanos, it.madeNanos()))
            .toList();
    return new DropRun(backendId, streamId, after, followsLoss, lostNanos, earlier);
  }

  /** Applies it to entries that have heard its stream up to a number. */
  void applyTo(Freshness freshness, long heard) {
    if (followsLoss && after > heard) {
      freshness.missedDrops(lostNanos);
    }
    dropsAfter(heard).forEach(drop -> drop.applyTo(freshness));
  }

  /** Keeps out the values that its drops ended, which a replica may still have. */
  void barOldValues(Freshness freshness) {
    if (followsLoss) {
      freshness.barOldValues(Wildcards.EVERYTHING, lostNanos);
    }
    drops.forEach(drop -> freshness.barOldValues(drop.key(), drop.madeNanos()));
  }
}
