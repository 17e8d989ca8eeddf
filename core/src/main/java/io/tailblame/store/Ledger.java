package io.tailblame.store;

import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.LiveCosts;
import io.tailblame.policy.Share;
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

  /** An account within one part in this many of its target counts as full. */
  private static final int NEARLY_PARTS = 128;

  private final long capacityBytes;
  private final int segmentShift;
  private final long reserveBytes;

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

  Account[] accounts() {
    return accounts;
  }

  synchronized void open(Account[] added) {
    accounts = Stream.concat(Arrays.stream(accounts), Arrays.stream(added)).toArray(Account[]::new);
    allocate(allocation);
  }

  synchronized void close(ArenaPartition partition) {
    accounts =
        Arrays.stream(accounts).filter(a -> a.partition != partition).toArray(Account[]::new);
  }

  synchronized void allocate(Allocation next) {
    for (Account account : accounts) {
      account.cost = LiveCosts.of(account.partition.backend);
Share share = next.shares().get(account.partition.backend);
      if (share == null || next.mode() == Mode.SHARED) {
        account.targetBytes = 0;
      } else {
        long all = Share.bytes(share.millionths(), capacityBytes);
        long copies = Share.bytes(share.copyMillionths(), capacityBytes);
        account.targetBytes = account.tier == Tier.COPY ? copies : all - copies;
      }
    }
    allocation = next;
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

  /** Returns the worth that a new entry needs if it is to be let in. */
  float price(Account writer, int entryBytes) {
    long wantedBytes = writer.heldBytes + roundUp(entryBytes);
    boolean nearlyFull = wantedBytes > writer.targetBytes - writer.targetBytes / NEARLY_PARTS;
    Account rival;
    if (isHard()) {
      rival = nearlyFull ? writer : null;
    } else if (freeBytes >= 2 * reserveBytes + entryBytes) {
      rival = null;
    } else if (allocation.mode() == Mode.SHARED) {
      boolean entitled = writer.tier == Tier.COPY && excessCopyBytes() < -reserveBytes;
      rival = entitled ? null : cheapest(writer.tier, false);
    } else if (isBorrowing(writer)) {
      rival = cheapest(null, true);
    } else {
      rival = nearlyFull ? writer : null;
    }
    float worth = rival == null ? 0 : rival.victimWorth * rival.cost[0] / writer.cost[0];
    return worth == Float.POSITIVE_INFINITY ? 0 : worth;
  }

  /** Returns the account that should give up an entry for {@code writer}. */
  Account donor(Account writer) {
    Account donor =
        switch (allocation.mode()) {
          case HARD -> writer;
          case LENDING -> cheapest(null, true);
          case SHARED -> cheapest(excessCopyBytes() > 0 ? Tier.COPY : Tier.HOME, false);
        };
    return donor != null ? donor : writer;
  }

  private long excessCopyBytes() {
    return copyBytes - capacityBytes / SHARED_COPY_PARTS;
  }

  /** Targets are scaled down by the reserve, so that when space runs out someone is borrowing. */
  private static boolean isBorrowing(Account account) {
    long targetBytes = account.targetBytes;
    return account.heldBytes > targetBytes - 2 * targetBytes / RESERVE_PARTS;
  }

  private @Nullable Account cheapest(@Nullable Tier tier, boolean borrowing) {
    Account cheapest = null;
    float least = Float.POSITIVE_INFINITY;
    for (Account account : accounts) {
      float worth = account.victimWorth * account.cost[0];
      if (worth < least && (borrowing ? isBorrowing(account) : account.tier == tier)) {
        least = worth;
        cheapest = account;
      }
    }
    return cheapest;
  }
}
