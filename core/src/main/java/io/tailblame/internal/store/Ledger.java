package io.tailblame.internal.store;

import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says who holds the segments, and who must give some up. A segment is charged here before it is
 * taken from {@link Memory} and credited after it is given back, so no more can be held than exist.
 *
 * <p>A small reserve is kept free, so that a write can usually go in at once and pay afterwards, by
 * evicting a little more than its own size. Any thread may call. This lock is taken last.
 */
final class Ledger {
  private static final int RESERVE_PARTS = 512;
  private static final int SHARED_COPY_PARTS = 10;
  private static final int TIGHT_PARTS = 8;

  /** An account within one part in this many of its target counts as full. */
  private static final int NEARLY_PARTS = 128;

  private static final float NEAR_TIE = 1.5f;

  /** While all copies take under one part in this many, those past their own part may be spared. */
  private static final int SPARED_COPY_PARTS = 32;

  private static final Share NO_SHARE = new Share(0, 0, false);

  /** A hint, so races on it are harmless: the result of the last search of each kind. */
  private final double[] lastLeastWorth = new double[Among.values().length];

  private final long capacityBytes;
  private final int segmentShift;
  private final long reserveBytes;

  /** Another hint: the part of an eviction that copies owe. See {@link #isCopiesTurn}. */
  private double copiesOwe;

  private volatile Account[] accounts = new Account[0];
  private volatile Allocation allocation = Allocation.SHARED;
  private volatile long freeBytes;
  private volatile long copyBytes;

  Ledger(long capacityBytes, int segmentShift) {
    this.capacityBytes = capacityBytes;
    this.segmentShift = segmentShift;
    this.reserveBytes = Math.max(capacityBytes / RESERVE_PARTS, 1L << segmentShift);
    this.freeBytes = capacityBytes >>> segmentShift << segmentShift;
  }

  long capacityBytes() {
    return capacityBytes;
  }

  /** Returns the most that is worth evicting at once, beyond what is needed. */
  long batchBytes() {
    return reserveBytes / 4;
  }

  Account[] accounts() {
    return accounts;
  }

  synchronized void open(Account[] added) {
    accounts = Stream.concat(Arrays.stream(accounts), Arrays.stream(added)).toArray(Account[]::new);
    allocate(allocation);
  }

  /** The partition must have given back every segment. */
  synchronized void close(ArenaPartition partition) {
    Arrays.stream(partition.accounts()).forEach(account -> charge(account, -account.heldBytes));
    accounts =
        Arrays.stream(accounts).filter(a -> a.partition != partition).toArray(Account[]::new);
  }

  synchronized void allocate(Allocation next) {
    int number = 0;
    for (Account account : accounts) {
      account.number = number++;
      Share share = next.shares().get(account.partition.backend);
      assign(account, share == null || next.mode() == Mode.SHARED ? NO_SHARE : share);
      // Copies that are left when a backend stops pooling save fetches now, as homes do.
      boolean leftOver = account.tier == Tier.COPY && share != null && !share.pooled();
      if (next.mode() != Mode.LENDING || leftOver) {
        account.mostBytes = Long.MAX_VALUE;
      }
    }
    forgetCheapest();
    allocation = next;
  }

  private void assign(Account account, Share share) {
    Terms terms = share.terms();
    long all = Share.bytes(share.millionths(), capacityBytes);
    long least = Share.bytes(terms.leastMillionths(), capacityBytes);
    long copies = Share.bytes(share.copyMillionths(), capacityBytes);
    boolean copy = account.tier == Tier.COPY;
    account.targetBytes = copy ? copies : all - copies;
    account.leastBytes = copy ? Math.min(least, copies) : Math.max(0, least - copies);
    long most = Share.bytes(terms.mostMillionths(), capacityBytes);
    account.mostBytes = copy ? copies : most - copies;
    account.missCost = terms.missCost();
  }

  /** Charges for a region's growth, unless there is no space for it. */
  boolean tryGrow(Account account, long fromBytes, long toBytes) {
    long bytes = roundUp(toBytes) - roundUp(fromBytes);
    return bytes == 0 || tryCharge(account, bytes);
  }

  void shrink(Account account, long fromBytes, long toBytes) {
    long bytes = roundUp(toBytes) - roundUp(fromBytes);
    if (bytes != 0) {
      charge(account, bytes);
    }
  }

  private long roundUp(long bytes) {
    return (bytes + (1L << segmentShift) - 1) >>> segmentShift << segmentShift;
  }

  private synchronized boolean tryCharge(Account account, long bytes) {
    boolean fits =
        bytes <= freeBytes && bytes <= limitBytes(account) - account.partition.heldBytes();
    if (fits) {
      charge(account, bytes);
    }
    return fits;
  }

  private synchronized void charge(Account account, long bytes) {
    account.heldBytes += bytes;
    freeBytes -= bytes;
    if (account.tier == Tier.COPY) {
      copyBytes += bytes;
    }
  }

  /** Returns the most that the account's partition could ever hold under this allocation. */
  long limitBytes(Account account) {
    return isHard() ? account.partition.targetBytes() : capacityBytes;
  }

  boolean isHard() {
    return allocation.mode() == Mode.HARD;
  }

  /** Returns whether entries must be evicted for the sake of {@code writer}. */
  boolean isOverdrawn(Account writer) {
    return isHard()
        ? writer.heldBytes > writer.targetBytes - writer.targetBytes / RESERVE_PARTS
        : freeBytes < reserveBytes;
  }

  /** Returns whether an entry would fit in space that nobody holds. */
  boolean hasSpace(int entryBytes) {
    return freeBytes >= 2 * reserveBytes + entryBytes;
  }

  /** See {@link Partition#isTight}. */
  boolean isTight(Account account) {
    long limitBytes = limitBytes(account);
    long leftBytes = isHard() ? limitBytes - account.partition.heldBytes() : freeBytes;
    return leftBytes < limitBytes / TIGHT_PARTS;
  }

  /** Returns the worth that a new entry needs if it is to be let in. */
  float price(Account writer, int entryBytes, boolean handedOver) {
    long wantedBytes = writer.heldBytes + roundUp(entryBytes);
    long ownBytes = isHard() ? writer.targetBytes : writer.leastBytes;
    boolean nearlyFull = wantedBytes > ownBytes - ownBytes / NEARLY_PARTS;
    Account rival;
    if (isHard()) {
      rival = nearlyFull ? writer : null;
    } else if (hasSpace(entryBytes)) {
      rival = null;
    } else if (allocation.mode() == Mode.SHARED) {
      boolean entitled = writer.tier == Tier.COPY && excessCopyBytes() < -reserveBytes;
      rival =
          entitled ? null : cheapest(writer, writer.tier == Tier.COPY ? Among.COPIES : Among.HOMES);
    } else if (isBorrowing(writer)) {
      rival = cheapestBorrower(writer, handedOver, /* evicting= */ false);
    } else {
      rival = nearlyFull ? writer : null;
    }
    float worth = rival == null ? 0 : rival.victimWorth;
    if (rival == null || worth == Float.POSITIVE_INFINITY) {
      return 0;
    }
    return (float) (worth * rival.weight() / writer.weight());
  }

  /** Returns the account that should give up an entry for {@code writer}. */
  Account donor(Account writer, boolean handedOver) {
    Account donor =
        switch (allocation.mode()) {
          case HARD -> writer;
          case LENDING -> cheapestBorrower(writer, handedOver, /* evicting= */ true);
          case SHARED -> cheapest(writer, excessCopyBytes() > 0 ? Among.COPIES : Among.HOMES);
        };
    return donor != null ? donor : writer;
  }

  private long excessCopyBytes() {
    return copyBytes - capacityBytes / SHARED_COPY_PARTS;
  }

  /** Guarantees are cut by the reserve, so that when space runs out someone is borrowing. */
  private static boolean isBorrowing(Account account) {
    long leastBytes = account.leastBytes;
    return account.heldBytes > leastBytes - 2 * leastBytes / RESERVE_PARTS;
  }

  /** Makes writers compare themselves with the other accounts afresh. */
  void forgetCheapest() {
    Arrays.fill(lastLeastWorth, 0);
  }

  /**
   * The part for copies is next to nothing when space is scarce. The hottest copies must not then
   * give way to the coldest home entries while they are few, and never to a handover.
   */
  private @Nullable Account cheapestBorrower(Account writer, boolean handedOver, boolean evicting) {
    Account first = cheapest(writer, Among.BORROWERS);
    if (first == null || writer.tier == Tier.COPY || !first.hasExcessCopies()) {
      return first;
    }
    long overBytes = copyBytes - capacityBytes / SPARED_COPY_PARTS;
    if (!handedOver
        && overBytes > 0
        && (!first.victimInUse || (evicting && isCopiesTurn(overBytes)))) {
      return first;
    }
    Account next = cheapest(writer, Among.BORROWERS_BUT_EXCESS_COPIES);
    return next != null && first.victimWorth > next.victimWorth ? next : first;
  }

  /**
   * Copies that are in use bear only their part of the evictions. So they go as the cache turns
   * over, and not for the first few misses.
   */
  private boolean isCopiesTurn(long overBytes) {
    double owed = copiesOwe + (double) overBytes / capacityBytes;
    copiesOwe = owed % 1;
    return owed >= 1;
  }

  /** The accounts that a search looks at. */
  private enum Among {
    HOMES,
    COPIES,
    BORROWERS,
    BORROWERS_BUT_EXCESS_COPIES;

    boolean includes(Account account) {
      return switch (this) {
        case HOMES -> account.tier == Tier.HOME;
        case COPIES -> account.tier == Tier.COPY;
        case BORROWERS -> isBorrowing(account);
        case BORROWERS_BUT_EXCESS_COPIES -> isBorrowing(account) && !account.hasExcessCopies();
      };
    }
  }

  /**
   * Returns an account with a victim of about the least weighted worth. Each writer starts the
   * search at itself and settles for a near tie, or all of them would queue for one partition's
   * lock.
   */
  private @Nullable Account cheapest(Account writer, Among among) {
    @SuppressWarnings("EnumOrdinal") // It is only an index.
    int group = among.ordinal();
    double goodEnough = NEAR_TIE * lastLeastWorth[group];
    Account[] all = accounts;
    Account cheapest = null;
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < all.length; i++) {
      Account account = all[(writer.number + i) % all.length];
      double worth = account.victimWorth * account.weight();
      if (worth < least && among.includes(account)) {
        if (worth < goodEnough) {
          return account;
        }
        least = worth;
        cheapest = account;
      }
    }
    lastLeastWorth[group] = cheapest == null ? 0 : least;
    return cheapest;
  }
}
