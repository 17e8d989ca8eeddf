package io.tailblame.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A bounded log of a backend's latest changes, which serves as its feed. Any thread may call it.
 *
 * <p>A log is either the {@linkplain #origin origin}, which the backend appends to before it
 * acknowledges each write, or a {@linkplain #mirror mirror} of a history kept elsewhere, which
 * vouches only for as much as it has been told to {@linkplain #confirm confirm}.
 *
 * <p>An answer leaves out most repeats of a key. Writes are skewed, so in a storm that spares every
 * reader most of its work.
 *
 * <p>A process may mirror any number of backends, so its mirrors also have a bound in common: they
 * keep only the latest changes that together fit a quarter of the heap.
 */
public final class ChangeLog implements ChangeFeed, NonBlocking {
  private static final long NEVER = Long.MIN_VALUE;
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int RECENT_SLOTS = 1 << 14;

  private static final Window MIRRORS = new Window(Runtime.getRuntime().maxMemory() / 4);

  /**
   * A change.
   *
   * @param earlierOffset that of an earlier one to its key, or {@link #NEVER} if none is known
   * @param stamp how far its {@link Window} had moved when it was added
   */
  private record Entry(long offset, Key key, long earlierOffset, long stamp) {}

  /** The latest bytes that some logs have taken between them, which are all that they may keep. */
  record Window(long bytes, AtomicLong moved) {
    Window(long bytes) {
      this(bytes, new AtomicLong());
    }
  }

  private final @Nullable Clock mirrorClock;
  private final long capacityBytes;
  private final Window window;
  private final List<Entry> entries = new ArrayList<>();

  /** The latest entry for each hash. A collision only lets a repeat through. */
  private final @Nullable Entry[] recent = new Entry[RECENT_SLOTS];

  private final List<Repeats> repeats;

  private long heldBytes;
  private @Nullable Position head;
  private long oldestOffset;

  /** Why a reader from before the oldest offset cannot go on, or empty if that is not known. */
  private String lossReason = "";

  private long confirmedNanos = NEVER;

  ChangeLog(@Nullable Clock mirrorClock, long capacityBytes, Window window) {
    this.window = window;
    this.mirrorClock = mirrorClock;
    this.capacityBytes = capacityBytes;
    this.repeats =
        List.of(
            new Repeats(SECONDS.toNanos(1), capacityBytes),
            new Repeats(SECONDS.toNanos(10), capacityBytes));
  }

  /** Returns a log for an app that makes every write itself, in one process. It keeps 8 MB. */
  public static ChangeLog origin() {
    return origin(new SecureRandom().nextLong(), 8 << 20);
  }

  /** Returns a log that sees every write. The epoch must differ each time the backend starts. */
  public static ChangeLog origin(long epoch, long capacityBytes) {
    ChangeLog log = new ChangeLog(null, capacityBytes, new Window(Long.MAX_VALUE));
    log.restartAt(new Position(epoch, 0));
    return log;
  }

  /** Returns a log that follows another history. It fails its readers until {@link #restartAt}. */
  public static ChangeLog mirror(Clock clock, long capacityBytes) {
    return new ChangeLog(clock, capacityBytes, MIRRORS);
  }

  /** Forgets everything and goes on from {@code position}. Readers before it start afresh. */
  public void restartAt(Position position) {
    restartAt(position, "");
  }

  /** Restarts, and gives readers from before it this {@linkplain Changes#reason reason}. */
  public synchronized void restartAt(Position position, String reason) {
    lossReason = reason;
    entries.clear();
    Arrays.fill(recent, null);
    heldBytes = 0;
    head = position;
    oldestOffset = position.offset();
    confirmedNanos = NEVER;
  }

  /** Returns the latest position, or null for a mirror that has not started. */
  public synchronized @Nullable Position head() {
    return head;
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
   * the sake of any other, it is also added again after 1 s and after 10 s.
   */
  public Position append(Key key) {
    Transactions.afterAny(() -> appendCommitted(key));
    synchronized (this) {
      long nowNanos = Clock.SYSTEM.nanos();
      repeats.forEach(each -> each.add(key, nowNanos));
      addDueRepeats();
      return appendCommitted(key);
    }
  }

  /** Adds a change that reads already see, once. That saves up to two fetches of its key. */
  public synchronized Position appendCommitted(Key key) {
    return append(started().offset() + 1, List.of(key));
  }

  private void addDueRepeats() {
    long nowNanos = Clock.SYSTEM.nanos();
    repeats.forEach(each -> each.release(nowNanos, this::appendCommitted));
  }

  /** Adds the keys that changed after the head, up to {@code offset}, and returns the new head. */
  public synchronized Position append(long offset, Collection<Key> keys) {
    Position before = started();
    if (offset < before.offset() || (offset == before.offset() && !keys.isEmpty())) {
      throw new IllegalArgumentException("offset " + offset + " is not after " + before.offset());
    }
    long addedBytes = 0;
    for (Key key : keys) {
      addedBytes += weight(key);
    }
    // What this log cannot keep must not push out the others' changes.
    long stamp = window.moved().addAndGet(Math.min(addedBytes, capacityBytes));
    for (Key key : keys) {
      Entry earlier = recent[slot(key)];
      Entry entry =
          earlier != null && earlier.key().equals(key)
              ? new Entry(offset, earlier.key(), earlier.offset(), stamp)
              : new Entry(offset, key, NEVER, stamp);
      recent[slot(key)] = entry;
      entries.add(entry);
    }
    heldBytes += addedBytes;
    trim();
    head = new Position(before.epoch(), offset);
    return head;
  }

  /** Says that a mirror holds every write acknowledged before this reading of its clock. */
  public synchronized void confirm(long asOfNanos) {
    confirmedNanos = Math.max(confirmedNanos, asOfNanos);
    trim();
  }

  @Override
  public synchronized CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return head == null
        ? CompletableFuture.failedFuture(new IllegalStateException("the feed has not started"))
        : CompletableFuture.completedFuture(read(since));
  }

  /** Answers as {@link #changesSince} does, for a log that has started. */
  public synchronized Changes read(@Nullable Position since) {
    addDueRepeats();
    Position latest = started();
    if (since == null || since.epoch() != latest.epoch() || since.offset() < oldestOffset) {
      return Changes.startAt(latest, lossReason);
    }
    if (since.offset() > latest.offset()) {
      // A reader that came from another mirror may be ahead of this one, but not of an origin.
      return mirrorClock == null
          ? Changes.startAt(latest)
          : new Changes(since, since, List.of(), ageNanos(), false);
    }
    List<Key> keys = new ArrayList<>();
    for (int i = firstAfter(since.offset()); i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.earlierOffset() <= since.offset()) {
        keys.add(entry.key());
      }
      boolean canStop = i + 1 < entries.size() && entries.get(i + 1).offset() > entry.offset();
      if (keys.size() >= Changes.MAX_KEYS && canStop) {
        Position to = new Position(latest.epoch(), entry.offset());
        return new Changes(since, to, keys, Changes.NO_EVIDENCE, true);
      }
    }
    return new Changes(since, latest, keys, ageNanos(), false);
  }

  private long ageNanos() {
    if (mirrorClock == null) {
      return 0;
    }
    return confirmedNanos == NEVER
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

  /** Frees a quarter of the log at once, so that the cost of shifting the rest is spread thin. */
  private void trim() {
    if (!exceeds(0, capacityBytes, window.bytes())) {
      return;
    }
    int count = 0;
    while (exceeds(count, threeQuarters(capacityBytes), threeQuarters(window.bytes()))) {
      Entry entry = entries.get(count++);
      heldBytes -= weight(entry.key());
      oldestOffset = entry.offset();
      if (entry.equals(recent[slot(entry.key())])) {
        recent[slot(entry.key())] = null;
      }
    }
    entries.subList(0, count).clear();
    lossReason = "";
  }

  private boolean exceeds(int oldest, long ownBytes, long sharedBytes) {
    return oldest < entries.size()
        && (heldBytes > ownBytes
            || window.moved().get() - entries.get(oldest).stamp() > sharedBytes);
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
