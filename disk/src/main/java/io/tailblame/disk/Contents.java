package io.tailblame.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.disk.Entry.Clearing;
import io.tailblame.disk.Entry.Noting;
import io.tailblame.disk.Entry.Removal;
import io.tailblame.disk.Entry.Stored;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the disk holds as callers see it, and the {@link Backlog} that will bring the device up to
 * date. One lock guards both, and no I/O or encryption is done under it.
 *
 * <p>A removal is logged only if it finds a slot. So one rule keeps old values from coming back:
 * <b>a slot is forgotten only when its removal is queued, or when recovery can no longer reach its
 * record</b>. Recovery itself keeps the slots that do not fit as {@link Displaced}.
 */
final class Contents {
  /** The notes with which the log starts again, once all values have been discarded. */
  record Restart(long generation, List<Noting> notes) {}

  /** Is told under the lock, so it may only note the fact. */
  interface Listener {
    void changed(boolean worthWriting);
  }

  /** The oldest of these is nearly the page's oldest, and millions may have to be found. */
  private static final int PLACES_TO_SEARCH_IN_RECOVERY = 40;

  private final Log log;
  private final Index index;
  private final Backlog backlog;
  private final Notes notes = new Notes();
  private final Map<Long, Bin> binsById = new HashMap<>();
  private final List<Bin> bins = new ArrayList<>();

  private Listener listener = worthWriting -> {};
  private volatile Restart restart = new Restart(0, List.of());
  private @Nullable Displaced displaced;
  private boolean closed;
  private long heldBytes;
  private long declinedBytes;
  private long carriedBytes;

  Contents(Log log) {
    this.log = log;
    index = new Index(log.settings().maxIndexBytes());
    backlog = new Backlog(log.geometry());
  }

  synchronized void listen(Listener listener) {
    this.listener = listener;
  }

  Bin bin(String name) {
    byte[] id = Seal.derive(log.settings().secret(), "shelf", name.getBytes(UTF_8));
    return bin(ByteBuffer.wrap(id).getLong());
  }

  synchronized Bin bin(long id) {
    Bin bin = binsById.get(id);
    if (bin == null) {
      bin = new Bin(id, bins.size() + 1);
      binsById.put(id, bin);
      bins.add(bin);
    }
    return bin;
  }

  // Values

  synchronized long slot(long hash) {
    return closed ? Slot.NONE : index.get(hash);
  }

  /** Returns whether the hash still has that write of its value. */
  synchronized boolean holds(long hash, long slot) {
    return Slot.identity(slot(hash)) == Slot.identity(slot);
  }

  synchronized boolean put(Bin bin, byte[] shelfName, Key key, Shelf.Found found) {
    Put put = offer(bin, shelfName, key, found, false);
    if (put == null) {
      declinedBytes += found.value().sizeBytes();
      remove(bin.hashOf(key.hash()));
    }
    return put != null;
  }

  /** Queues a value again if it still has its slot, and returns false if there is no room. */
  synchronized boolean carry(Bin bin, byte[] shelfName, Key key, Shelf.Found found, long slot) {
    if (!holds(bin.hashOf(key.hash()), slot)) {
      return true;
    }
    Put put = offer(bin, shelfName, key, found, true);
    carriedBytes += put == null ? 0 : put.entry.recordBytes();
    return put != null;
  }

  private @Nullable Put offer(
      Bin bin, byte[] shelfName, Key key, Shelf.Found found, boolean carried) {
    int recordBytes = Records.sizeOf(found.value(), found.stamp());
    Stored entry = new Stored(bin.id, recordBytes, key, found.stamp());
    int cost = entry.length() + recordBytes;
    if (closed
        || bin.number > Slot.MAX_SHELF
        || key.length() > Key.MAX_BYTES
        || recordBytes > log.geometry().maxRecordBytes()
        || !backlog.hasRoomForValue(cost)
        || !log.budget().trySpend(cost, carried)) {
      return null;
    }
    long hash = bin.hashOf(key.hash());
    Put put = new Put(entry, shelfName, found, hash, Slot.queued(bin.number, backlog.last() + 1));
    insert(hash, put.slot);
    backlog.add(put);
    listener.changed(backlog.isWorthWriting());
    return put;
  }

  synchronized boolean remove(long hash) {
    if (closed || !uncount(index.remove(hash))) {
      return false;
    }
    queue(new Removal(hash));
    return true;
  }

  /** Removes the hash's value if it is still that write, and returns whether it was. */
  synchronized boolean remove(long hash, long slot) {
    return holds(hash, slot) && remove(hash);
  }

  synchronized void clear(Bin bin) {
    if (!closed) {
      empty(bin);
      queue(new Clearing(bin.id));
    }
  }

  private void empty(Bin bin) {
    index.clear(bin.number);
    heldBytes -= bin.bytes;
    bin.bytes = 0;
  }

  /** Counts a read of the hash's value, and returns its slot. */
  synchronized long use(long hash) {
    long slot = slot(hash);
    if (slot != Slot.NONE) {
      index.put(hash, Slot.readOnceMore(slot));
    }
    return slot;
  }

  synchronized @Nullable Put unplaced(long slot) {
    return backlog.unplaced(slot);
  }

  /** Returns whether a value that was queued is still held, in the queue or where it was placed. */
  synchronized boolean stillHas(Put put) {
    return holds(put.hash, put.slot);
  }

  /** Forgets a slot whose record recovery can no longer reach. */
  synchronized void forget(long hash, long slot) {
    if (holds(hash, slot)) {
      uncount(index.remove(hash));
    }
  }

  /** Does the same for every slot that matches. It holds the lock for a page at a time. */
  void forgetAll(LongPredicate slots) {
    int page = 0;
    while (forgetAll(page, slots)) {
      page++;
    }
  }

  private synchronized boolean forgetAll(int page, LongPredicate slots) {
    return index.removeIf(page, (hash, slot) -> slots.test(slot) && uncount(slot));
  }

  /** Ends every value, and has the log start again with the notes as they are. */
  synchronized void discard() {
    index.clear();
    displaced = null;
    bins.forEach(bin -> bin.bytes = 0);
    heldBytes = 0;
    backlog.discard();
    restart = new Restart(restart.generation() + 1, notes.all());
    listener.changed(true);
  }

  Restart restart() {
    return restart;
  }

  private void insert(long hash, long slot) {
    if (!index.makeRoom(hash)) {
      remove(index.victim(hash, Index.PAGE_SLOTS, this::age));
    }
    uncount(index.put(hash, slot));
    count(slot, 1);
  }

  private long age(long slot) {
    return Slot.isPlaced(slot) && Slot.reads(slot) == 0
        ? log.ring().ageAt(Slot.position(slot))
        : -Slot.reads(slot);
  }

  private boolean uncount(long slot) {
    if (slot != Slot.NONE) {
      count(slot, -1);
    }
    return slot != Slot.NONE;
  }

  private void count(long slot, long times) {
    bins.get(Slot.shelf(slot) - 1).bytes += times * Slot.recordBytes(slot);
    heldBytes += times * Slot.recordBytes(slot);
  }

  private void queue(Entry entry) {
    backlog.add(entry);
    if (backlog.isOverfull()) {
      discard();
    }
    listener.changed(backlog.isWorthWriting());
  }

  // Notes

  synchronized boolean note(Noting change) {
    if (notes.lengthAfter(change) > log.geometry().maxNotesBytes()) {
      return false;
    }
    if (!closed) {
      notes.apply(change, 0);
      queue(change);
    }
    return true;
  }

  synchronized byte[] note(Notes.Id id) {
    return notes.read(id);
  }

  synchronized List<Notes.Id> noteIds() {
    return notes.ids();
  }

  // Recovery

  /** Applies an entry that the device already has. */
  synchronized void replay(Entry entry, long position) {
    if (entry instanceof Stored stored) {
      Bin bin = bin(stored.shelf());
      if (bin.number > Slot.MAX_SHELF) {
        discard();
      } else {
        restore(
            bin.hashOf(stored.key().hash()),
            Slot.placed(bin.number, position, stored.recordBytes()));
      }
    } else if (entry instanceof Removal removal) {
      if (!uncount(index.remove(removal.hash())) && displaced != null) {
        displaced.remove(removal.hash());
      }
    } else if (entry instanceof Clearing clearing) {
      Bin bin = bin(clearing.shelf());
      empty(bin);
      if (displaced != null) {
        displaced.clear(bin.number);
      }
    } else if (entry instanceof Noting noting) {
      notes.apply(noting, 0);
    }
  }

  private void restore(long hash, long slot) {
    if (displaced != null) {
      displaced.remove(hash);
    }
    if (!index.makeRoom(hash)) {
      displace(index.victim(hash, PLACES_TO_SEARCH_IN_RECOVERY, this::age));
    }
    insert(hash, slot);
  }

  private void displace(long hash) {
    long slot = index.remove(hash);
    uncount(slot);
    if (displaced == null) {
      displaced = new Displaced();
    }
    if (!displaced.add(hash, slot)) {
      discard();
    }
  }

  /**
   * Queues the removals of some values that recovery displaced, or returns false if none is left.
   */
  synchronized boolean queueDisplaced() {
    boolean any = displaced != null;
    while (displaced != null && backlog.hasRoomForRemovals()) {
      if (!displaced.takeSome(hash -> backlog.add(new Removal(hash)))) {
        displaced = null;
      }
    }
    return any;
  }

  synchronized void dropNotes() {
    notes.ids().forEach(id -> notes.apply(new Noting(id, true, new byte[0]), 0));
  }

  // The writer's side

  /**
   * What {@link #fill} took.
   *
   * @param through the number of the last change
   * @param prepaidBytes what its values have taken from the budget
   */
  record Taken(long through, long prepaidBytes, List<Noting> notings) {}

  /** Moves changes into the head's frame, or returns null if that generation has ended. */
  synchronized @Nullable Taken fill(Head head, long generation) {
    if (generation != restart.generation()) {
      return null;
    }
    long prepaidBytes = 0;
    List<Noting> notings = new ArrayList<>();
    for (Backlog.Change next; (next = backlog.peek()) != null && head.accepts(next.entry()); ) {
      backlog.take();
      Put put = next.put();
      if (put == null) {
        head.add(next.entry());
        if (next.entry() instanceof Noting noting) {
          notings.add(noting);
        }
        continue;
      }
      prepaidBytes += put.cost();
      if (isWaiting(put)) {
        head.add(put);
      } else {
        // The value has ended since, but it must still end the value that it replaced.
        head.add(new Removal(put.hash));
        backlog.forget(put);
      }
    }
    return new Taken(backlog.taken(), prepaidBytes, notings);
  }

  /** Points values' slots at the records that the device now has. */
  synchronized void place(List<Head.Placing> placings) {
    for (Head.Placing placing : placings) {
      Put put = placing.put();
      backlog.forget(put);
      if (isWaiting(put)) {
        int shelf = Slot.shelf(put.slot);
        int reads = Slot.reads(index.get(put.hash));
        put.slot = Slot.placed(shelf, placing.position(), put.entry.recordBytes());
        insert(put.hash, put.slot + reads);
      }
    }
  }

  private boolean isWaiting(Put put) {
    return Slot.identity(index.get(put.hash)) == put.slot;
  }

  synchronized boolean isWorthWriting() {
    return backlog.isWorthWriting();
  }

  synchronized long lastChange() {
    return backlog.last();
  }

  synchronized long awaited() {
    return backlog.awaited();
  }

  synchronized CompletableFuture<Void> sync() {
    return backlog.sync();
  }

  void durableThrough(long change) {
    List<CompletableFuture<Void>> ended;
    synchronized (this) {
      ended = backlog.durableThrough(change);
    }
    ended.forEach(sync -> sync.complete(null));
  }

  synchronized void close() {
    closed = true;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  record Totals(
      long heldBytes, long values, long indexBytes, long declinedBytes, long carriedBytes) {}

  synchronized Totals totals() {
    return new Totals(heldBytes, index.size(), index.bytes(), declinedBytes, carriedBytes);
  }

  synchronized long bytesOf(Bin bin) {
    return bin.bytes;
  }
}
