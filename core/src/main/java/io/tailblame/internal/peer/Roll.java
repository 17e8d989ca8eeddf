package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * The peers that may confirm a drop after this process has ended, and so must be heard by the next.
 * Guarded by the pool's lock. The note lists this server too, with
 *
 * <pre>
 * hash of the name 8 | lineage 4 | minutes for which it must stay 4
 * </pre>
 *
 * <p>A peer with a disk confirms nothing unless a peer lists it, so a majority may soon let it go.
 * A peer with no disk may confirm a drop as soon as it is back, so it stays for as long as its
 * shared memory could.
 */
final class Roll {
  /** Machines take longer to come back than processes do, and a disk has far more to lose. */
  static final long DISK_PATIENCE_NANOS = SECONDS.toNanos(600);

  /** One crash may take a moment to spread, so even a majority keeps a silent peer this long. */
  private static final long LEAST_NANOS = SECONDS.toNanos(10);

  private static final int MEMORY_MINUTES = 60;

  /** Leaves a server the rest of {@link #LEAST_NANOS} to notice that it has been cut off. */
  private static final long DOUBT_NANOS = SECONDS.toNanos(4);

  static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** A server in the note. */
  record Listing(int lineage, int minutes) {}

  private static final class Entry {
    /** The first version of the note that has it. */
    final long version;

    int lineage = Lineage.UNKNOWN;

    /** The lineage that it gives, and the position in the log at which it first did. */
    int claimedLineage = Lineage.UNKNOWN;

    long claimedPosition;

    /** Only such a peer counts toward a majority. */
    boolean hasDisk;

    /** How long after it was seen a peer with no disk stays. */
    int minutes;

    boolean hasStopped;
    long seenNanos;

    Entry(long version) {
      this.version = version;
    }

    int minutesLeft(long nowNanos) {
      return (int) Math.max(0, minutes - NANOSECONDS.toMinutes(nowNanos - seenNanos));
    }
  }

  /** The last process's roll, by the hashes of the names. */
  final Map<Long, Listing> inherited;

  private final DiskTier disks;
  private final Members members;
  private final DropLog log;
  private final Runnable becameDurable;
  private final long self;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong durableVersion = new AtomicLong();
  private ByteBuffer written = ByteBuffer.allocate(0);
  private long version;

  /** Takes a task that any thread may run. */
  Roll(DiskTier disks, Members members, DropLog log, Runnable becameDurable) {
    this.disks = disks;
    this.members = members;
    this.log = log;
    this.becameDurable = becameDurable;
    this.self = hashOf(members.self.name);
    this.inherited = read(disks.lineage.roll());
  }

  /** Release 0.9.0 wrote a random number in the place of the minutes. */
  static Map<Long, Listing> read(ByteBuffer note) {
    Map<Long, Listing> roll = new LinkedHashMap<>();
    while (note.hasRemaining()) {
      long name = note.getLong();
      int lineage = note.getInt();
      int minutes = note.getInt();
      roll.put(name, new Listing(lineage, minutes < 0 || minutes > MEMORY_MINUTES ? 0 : minutes));
    }
    return roll;
  }

  static long hashOf(String name) {
    return Key.of("=" + name).hash();
  }

  /** A peer that is too far away to be prompt takes drops like any other. It is pinged often. */
  static boolean isRunning(Peer peer, long nowNanos) {
    return peer.health.isPrompt() || peer.hearing.metNanos > nowNanos - PeerHealth.GONE_NANOS;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether a peer would be on it after a power cut. */
  boolean lists(String peer) {
    if (disks.quarantine.isClosed()) {
      return inherited.containsKey(hashOf(peer));
    }
    Entry entry = entries.get(hashOf(peer));
    return entry != null && entry.version <= durableVersion.get();
  }

  /** Returns whether the silent peers could be a majority that has let this server go. */
  boolean isOutvoted(long nowNanos) {
    return isMajority(count(it -> !it.hasStopped && nowNanos - it.seenNanos > DOUBT_NANOS));
  }

  private boolean isMajority(long servers) {
    return 2 * servers > count(it -> true) + 1;
  }

  private long count(Predicate<Entry> test) {
    return entries.values().stream().filter(it -> it.hasDisk && test.test(it)).count();
  }

  /** Goes on from the last process's roll. */
  void inherit(long nowNanos) {
    inherited.forEach(
        (name, listing) -> {
          Entry entry = new Entry(0);
          entries.put(name, entry);
          entry.seenNanos = nowNanos;
          entry.lineage = listing.lineage;
          entry.minutes = listing.minutes;
        });
    entries.remove(self);
  }

  /** A lineage could vouch for this server, so it must first list this one and hear its drops. */
  void list(Peer peer, long nowNanos) {
    Entry entry = entries.computeIfAbsent(hashOf(peer.name), unused -> new Entry(version + 1));
    entry.seenNanos = nowNanos;
    Standing standing = peer.hearing.standing;
    if (standing.lineage() != Lineage.UNKNOWN) {
      if (entry.claimedLineage != standing.lineage()) {
        entry.claimedLineage = standing.lineage();
        entry.claimedPosition = log.position();
      }
      if (standing.listsYou() && peer.hearing.through >= entry.claimedPosition) {
        entry.lineage = standing.lineage();
      }
      entry.hasDisk = standing.hasDisk();
    }
    entry.minutes = entry.hasDisk ? 0 : MEMORY_MINUTES;
    entry.hasStopped = peer.phase == Phase.LEAVING;
  }

  /** Lists the peers that answer, and lets go of those that have been silent for long enough. */
  void update(long nowNanos) {
    members.peers().stream()
        .filter(it -> isRunning(it, nowNanos))
        .forEach(it -> list(it, nowNanos));
    boolean majority = isMajority(count(it -> it.seenNanos == nowNanos) + 1);
    entries.values().removeIf(it -> nowNanos - it.seenNanos > staysNanos(it, majority));
  }

  private static long staysNanos(Entry entry, boolean majority) {
    return entry.hasDisk && !majority
        ? DISK_PATIENCE_NANOS
        : Math.max(LEAST_NANOS, MINUTES.toNanos(entry.minutes));
  }

  /** Writes the note if it has changed, and sees that it reaches the disk. */
  void save(long nowNanos) {
    ByteBuffer next = ByteBuffer.allocate((entries.size() + 1) * ENTRY_BYTES);
    next.putLong(self).putInt(disks.lineage.name()).putInt(0);
    entries.forEach(
        (name, it) -> next.putLong(name).putInt(it.lineage).putInt(it.minutesLeft(nowNanos)));
    if (!next.flip().equals(written) && disks.lineage.replaceRoll(next)) {
      written = next;
      version++;
    }
    long latest = version;
    if (!disks.hasDisk()) {
      durableVersion.set(latest);
    } else if (durableVersion.get() < latest) {
      disks.sync(
          () -> {
            if (durableVersion.getAndAccumulate(latest, Math::max) < latest) {
              becameDurable.run();
            }
          });
    }
  }
}
