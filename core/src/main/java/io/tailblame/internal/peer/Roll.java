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
import java.util.stream.LongStream;

/**
 * The peers that may confirm a drop after this process has ended, and so must be heard by the next.
 * Guarded by the pool's lock. The note lists this server too, with
 *
 * <pre>
 * hash of the name 8 | lineage 4 | whether it has a disk 2 | minutes for which it stays 2
 * </pre>
 *
 * <p>A peer with no disk may confirm a drop as soon as it is back, so it stays for as long as its
 * shared memory could. A peer with a disk confirms nothing once it has lost most of the servers
 * that it knew. So those servers may soon let it go.
 */
final class Roll {
  /** Machines take longer to come back than processes do, and a disk has far more to lose. */
  private static final int DISK_MINUTES = 10;

  static final long DISK_PATIENCE_NANOS = MINUTES.toNanos(DISK_MINUTES);

  /** A peer with idle links takes up to 20 s to notice that it has been cut off. */
  private static final long LEAST_NANOS = SECONDS.toNanos(30);

  private static final int MEMORY_MINUTES = 60;

  /** A shorter silence leaves the peers no time to let this server go. */
  private static final long DOUBT_NANOS = SECONDS.toNanos(4);

  /** A peer that answers this long after a process was first seen has met that process too. */
  private static final long KNOWN_WITHIN_NANOS = SECONDS.toNanos(2);

  static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** A server in the note. */
  record Listing(int lineage, boolean hasDisk, int minutes) {}

  private static final class Entry {
    /** The first version of the note that has it. */
    final long version;

    int lineage = Lineage.UNKNOWN;

    /** The lineage that it gives, and the position in the log at which it first did. */
    int claimedLineage = Lineage.UNKNOWN;

    long claimedPosition;

    /** Only such a peer counts toward a majority. */
    boolean hasDisk;

    /** How long after it was seen it stays. */
    int minutes;

    boolean hasStopped;
    long seenNanos;

    /** When the last question that it answered was asked. Silence can take long to notice. */
    long askedNanos = Long.MIN_VALUE;

    /** Its latest process, and when that was first seen. */
    long process;

    long firstSeenNanos;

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
  private final long startedNanos;
  private long majorityKnownNanos = Long.MAX_VALUE;

  /** Takes a task that any thread may run. */
  Roll(DiskTier disks, Members members, DropLog log, Runnable becameDurable, long nowNanos) {
    this.startedNanos = nowNanos;
    this.disks = disks;
    this.members = members;
    this.log = log;
    this.becameDurable = becameDurable;
    this.self = hashOf(members.self.name);
    this.inherited = read(disks.lineage.roll());
  }

  /** Release 0.9.0 wrote a random number in the place of the last two fields. */
  static Map<Long, Listing> read(ByteBuffer note) {
    Map<Long, Listing> roll = new LinkedHashMap<>();
    while (note.hasRemaining()) {
      long name = note.getLong();
      int lineage = note.getInt();
      int disk = note.getChar();
      int minutes = note.getChar();
      boolean sound = disk <= 1 && minutes <= MEMORY_MINUTES;
      roll.put(name, new Listing(lineage, sound && disk == 1, sound ? minutes : 0));
    }
    return roll;
  }

  static long hashOf(String name) {
    return Key.of("=" + name).hash();
  }

  /** A peer that is too far away to be prompt takes drops like any other. */
  static boolean isRunning(Peer peer, long nowNanos) {
    return peer.health.answers() || peer.hearing.metNanos > nowNanos - PeerHealth.GONE_NANOS;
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
    long silent = count(it -> !it.hasStopped && nowNanos - it.seenNanos >= DOUBT_NANOS);
    return 2 * silent > count(it -> !it.hasStopped) + 1;
  }

  private long count(Predicate<Entry> test) {
    return entries.values().stream().filter(it -> it.hasDisk && test.test(it)).count();
  }

  /** Goes on from the last process's roll. Its peers are in doubt until they are seen. */
  void inherit(long nowNanos) {
    inherited.forEach(
        (name, listing) -> {
          Entry entry = new Entry(0);
          entries.put(name, entry);
          entry.seenNanos = nowNanos - DOUBT_NANOS;
          entry.lineage = listing.lineage;
          entry.hasDisk = listing.hasDisk;
          entry.minutes = listing.minutes;
        });
    entries.remove(self);
  }

  /** A lineage could vouch for this server, so it must first list this one and hear its drops. */
  void list(Peer peer, long nowNanos) {
    Entry entry = entries.computeIfAbsent(hashOf(peer.name), unused -> new Entry(version + 1));
    entry.seenNanos = nowNanos;
    if (entry.process != peer.hearing.process) {
      entry.process = peer.hearing.process;
      entry.firstSeenNanos = nowNanos;
    }
    entry.askedNanos = Math.max(entry.askedNanos, peer.hearing.askedNanos);
    Standing standing = peer.hearing.standing;
    if (standing.lineage() != Lineage.UNKNOWN) {
      if (entry.claimedLineage != standing.lineage()) {
        entry.claimedLineage = standing.lineage();
        entry.claimedPosition = log.position();
      }
      if (standing.listsYou() && peer.hearing.through() >= entry.claimedPosition) {
        entry.lineage = standing.lineage();
      }
      entry.hasDisk = standing.hasDisk();
    }
    entry.minutes = entry.hasDisk ? DISK_MINUTES : MEMORY_MINUTES;
    takeStatus(peer);
  }

  /** A peer may stop, and be gone, between two ticks. */
  void takeStatus(Peer peer) {
    Entry entry = entries.get(hashOf(peer.name));
    if (entry != null) {
      entry.hasStopped = peer.phase == Phase.LEAVING;
    }
  }

  /** Lists the peers that answer, and lets go of those that have been silent for long enough. */
  void update(long nowNanos) {
    members.peers().stream()
        .filter(it -> isRunning(it, nowNanos))
        .forEach(it -> list(it, nowNanos));
    majorityKnownNanos = majorityKnownSince(nowNanos);
    entries.values().removeIf(it -> nowNanos - it.seenNanos > staysNanos(it));
  }

  /**
   * Returns an instant by which a peer knew most servers with disks as the processes that are
   * running now. A peer counts no newcomer as lost, nor a server that it last saw stopping.
   */
  private long majorityKnownSince(long nowNanos) {
    LongStream running =
        entries.values().stream()
            .filter(it -> it.hasDisk && it.seenNanos == nowNanos && !it.hasStopped)
            .mapToLong(it -> it.firstSeenNanos);
    return LongStream.concat(running, LongStream.of(startedNanos))
        .sorted()
        .skip((count(it -> true) + 1) / 2)
        .map(nanos -> nanos + KNOWN_WITHIN_NANOS)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether one more answer from a peer would show that it knows that majority. */
  boolean needsAnswer(Peer peer, long nowNanos) {
    return disks.hasDisk()
        && peer.hearing.askedNanos < majorityKnownNanos
        && majorityKnownNanos <= nowNanos;
  }

  private long staysNanos(Entry entry) {
    return disks.hasDisk() && entry.hasDisk && entry.askedNanos >= majorityKnownNanos
        ? LEAST_NANOS
        : Math.max(LEAST_NANOS, MINUTES.toNanos(entry.minutes));
  }

  /** Writes the note if it has changed, and sees that it reaches the disk. */
  void save(long nowNanos) {
    ByteBuffer next = ByteBuffer.allocate((entries.size() + 1) * ENTRY_BYTES);
    next.putLong(self).putInt(disks.lineage.name()).putInt(0);
    entries.forEach(
        (name, it) ->
            next.putLong(name)
                .putInt(it.lineage)
                .putChar((char) (it.hasDisk ? 1 : 0))
                .putChar((char) it.minutesLeft(nowNanos)));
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
