package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Fetcher;
import io.tailblame.internal.fetch.KeyHomes;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.KeptEntries;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.Reach;
import io.tailblame.time.Clock;
import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One backend as the pool sees it. Any thread may call it. */
public final class PooledBackend implements KeyHomes {

  /** More saves fetches, and less saves bytes between zones. See journal/fleet-homes.md. */
  private static final int CELL_COPY_DISCOUNT = 16;

  /** Only a controller can tell that a backend needs its peers again. It says so each second. */
  private static final long REACH_LASTS_NANOS = SECONDS.toNanos(3);

  /** A copy up to this size costs far less time to store than the hop that it may save. */
  private static final int SMALL_COPY_BYTES = 512;

  /** What an answer takes, besides its value. */
  private static final int ANSWER_BYTES = 48;

  private static final int ANSWERS_SMOOTHED = 32;

  /** Is kept in place of a log, if keys were dropped while the server was in no cell. */
  private static final ByteBuffer UNTOLD_DROPS = ByteBuffer.wrap(new byte[] {1});

  public final Freshness freshness;
  public final BackendRecorder recorder;
  public final Refreshes refreshes;

  final String name;

  /**
   * Is the same on two servers only if they mean the same by this backend, and both or neither rely
   * on a feed.
   */
  final long id;

  /** Is the same wherever a backend has this name. Drops go by it, since a needless one is safe. */
  final long nameId;

  final boolean hasFeed;
  final KeptEntries kept;
  final Clock clock;
  final RetryBudget retries = new RetryBudget();
  final Redundancy redundancy;
  final StandInBudget standIns;
  final CellHop cellHop = new CellHop();
  final Donors donors = new Donors();

  /** The pool that last named it to peers, even if its misses do not go through that. */
  volatile @Nullable Pooling cell;

  /** See {@link Homes#of}. Threads that race to set it find the same. */
  volatile Homes.@Nullable Having homes;

  /** Whether its keys and values may go to peers. Guarded by the pool's lock. */
  boolean shared;

  /** When the drops in the pool's log were made. Guarded likewise. */
  DropDates dropDates = new DropDates(0, new DropIndex());

  /** Races on it are harmless. */
  private int cellCopyUses;

  /** The mean size of the values that peers have lately given. Guarded likewise. */
  private int meanValueBytes;

  private final Fetcher fetcher;
  private volatile @Nullable Pooling pool;
  private volatile Reach reach = Reach.FLEET;

  private volatile long reachSetNanos;

  private volatile boolean hasUntoldDrops;

  /** Whether this server asks its peers so often that hops take much of its processor time. */
  volatile boolean savingHops;

  /** Takes what makes the backend's fetcher, which needs to know of this object in turn. */
  public PooledBackend(
      String name,
      String dataset,
      boolean hasFeed,
      Freshness freshness,
      KeptEntries kept,
      BackendRecorder recorder,
      Scheduler scheduler,
      Function<KeyHomes, Fetcher> fetcher) {
    this.name = name;
    this.id = Key.of(name + '\n' + dataset + (hasFeed ? "" : "\nno feed")).hash();
    this.nameId = nameIdOf(name);
    this.hasFeed = hasFeed;
    this.freshness = freshness;
    this.kept = kept;
    this.clock = scheduler;
    this.recorder = recorder;
    this.redundancy = new Redundancy(recorder);
    this.standIns = new StandInBudget(recorder);
    this.refreshes = new Refreshes(this, scheduler);
    this.fetcher = fetcher.apply(this);
  }

  static long nameIdOf(String name) {
    return Key.of(name).hash();
  }

  public Fetcher fetcher() {
    return fetcher;
  }

  /** Returns the pool through which its misses go, if any. */
  public @Nullable Pooling pool() {
    return pool;
  }

  public void poolThrough(@Nullable Pooling next) {
    pool = next;
  }

  /** Returns the pool through which a key's misses go, if any. */
  public @Nullable Pooling poolFor(Key key) {
    return reach.leavesServer(key) ? pool : null;
  }

  boolean leavesCell(Key key) {
    return reach.leavesCell(key);
  }

  /** Returns whether a full store should be offered every copy of this size, and not a sample. */
  public boolean wantsEveryCopy(int sizeBytes) {
    return savingHops && sizeBytes <= SMALL_COPY_BYTES;
  }

  /** Sets how far its misses travel, for the next few seconds. */
  public void limitReach(Reach next, long nowNanos) {
    reachSetNanos = nowNanos;
    reach = next;
  }

  /** Lets misses travel all the way again, if no controller has renewed the limit. */
  public void lapseReach(long nowNanos) {
    if (nowNanos - reachSetNanos > REACH_LASTS_NANOS) {
      reach = Reach.FLEET;
    }
  }

  @Override
  public Tier tierOf(Key key) {
    Pooling current = poolFor(key);
    return current == null || current.isHome(key) ? Tier.HOME : Tier.COPY;
  }

  @Override
  public boolean isFleetHome(Key key) {
    Pooling current = poolFor(key);
    return current == null || (current.isHome(key) && !current.isOwnedElsewhere(this, key));
  }

  @Override
  public void fetched(Key key, int sizeBytes, boolean isUse) {
    Pooling current = poolFor(key);
    if (current != null && hasFeed) {
      current.fetched(this, key, sizeBytes, isUse);
    }
  }

  /**
   * Returns whether to hide this use of an entry that another cell owns from the store. Such an
   * entry saves only a hop, so it must be used more often than the fleet's last copy to keep its
   * space.
   */
  boolean overlooksUse() {
    return ++cellCopyUses % CELL_COPY_DISCOUNT != 0;
  }

  /**
   * Does the same for a use by this server's own page, of a key whose home in the cell it is. In a
   * small cell such uses are so many that copies and spares would push out the fleet's last copies.
   */
  public boolean overlooksOwnUse(Key key, int standing) {
    Pooling current = poolFor(key);
    return current != null
        && !Standing.isOneIn(CELL_COPY_DISCOUNT, standing)
        && current.isOwnedElsewhere(this, key);
  }

  /**
   * Returns whether a value from another cell should be passed on and forgotten, for that reason.
   */
  boolean passesOverCellCopy(Key key) {
    return freshness.wouldDisplaceFor(key) && overlooksUse();
  }

  /** Returns how many bytes a peer's answer for one key will probably take. */
  int meanAnswerBytes() {
    return ANSWER_BYTES + meanValueBytes;
  }

  void answered(int valueBytes) {
    meanValueBytes += (valueBytes - meanValueBytes) / (meanValueBytes == 0 ? 1 : ANSWERS_SMOOTHED);
  }

  /** See {@link UnreadDrops}. */
  public boolean mayHaveUnreadDrops(long nowNanos) {
    Pooling current = cell;
    return current != null && current.mayHaveUnreadDrops(nowNanos);
  }

  /** Returns how old the evidence may be for a lookup that begins now. */
  public long leaseNanos(long nowNanos) {
    long longestNanos = freshness.leaseNanos();
    return longestNanos > Lease.NANOS && mayHaveUnreadNews(nowNanos) ? Lease.NANOS : longestNanos;
  }

  private boolean mayHaveUnreadNews(long nowNanos) {
    Pooling current = cell;
    return current != null
        && (current.mayHaveUnreadDrops(nowNanos) || (hasFeed && current.wokeLately(nowNanos)));
  }

  /** Forgets a key here, and soon on every server of the fleet. */
  public void drop(Key key) {
    freshness.drop(key);
    Pooling current = cell;
    if (current == null) {
      hasUntoldDrops = true;
      kept.droppedUnlogged();
      if (kept.areKept() && !keptUntoldDrops()) {
        kept.drops().replace(UNTOLD_DROPS.duplicate());
      }
    } else if (key.length() <= Key.MAX_BYTES) {
      current.dropped(this, key);
    }
  }

  /**
   * Returns the instant up to which another server's word for a key counts, under the pool's lock.
   * That is {@link DropDates#NONE} if the server has heard all the key's drops that this one has,
   * and {@link Lease#NO_EVIDENCE} if its word is good for nothing.
   *
   * @param heard the position in the log up to which that server had heard when it was asked
   */
  long trustedUntilNanos(Key key, long heard, long askedNanos) {
    long unheardNanos = dropDates.earliestAfter(heard, key);
    return unheardNanos <= askedNanos - Lease.NANOS ? Lease.NO_EVIDENCE : unheardNanos;
  }

  /** Returns the drops of the pool that it has left, or else those that an earlier process kept. */
  List<ByteBuffer> keptDrops() {
    Pooling left = cell;
    if (left != null) {
      return List.of(ByteBuffer.wrap(left.saveDrops(this)));
    }
    return kept.dropsOfEachTier().stream()
        .map(note -> isUntoldDrops(note.remaining()) ? ByteBuffer.allocate(0) : note)
        .toList();
  }

  /** Returns whether it has had drops that no log holds. */
  boolean hasUntoldDrops() {
    return cell == null
        && (hasUntoldDrops
            || kept.dropsOfEachTier().stream().anyMatch(note -> isUntoldDrops(note.remaining())));
  }

  private boolean keptUntoldDrops() {
    return isUntoldDrops(kept.drops().length());
  }

  static boolean isUntoldDrops(int noteBytes) {
    return noteBytes == UNTOLD_DROPS.remaining();
  }

  /** Tells the cell at once of a check that has just begun, before any peer makes its own. */
  public void shareSpotChecks() {
    Pooling current = cell;
    if (current != null && hasFeed) {
      current.shareSpotChecks(this);
    }
  }

  public long deadlineNanos() {
    return fetcher.limits().deadlineNanos();
  }

  /**
   * Returns whether only another server could serve a lookup: the key's fetch here began too early
   * for it, no feed will vouch for that value, and the next fetch here would end too late.
   */
  boolean isTooLateFor(Waiter lookup, long nowNanos) {
    return !(hasFeed && feedIsCurrent(nowNanos)) && fetcher.prospects().needsSecondServer(lookup);
  }

  /** Returns whether its entries last long enough to be worth moving between servers. */
  boolean isWorthMoving() {
    return hasFeed || freshness.leaseNanos() > Lease.NANOS;
  }

  /** Does the same for one of those entries. */
  boolean isWorthMoving(Reading entry, long nowNanos) {
    return hasFeed
        ? entry.renewed()
        : entry.unchallenged() && entry.satisfies(nowNanos - freshness.leaseNanos(), nowNanos);
  }

  /** Returns whether it can vouch for entries, or never will. */
  boolean feedIsCurrent(long nowNanos) {
    return !hasFeed || nowNanos - freshness.feed().evidenceNanos() < Lease.NANOS / 2;
  }
}
