package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.Table.Outcome;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One backend's part of an {@link ArenaStore}. Reads take no lock (see {@link Reader}). Writers
 * take this object's lock for one entry at a time, and never hold two partitions' locks: one that
 * needs another backend's space lets go of its own first.
 */
final class ArenaPartition implements Partition {
  private static final int WRITES_PER_UPKEEP = 32;

  /** A write gives up after this many evictions, as when other writers keep taking the space. */
  private static final int MAX_ATTEMPTS = 100_000;

  /** No entry is recast to take more than one part in this many of the space that it may use. */
  private static final int LARGEST_RECAST_PARTS = 16;

  /** A dictionary is refused if it would be more than one part in this many of the partition. */
  private static final int DICTIONARY_PARTS = 4;

  enum State {
    /** It came from an earlier process, and nobody has opened it. Its entries may be evicted. */
    INHERITED,
    OPEN,
    /** Its entries and notes stand still, for the next process. */
    KEPT,
    CLOSED
  }

  final String backend;
  final Index index;
  final Slabs slabs;

  private final Head head;
  private final Ledger ledger;
  private final Upkeep upkeep;
  private final boolean standIns;
  private final Account[] accounts = {new Account(this, Tier.HOME), new Account(this, Tier.COPY)};
  private final Table table;
  private final Reader reader;
  private final Hand hand;

  private volatile State state = State.OPEN;

  /** That of the pass that is under way, which a recast entry might otherwise slip behind. */
  private Restamper passing = Restamper.UNCHANGED;

  ArenaPartition(
      String backend, Memory memory, Head head, Ledger ledger, Upkeep upkeep, boolean standIns) {
    this.backend = backend;
    this.head = head;
    this.ledger = ledger;
    this.upkeep = upkeep;
    this.standIns = standIns;
    this.table = new Table(memory, head, ledger, accounts, standIns, upkeep::rounds);
    this.index = table.index;
    this.slabs = table.slabs;
    this.reader = new Reader(index, slabs);
    this.hand = new Hand(index, slabs);
  }

  static int number(Tier tier) {
    return tier == Tier.HOME ? 0 : 1;
  }

  @Override
  public long read(Key key, ValueSink sink) {
    return reader.read(key, sink, true);
  }

  @Override
  public long peek(Key key, ValueSink sink) {
    return reader.read(key, sink, false);
  }

  @Override
  public boolean wants(Key key, int sizeBytes, int uses, int discount) {
    if (sizeBytes > Slab.MAX_VALUE_BYTES) {
      return false;
    }
    int sizeClass = SizeClass.of(Slab.HEADER_BYTES + key.length() + sizeBytes);
    float price = ledger.price(accounts[0], SizeClass.bytes(sizeClass), /* handedOver= */ false);
    synchronized (this) {
      return !closed()
          && (index.buckets() == 0
              || table.ranking.worth(0, sizeClass, table.remember(key, History.ofUses(uses)))
                  >= discount * price);
    }
  }

  @Override
  public synchronized boolean holdsCopy(Key key) {
    long at = closed() || index.buckets() == 0 ? Index.NONE : index.find(key);
    return at != Index.NONE && Slot.tier(index.get(at)) == number(Tier.COPY);
  }

  @Override
  public synchronized boolean remembers(Key key) {
    return !closed() && index.buckets() > 0 && index.findGhost(key.hash()) != Index.NONE;
  }

  @Override
  public synchronized double rememberedForEachEntry() {
    return table.spareSlotsAnEntry();
  }

  @Override
  public boolean isFull() {
    return !ledger.isHard() && !ledger.hasSpace(0);
  }

  @Override
  public boolean isTight() {
    return ledger.isTight(accounts[0]);
  }

  @Override
  public boolean recast(Key key, Value from, Value to) {
    int valueBytes = Slab.sizeBytes(to, standIns);
    long mostBytes =
        Math.max(from.sizeBytes(), ledger.limitBytes(accounts[0]) / LARGEST_RECAST_PARTS);
    if (valueBytes > Math.min(Slab.MAX_VALUE_BYTES, mostBytes)) {
      return false;
    }
    int sizeClass = SizeClass.of(Slab.HEADER_BYTES + key.length() + valueBytes);
    Account account;
    Outcome outcome;
    int attempts = 0;
    do {
      synchronized (this) {
        long position = find(key);
        if (position == Index.NONE) {
          return false;
        }
        account = accounts[Slot.tier(index.get(position))];
        outcome = table.recast(position, key, from, to, sizeClass, passing);
      }
    } while (outcome == Outcome.NO_SPACE
        && attempts++ < MAX_ATTEMPTS
        && evictFor(account, false) > 0);
    if (outcome == Outcome.STORED) {
      payFor(account, to, to.sizeBytes() - from.sizeBytes(), /* handedOver= */ false);
    }
    return outcome == Outcome.STORED;
  }

  @Override
  public synchronized @Nullable Key nextPlain(IntPredicate sizes) {
    return closed() ? null : hand.nextPlain(upkeep.laps(), sizes);
  }

  @Override
  public boolean holdDictionary(byte[] dictionary) {
    if (heldBytes() < (long) DICTIONARY_PARTS * Table.DICTIONARY_CHARGE_BYTES) {
      return false;
    }
    int attempts = 0;
    do {
      synchronized (this) {
        if (closed() || table.dictionary().length > 0) {
          return false;
        }
        if (table.holdDictionary(dictionary)) {
          return true;
        }
      }
    } while (attempts++ < MAX_ATTEMPTS && evictFor(accounts[0], false) > 0);
    return false;
  }

  @Override
  public synchronized byte[] dictionary() {
    return table.dictionary();
  }

  @Override
  public void write(Key key, Value value, long stamp, Tier tier) {
    write(key, value, stamp, tier, /* handedOver= */ false);
  }

  @Override
  public void takeOver(Key key, Value value, long stamp) {
    write(key, value, stamp, Tier.HOME, /* handedOver= */ true);
  }

  private void write(Key key, Value value, long stamp, Tier tier, boolean handedOver) {
    int keptBytes = key.length() + ValueTag.lengthOf(value) + value.bytes().length;
    if (standIns && keptBytes > Slab.MAX_STAND_IN_BYTES) {
      throw new IllegalArgumentException(
          "a sizes-only store keeps at most %d bytes of key and token, not %d"
              .formatted(Slab.MAX_STAND_IN_BYTES, keptBytes));
    }
    Account account = accounts[number(tier)];
    int valueBytes = Slab.sizeBytes(value, standIns);
    int wantedBytes = Slab.HEADER_BYTES + key.length() + valueBytes;
    if (valueBytes > Slab.MAX_VALUE_BYTES
        || key.length() > Key.MAX_BYTES
        || wantedBytes > (ledger.isHard() ? account.targetBytes : ledger.capacityBytes()) / 2) {
      remove(key);
      return;
    }
    int sizeClass = SizeClass.of(wantedBytes);
    int entryBytes = SizeClass.bytes(sizeClass);
    float price = ledger.price(account, entryBytes, handedOver);
    Outcome outcome;
    boolean batchEnded;
    synchronized (this) {
      if (closed()) {
        return;
      }
      table.resize();
      table.ranking.sweep();
      outcome = table.offer(key, value, stamp, number(tier), sizeClass, price);
      batchEnded = table.countWrite() % WRITES_PER_UPKEEP == 0;
    }
    long freedBytes = 0;
    for (int attempt = 0; outcome == Outcome.NO_SPACE; attempt++) {
      int bytes = attempt < MAX_ATTEMPTS ? evictFor(account, handedOver) : 0;
      freedBytes += bytes;
      synchronized (this) {
        if (closed() || bytes == 0) {
          if (!handedOver) {
            remove(key);
          }
          return;
        }
        table.resize();
        outcome = table.offer(key, value, stamp, number(tier), sizeClass, 0);
      }
    }
    if (outcome == Outcome.STORED) {
      payFor(account, value, entryBytes - freedBytes, handedOver);
    }
    if (batchEnded) {
      upkeep.advance(handedOver ? 0 : WRITES_PER_UPKEEP);
    }
  }

  /** Evicts a little more than is owed for a value that has been stored, if space is short. */
  private void payFor(Account account, Value value, long owedBytes, boolean handedOver) {
    upkeep.stored(account, value);
    for (long left = owedBytes; left >= 0 && ledger.isOverdrawn(account); ) {
      int bytes = evictFor(account, handedOver);
      if (bytes == 0) {
        break;
      }
      left -= bytes;
    }
  }

  /** Evicts for the sake of {@code writer}, and returns the bytes freed, or 0 if none may go. */
  private int evictFor(Account writer, boolean handedOver) {
    Account donor = ledger.donor(writer, handedOver);
    int bytes = donor.partition.evict(donor.tier, handedOver);
    if (bytes == 0 && !handedOver && !ledger.isHard()) {
      for (Account any : ledger.accounts()) {
        bytes = bytes > 0 ? bytes : any.partition.evict(any.tier, false);
      }
    }
    return bytes;
  }

  private synchronized int evict(Tier tier, boolean onlyUnused) {
    if (closed()) {
      return 0;
    }
    int bytes = table.evict(number(tier), onlyUnused);
    table.resize();
    return bytes;
  }

  /** Evicts until it is within a hard limit, letting other writers in after each entry. */
  void cutToLimit() {
    for (Account account : accounts) {
      boolean progress = true;
      while (progress && ledger.isHard() && account.heldBytes > account.targetBytes) {
        progress = evict(account.tier, false) > 0 || resize();
      }
    }
    boolean progress = true;
    while (progress && heldBytes() > ledger.limitBytes(accounts[0])) {
      progress = evict(Tier.COPY, false) > 0 || resize();
    }
  }

  private synchronized boolean resize() {
    return !closed() && table.resize();
  }

  /** Ages some keys and looks again at what would be evicted next, whether or not it has writes. */
  synchronized void tend() {
    if (!closed()) {
      table.resize();
      table.ranking.sweep();
      table.reviewVictims();
    }
  }

  @Override
  public synchronized void restamp(Key key, LongUnaryOperator change) {
    long position = find(key);
    if (position != Index.NONE) {
      long slot = index.get(position);
      Slab slab = slabs.of(slot);
      slab.setStamp(Slot.ordinal(slot), change.applyAsLong(slab.stamp(Slot.ordinal(slot))));
    }
  }

  @Override
  public synchronized void restampAll(Restamper restamper) {
    if (!closed()) {
      slabs.restampAll(restamper);
    }
  }

  @Override
  public synchronized boolean restampNext(int entries, Restamper restamper) {
    boolean ended = closed() || slabs.restampNext(entries, restamper);
    passing = ended ? Restamper.UNCHANGED : restamper;
    return ended;
  }

  @Override
  public synchronized void remove(Key key) {
    long position = find(key);
    if (position != Index.NONE) {
      table.remove(position);
      table.resize();
    }
  }

  @Override
  public synchronized List<Key> keysWithHash(long hash) {
    return closed() || index.buckets() == 0 ? List.of() : index.keysWithHash(hash);
  }

  private long find(Key key) {
    return closed() || index.buckets() == 0 ? Index.NONE : index.find(key);
  }

  @Override
  public synchronized void close() {
    if (!closed()) {
      discard();
    }
  }

  /** Gives the space back, even if its entries were being kept. */
  synchronized void discard() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      head.discardNotes();
      table.clear();
      head.release();
      ledger.close(this);
    }
  }

  @Override
  public synchronized void clear() {
    if (!closed()) {
      table.clear();
    }
  }

  private boolean closed() {
    return state == State.KEPT || state == State.CLOSED;
  }

  State state() {
    return state;
  }

  @Override
  public synchronized void keep() {
    if (!head.outlivesProcess()) {
      close();
    } else if (!closed()) {
      saveDemand();
      head.freezeNotes();
      state = State.KEPT;
      index.hide();
    }
  }

  @Override
  public synchronized void saveDemand() {
    if (!closed() && head.outlivesProcess()) {
      head.get(Note.Topic.DEMAND).replace(table.ranking.save());
    }
  }

  @Override
  public Note note(Note.Topic topic) {
    return head.get(topic);
  }

  /** See {@link Table#recover}. */
  synchronized boolean inherit(Claims claims, int mostUnsound) {
    state = State.INHERITED;
    return table.recover(claims, mostUnsound);
  }

  /** Keeps it from the next process, unless this one opens it. It hears of no drop meanwhile. */
  synchronized void unlistIfUnopened() {
    if (state == State.INHERITED) {
      head.setListed(false);
    }
  }

  /** Opens an inherited partition. */
  synchronized void adopt() {
    state = State.OPEN;
    head.setListed(true);
  }

  /**
   * Returns, for each {@linkplain History#kind kind} of key, the cost of the misses it would have.
   */
  synchronized float[] costsByKind(int tier) {
    return table.ranking.ratesTimes(tier, accounts[tier].missCost);
  }

  Account[] accounts() {
    return accounts;
  }

  int buckets() {
    return index.buckets();
  }

  long heldBytes() {
    return accounts[0].heldBytes + accounts[1].heldBytes;
  }

  long targetBytes() {
    return accounts[0].targetBytes + accounts[1].targetBytes;
  }

  /** The caller must hold the ledger's lock. */
  Usage usage() {
    return new Usage(
        targetBytes(),
        heldBytes(),
        accounts[1].heldBytes,
        slabs.liveBytes(),
        slabs.entries(),
        table.evictions());
  }
}
