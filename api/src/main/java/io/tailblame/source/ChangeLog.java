package io.tailblame.source;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.fleet.FleetPresence;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.internal.memory.RecentValues;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded log of a backend's latest changes, which serves as its feed. Any thread may call it.
 *
 * <p>A log is either the {@linkplain #origin origin}, which the backend appends to before it
 * acknowledges each write, or a {@linkplain #mirror mirror} of a history kept elsewhere, which
 * vouches only for as much as it has been told to {@linkplain #confirm confirm}.
 *
 * <p>An origin sees only the writes of its own process. So once that process joins a fleet, the log
 * vouches for nothing, unless it is {@linkplain #asSoleWriter the sole writer's}.
 *
 * <p>An answer leaves out most repeats of a key. Writes are skewed, so in a storm that spares every
 * reader most of its work.
 *
 * <p>A process may mirror any number of backends, so its mirrors also have a bound in common: they
 * keep only the latest changes that fit, with its relayed ones, in a quarter of the heap.
 */
public final class ChangeLog implements ChangeFeed, NonBlocking {
  private static final long NEVER = Long.MIN_VALUE;
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int SET_OVERHEAD_BYTES = 160;
  private static final int RECENT_SLOTS = 1 << 14;
  private static final String TOO_MANY_TO_REPEAT =
      "more keys were announced in the last ten minutes than its log can repeat. Say so of those that have"
          + " committed, with appendCommitted or committed, or give the log more room";
  private static final String OTHERS_MAY_WRITE =
      "a ChangeLog sees only its own process's writes, and this process is in a fleet, where other"
          + " servers may write too. Use a feed that sees every write, such as the database's. If no"
          + " other process ever writes this backend, call asSoleWriter() on the log";

  private static final String UNDONE =
      "this server's position is not in the backend's history, which may have gone back to a"
          + " machine's snapshot";

  private sealed interface Entry {
    long offset();

    /** Returns its place in the {@link LogWindow}. */
    long stamp();
  }

  /**
   * A change.
   *
   * @param earlierOffset that of an earlier one to its key, or {@link #NEVER} if none is known
   */
  private record One(long offset, Key key, long earlierOffset, long stamp) implements Entry {}

  /** All the changes at one offset, which came packed. An answer ends with them. */
  private record Bulk(long offset, PackedKeys keys, long bytes, long stamp) implements Entry {}

  /** A request from beyond a mirror's head, which waits to learn whether that position exists. */
  private record EarlyPoll(Position since, long askedNanos, CompletableFuture<Changes> answer) {}

  private final @Nullable Clock mirrorClock;
  private final long capacityBytes;
  private final LogWindow window;

  /**
   * Guards all that follows. The engine's timer takes it, so it is not one that an app can hold.
   */
  private final Object lock = new Object();

  private final List<Entry> entries = new ArrayList<>();
  private final List<EarlyPoll> earlyPolls = new ArrayList<>();

  /**
   * The latest entry for each hash. A collision only lets a repeat through. It is made at the first
   * use, since a feed may have a thousand logs that take only sets.
   */
  private @Nullable One[] recent = {};

  /** By the offset of the change that carried each. */
  private final RecentValues<CarriedValue> values = new RecentValues<>(CarriedValue::weight);

  private final Repeats repeats;

  private long heldBytes;
  private @Nullable Position head;
  private long oldestOffset;

  /** Why a reader from before the oldest offset cannot go on, or empty if that is not known. */
  private String lossReason = "";

  private long confirmedNanos = NEVER;

  /** Whether any change may have been added before its commit. */
  private boolean provisional;

  private long resetsWaitUntilNanos = NEVER;
  private boolean soleWriter;
  private LongPredicate inHistory = offset -> true;

  /** Stays set, since the other servers go on writing after this one has left. */
  private boolean seenInFleet;

  ChangeLog(@Nullable Clock mirrorClock, long capacityBytes, LogWindow window) {
    this.window = window;
    this.mirrorClock = mirrorClock;
    this.capacityBytes = capacityBytes;
    this.repeats = new Repeats(capacityBytes);
  }

  /** Returns a log for an app that makes every write itself, in one process. It keeps 8 MB. */
  public static ChangeLog origin() {
    return origin(new SecureRandom().nextLong(), 8 << 20);
  }

  /** Returns a log that sees every write. The epoch must differ each time the backend starts. */
  public static ChangeLog origin(long epoch, long capacityBytes) {
    ChangeLog log = new ChangeLog(null, capacityBytes, new LogWindow(Long.MAX_VALUE));
    log.restartAt(new Position(epoch, 0));
    return log;
  }

  /** Returns a log that follows another history. It fails its readers until {@link #restartAt}. */
  public static ChangeLog mirror(Clock clock, long capacityBytes) {
    return new ChangeLog(clock, capacityBytes, MemoryBudget.PROCESS.logs());
  }

  /**
   * Says that no other process ever writes this backend, as when its data lives in this one, and
   * returns this log. An origin then vouches for entries even though its process is in a fleet.
   */
  public ChangeLog asSoleWriter() {
    synchronized (lock) {
      soleWriter = true;
    }
    return this;
  }

  /**
   * Sets a test of a reader's offset, for a history that can go back and use its offsets again. A
   * reader that fails it is reset, unless the log starts or has a change at just that offset. The
   * test runs under this log's lock.
   */
  public void screenReaders(LongPredicate isInHistory) {
    synchronized (lock) {
      inHistory = isInHistory;
    }
  }

  /**
   * Has a mirror fail, for a time, every request that would start its reader afresh. Readers that
   * are in its history already are served meanwhile.
   */
  public void holdBackResets(Duration time) {
    synchronized (lock) {
      resetsWaitUntilNanos = Objects.requireNonNull(mirrorClock).nanos() + time.toNanos();
    }
  }

  /** Forgets everything and goes on from {@code position}. Readers before it start afresh. */
  public void restartAt(Position position) {
    restartAt(position, "");
  }

  /** Restarts, and gives readers from before it this {@linkplain Changes#reason reason}. */
  public void restartAt(Position position, String reason) {
    synchronized (lock) {
      lossReason = reason;
      entries.clear();
      values.clear();
      Arrays.fill(recent, null);
      heldBytes = 0;
      head = position;
      oldestOffset = position.offset();
      confirmedNanos = NEVER;
    }
  }

  /** Has every change so far name only its key, for readers that have yet to get it. */
  public void forgetValues() {
    synchronized (lock) {
      values.clear();
    }
  }

  /** Returns the latest position, or null for a mirror that has not started. */
  public @Nullable Position head() {
    synchronized (lock) {
      return head;
    }
  }

  /**
   * A write to a backend.
   *
   * @param <E> what it may throw
   */
  @FunctionalInterface
  public interface Write<E extends Exception> {
    void run() throws E;
  }

  /**
   * Makes a write, and then adds its change as {@link #append(Key)} does. It does so even if the
   * write throws, since that may have taken effect.
   */
  public <E extends Exception> void write(String key, Write<E> write) throws E {
    try {
      write.run();
    } finally {
      append(Key.of(key));
    }
  }

  /**
   * Adds one change at the next offset, and returns its position.
   *
   * <p>If the write has yet to commit, caches fetch the old value again. So the change is added
   * again when one of the {@link Transactions} that the cache knows of ends, such as Spring's. For
   * the sake of any other, it is also added again every second for 10 s. A value for a key that was
   * named in the last 2 s is not renewed, so until then no old value stays. It is added once more
   * after a minute and after ten. If the log has no room for a repeat, it is reset when that repeat
   * falls due.
   */
  public Position append(Key key) {
    return announce(0, List.of(key));
  }

  /**
   * Adds the keys that changed after the head, up to {@code offset}, and returns the new head.
   *
   * <p>An origin repeats them as {@link #append(Key)} does. Repeats take offsets too, so it uses
   * the next one if {@code offset} has been taken.
   */
  public Position append(long offset, Collection<Key> keys) {
    if (mirrorClock == null) {
      return announce(offset, List.copyOf(keys));
    }
    synchronized (lock) {
      return addInOrder(offset, keys, 0);
    }
  }

  /**
   * Adds the changes after the head, up to {@code offset}, with their values. Reads must already
   * see them. They are kept packed, and each set takes an answer of its own, so gather many into
   * one.
   */
  public Position append(long offset, ChangeSet changes) {
    PackedKeys keys = PackedKeys.of(changes.keys());
    List<CarriedValue> carried = changes.values();
    synchronized (lock) {
      Position end = addInOrder(offset, keys, keys.isEmpty() ? 0 : SET_OVERHEAD_BYTES);
      values.put(offset, carried);
      return end;
    }
  }

  private Position addInOrder(long offset, Collection<Key> keys, int overheadBytes) {
    long last = started().offset();
    if (offset < last || (offset == last && !keys.isEmpty())) {
      throw new IllegalArgumentException("offset " + offset + " is not after " + last);
    }
    return add(offset, keys, overheadBytes);
  }

  /** Adds a change that reads already see, once. That saves fetches of its key. */
  public Position appendCommitted(Key key) {
    return addAtLeastAt(0, List.of(key));
  }

  /**
   * Adds a change that reads already see, with the key's new value and its {@linkplain
   * Value#withVersion version}. A server that holds the key then needs no fetch. If {@linkplain
   * CarriedValue#canCarry no change can carry} that value, the key is named alone.
   */
  public Position appendCommitted(Key key, Value value) {
    synchronized (lock) {
      Position position = appendCommitted(key);
      if (CarriedValue.canCarry(key, value)) {
        values.put(position.offset(), List.of(new CarriedValue(key, value)));
      }
      return position;
    }
  }

  /** Adds changes that may have yet to commit. */
  private Position announce(long leastOffset, List<Key> keys) {
    Transactions.afterAny(() -> addAtLeastAt(0, keys));
    synchronized (lock) {
      provisional = true;
      long nowNanos = Clock.SYSTEM.nanos();
      keys.forEach(key -> repeats.add(key, nowNanos));
      addDueRepeats();
      return addAtLeastAt(leastOffset, keys);
    }
  }

  private void addDueRepeats() {
    repeats.release(Clock.SYSTEM.nanos(), this::appendCommitted);
  }

  private Position addAtLeastAt(long leastOffset, List<Key> keys) {
    synchronized (lock) {
      return add(Math.max(leastOffset, started().offset() + 1), keys, 0);
    }
  }

  private Position add(long offset, Collection<Key> keys, int overheadBytes) {
    Position end = new Position(started().epoch(), offset);
    long addedBytes =
        keys instanceof PackedKeys packed
            ? packed.bytes() + overheadBytes
            : keys.stream().mapToLong(ChangeLog::weight).sum();
    if (addedBytes > Math.min(capacityBytes, window.bytes())) {
      // What this log cannot keep must not take memory, nor push out the others' changes.
      restartAt(end);
      return end;
    }
    long stamp = window.add(addedBytes);
    heldBytes += addedBytes;
    trim();
    if (keys instanceof PackedKeys packed && !packed.isEmpty()) {
      entries.add(new Bulk(offset, packed, addedBytes, stamp));
    } else {
      keys.forEach(key -> addOne(offset, key, stamp));
    }
    head = end;
    return end;
  }

  private void addOne(long offset, Key key, long stamp) {
    if (recent.length == 0) {
      recent = new One[RECENT_SLOTS];
    }
    One earlier = recent[slot(key)];
    One entry =
        earlier != null && earlier.key().equals(key)
            ? new One(offset, earlier.key(), earlier.offset(), stamp)
            : new One(offset, key, NEVER, stamp);
    recent[slot(key)] = entry;
    entries.add(entry);
  }

  /** Says that a mirror holds every write acknowledged before this reading of its clock. */
  public void confirm(long asOfNanos) {
    List<Runnable> answers = new ArrayList<>();
    synchronized (lock) {
      confirmedNanos = Math.max(confirmedNanos, asOfNanos);
      trim();
      for (Iterator<EarlyPoll> polls = earlyPolls.iterator(); polls.hasNext(); ) {
        EarlyPoll poll = polls.next();
        boolean ahead = isAhead(poll.since());
        if (!ahead || asOfNanos > poll.askedNanos()) {
          Changes changes = ahead ? Changes.startAt(started()) : read(poll.since());
          answers.add(() -> poll.answer().complete(changes));
          polls.remove();
        }
      }
    }
    answers.forEach(Runnable::run);
  }

  /**
   * {@inheritDoc}
   *
   * <p>A reader that is ahead of a mirror has either come from another mirror, or read a history
   * that has since been lost. It is answered once the mirror has reached it, or is reset once the
   * mirror has caught up with a later instant and still has not.
   */
  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    synchronized (lock) {
      return holdsBackResets()
          ? ChangeFeed.askThen(this::answer, since, ChangeLog::unlessReset)
          : answer(since);
    }
  }

  private boolean holdsBackResets() {
    return mirrorClock != null && mirrorClock.nanos() < resetsWaitUntilNanos;
  }

  private static Changes unlessReset(Changes changes) {
    if (changes.from() == null) {
      throw new IllegalStateException("the feed is starting");
    }
    return changes;
  }

  private CompletableFuture<Changes> answer(@Nullable Position since) {
    synchronized (lock) {
      if (head == null) {
        return CompletableFuture.failedFuture(
            new IllegalStateException("the feed has not started"));
      }
      if (othersMayWrite()) {
        return CompletableFuture.failedFuture(new IllegalStateException(OTHERS_MAY_WRITE));
      }
      if (mirrorClock == null || since == null || !isAhead(since)) {
        return CompletableFuture.completedFuture(read(since));
      }
      EarlyPoll poll = new EarlyPoll(since, mirrorClock.nanos(), new CompletableFuture<>());
      earlyPolls.removeIf(each -> each.answer().isDone());
      earlyPolls.add(poll);
      return poll.answer();
    }
  }

  /**
   * Answers as {@link #changesSince} does, for a log that has started. It cannot wait, so a reader
   * that is ahead of a mirror gets no evidence.
   */
  public Changes read(@Nullable Position since) {
    synchronized (lock) {
      addDueRepeats();
      if (repeats.takeForgotten(Clock.SYSTEM.nanos())) {
        restartAt(new Position(started().epoch(), started().offset() + 1), TOO_MANY_TO_REPEAT);
      }
      Position latest = started();
      if (since == null || since.epoch() != latest.epoch() || since.offset() < oldestOffset) {
        return Changes.startAt(latest, lossReason);
      }
      if (isAhead(since)) {
        return mirrorClock == null
            ? Changes.startAt(latest)
            : new Changes(since, since, List.of(), Changes.NO_EVIDENCE, false);
      }
      return recognizes(since.offset())
          ? between(since, latest).withProvisional(provisional)
          : Changes.startAt(latest, UNDONE);
    }
  }

  @Override
  public boolean disowns(Position position) {
    synchronized (lock) {
      boolean inReach = head != null && head.covers(position) && position.offset() >= oldestOffset;
      return inReach && !recognizes(position.offset());
    }
  }

  private boolean recognizes(long offset) {
    return inHistory.test(offset)
        || offset == oldestOffset
        || firstAfter(offset) > firstAfter(offset - 1);
  }

  private boolean isAhead(Position since) {
    return since.isAfter(started());
  }

  private Changes between(Position since, Position latest) {
    List<Key> keys = new ArrayList<>();
    values.trim();
    ChangeSet singles = new ChangeSet();
    List<CarriedValue> ofBulk = List.of();
    for (int i = firstAfter(since.offset()); i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry instanceof One one && !values.isEmpty()) {
        singles.add(one.key(), values.get(one.offset()).stream().findFirst());
      }
      if (entry instanceof Bulk bulk) {
        keys = PackedKeys.join(List.of(PackedKeys.of(keys), bulk.keys()));
        ofBulk = values.get(bulk.offset());
      } else if (entry instanceof One one && one.earlierOffset() <= since.offset()) {
        keys.add(one.key());
      }
      boolean canStop = i + 1 < entries.size() && entries.get(i + 1).offset() > entry.offset();
      if ((keys.size() >= Changes.MAX_KEYS || entry instanceof Bulk) && canStop) {
        Position to = new Position(latest.epoch(), entry.offset());
        return new Changes(since, to, keys, Changes.NO_EVIDENCE, true)
            .withValues(join(singles.values(), ofBulk));
      }
    }
    return new Changes(since, latest, keys, ageNanos(), false)
        .withValues(join(singles.values(), ofBulk));
  }

  private static List<CarriedValue> join(List<CarriedValue> first, List<CarriedValue> second) {
    return first.isEmpty() ? second : Stream.concat(first.stream(), second.stream()).toList();
  }

  private boolean othersMayWrite() {
    seenInFleet |= FleetPresence.isInFleet();
    return mirrorClock == null && seenInFleet && !soleWriter;
  }

  private long ageNanos() {
    if (mirrorClock == null) {
      return othersMayWrite() ? Changes.NO_EVIDENCE : 0;
    }
    // The age of a confirmation from very long ago would overflow, and read as none.
    return confirmedNanos < Math.max(NEVER / 2, mirrorClock.wokeNanos())
        ? Changes.NO_EVIDENCE
        : Math.max(0, mirrorClock.nanos() - confirmedNanos);
  }

  private int firstAfter(long offset) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).offset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Lets go of the changes that other logs have pushed out. A mirror does so whenever it is added
   * to or confirmed, so call this only while its backend is down.
   */
  public void trim() {
    synchronized (lock) {
      if (exceeds(0, capacityBytes, window.bytes())) {
        freeAQuarter();
      }
    }
  }

  /** Frees much at once, so that the cost of shifting the rest is spread thin. */
  private void freeAQuarter() {
    int count = 0;
    while (exceeds(count, threeQuarters(capacityBytes), threeQuarters(window.bytes()))) {
      Entry entry = entries.get(count++);
      oldestOffset = entry.offset();
      if (entry instanceof Bulk bulk) {
        heldBytes -= bulk.bytes();
      } else if (entry instanceof One one) {
        heldBytes -= weight(one.key());
        if (one.equals(recent[slot(one.key())])) {
          recent[slot(one.key())] = null;
        }
      }
    }
    entries.subList(0, count).clear();
    lossReason = "";
  }

  private boolean exceeds(int oldest, long ownBytes, long sharedBytes) {
    return oldest < entries.size()
        && (heldBytes > ownBytes || window.bytesSince(entries.get(oldest).stamp()) > sharedBytes);
  }

  private static long threeQuarters(long bytes) {
    return bytes - bytes / 4;
  }

  static int weight(Key key) {
    return key.length() + ENTRY_OVERHEAD_BYTES;
  }

  private static int slot(Key key) {
    return (int) key.hash() & (RECENT_SLOTS - 1);
  }

  private Position started() {
    if (head == null) {
      throw new IllegalStateException("the feed has not started");
    }
    return head;
  }
}
