package io.tailblame.disk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The changes that the device does not have yet, in order, and the syncs that wait for them.
 * Changes are numbered from 1. The lock of {@link Contents} guards it.
 */
final class Backlog {
  static final long NOT_AWAITED = Long.MAX_VALUE;

  private static final int MAX_CHANGES = 500_000;
  private static final int MAX_BYTES = 24 << 20;

  /** A value has its put, and any other change only its entry. */
  record Change(Entry entry, @Nullable Put put) {}

  private record Sync(long change, CompletableFuture<Void> done) {}

  private final int maxBytes;
  private final int batchBytes;
  private final Deque<Change> changes = new ArrayDeque<>();
  private final Map<Long, Put> unplaced = new HashMap<>();
  private final Deque<Sync> syncs = new ArrayDeque<>();
  private long valueBytes;
  private long otherBytes;
  private long last;
  private long durable;

  Backlog(Geometry geometry) {
    maxBytes = Math.min(MAX_BYTES, 2 * geometry.regionBytes());
    batchBytes = Math.min(256 << 10, geometry.regionBytes() / 4);
  }

  /** Returns the number of the latest change. */
  long last() {
    return last;
  }

  /** Returns the number of the latest change that has left the queue. */
  long taken() {
    return last - changes.size();
  }

  boolean hasRoomForValue(int cost) {
    return valueBytes + cost <= maxBytes && changes.size() < MAX_CHANGES / 2;
  }

  /** Returns whether a few hundred more would leave it far from {@linkplain #isOverfull full}. */
  boolean hasRoomForRemovals() {
    return otherBytes < maxBytes / 2 && changes.size() < MAX_CHANGES / 8;
  }

  boolean isOverfull() {
    return otherBytes > maxBytes || changes.size() > MAX_CHANGES;
  }

  boolean isWorthWriting() {
    return valueBytes + otherBytes >= batchBytes;
  }

  void add(Entry entry) {
    changes.add(new Change(entry, null));
    otherBytes += entry.length();
    last++;
  }

  void add(Put put) {
    changes.add(new Change(put.entry, put));
    unplaced.put(put.slot, put);
    valueBytes += put.cost();
    last++;
  }

  @Nullable Change peek() {
    return changes.peek();
  }

  void take() {
    Change change = changes.remove();
    Put put = change.put();
    if (put == null) {
      otherBytes -= change.entry().length();
    } else {
      valueBytes -= put.cost();
    }
  }

  /** Returns the value that has this slot, from when it is added until it is forgotten. */
  @Nullable Put unplaced(long slot) {
    return unplaced.get(Slot.identity(slot));
  }

  void forget(Put put) {
    unplaced.remove(put.slot);
  }

  /** Drops every change, which counts as one more. Syncs go on waiting. */
  void discard() {
    changes.clear();
    unplaced.clear();
    valueBytes = 0;
    otherBytes = 0;
    last++;
  }

  /** Returns a future that is shared with other callers. */
  CompletableFuture<Void> sync() {
    if (durable == last) {
      return CompletableFuture.completedFuture(null);
    }
    // Syncs behind a hung device would pile up. Sharing one among those not begun bounds them.
    if (syncs.size() > 1 && syncs.getLast().change() > taken()) {
      syncs.add(new Sync(last, syncs.removeLast().done()));
    } else if (syncs.isEmpty() || syncs.getLast().change() < last) {
      syncs.add(new Sync(last, new CompletableFuture<>()));
    }
    return syncs.getLast().done();
  }

  /** Returns the earliest change that a sync waits for, or {@link #NOT_AWAITED}. */
  long awaited() {
    return syncs.isEmpty() ? NOT_AWAITED : syncs.getFirst().change();
  }

  /** Returns the syncs that this ends, for the caller to complete once it holds no lock. */
  List<CompletableFuture<Void>> durableThrough(long change) {
    durable = Math.max(durable, change);
    List<CompletableFuture<Void>> ended = new ArrayList<>();
    while (!syncs.isEmpty() && syncs.getFirst().change() <= change) {
      ended.add(syncs.remove().done());
    }
    return ended;
  }
}
