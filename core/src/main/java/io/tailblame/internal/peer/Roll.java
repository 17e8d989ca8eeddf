package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * The peers that may confirm a drop after this process has ended, and so must be heard by the next.
 * Guarded by the pool's lock. The note lists this server too, with
 *
 * <pre>
 * hash of the name 8 | lineage 4 | {@linkplain Hearing#process process} 4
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

  private static final long MEMORY_NANOS = HOURS.toNanos(1);

  /** Leaves a server the rest of {@link #LEAST_NANOS} to notice that it has been cut off. */
  private static final long DOUBT_NANOS = SECONDS.toNanos(4);

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  private static final class Entry {
    /** The first version of the note that has it. */
    final long version;

    int lineage;
    int process;
    boolean hasDisk;
    boolean hasStopped;
    long seenNanos;

    Entry(long version, int lineage) {
      this.version = version;
      this.lineage = lineage;
    }
  }

  private final DiskTier disks;
  private final Members members;
  private final Runnable becameDurable;

  /** The lineages on the last process's roll, by the hashes of the names. */
  private final Map<Long, Integer> inherited;

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong durableVersion = new AtomicLong();
  private long version;
  private boolean changed = true;

  /** Takes a task that any thread may run. */
  Roll(DiskTier disks, Members members, Runnable becameDurable) {
    this.disks = disks;
    this.members = members;
    this.becameDurable = becameDurable;
    this.inherited = read(disks.lineage.roll());
  }

  static Map<Long, Integer> read(ByteBuffer note) {
    Map<Long, Integer> lineages = new HashMap<>();
    while (note.hasRemaining()) {
      lineages.put(note.getLong(), (int) (note.getLong() >>> Integer.SIZE));
    }
    return lineages;
  }

  static long hashOf(String name) {
    return Key.of("=" + name).hash();
  }

  /** A peer that is too far away to be prompt takes drops like any other. It is pinged often. */
  static boolean isRunning(Peer peer, long nowNanos) {
    return peer.health.isPrompt() || peer.hearing.metNanos > nowNanos - PeerHealth.GONE_NANOS;
  }

  Map<Long, Integer> inherited() {
    return inherited;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether a peer would be on it after a power cut. */
  boolean lists(String peer) {
    Entry entry = entries.get(peer);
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

  /** Until a peer has given its lineage, it is listed with the last that it gave. */
  void list(Peer peer, long nowNanos) {
    Entry entry = entries.get(peer.name);
    if (entry == null) {
      entry = new Entry(version + 1, inherited.getOrDefault(hashOf(peer.name), Lineage.UNKNOWN));
      entries.put(peer.name, entry);
      changed = true;
    }
    Standing standing = peer.hearing.standing;
    if (standing.lineage() != Lineage.UNKNOWN) {
      changed |= entry.lineage != standing.lineage() || entry.process != (int) peer.hearing.process;
      entry.lineage = standing.lineage();
      entry.process = (int) peer.hearing.process;
      entry.hasDisk = standing.hasDisk();
    }
    entry.hasStopped = peer.phase == Phase.LEAVING;
    entry.seenNanos = nowNanos;
  }

  /** Lists the peers that answer, and lets go of those that have been silent for long enough. */
  void update(long nowNanos) {
    members.peers().stream()
        .filter(it -> isRunning(it, nowNanos))
        .forEach(it -> list(it, nowNanos));
    boolean majority = isMajority(count(it -> it.seenNanos == nowNanos) + 1);
    long diskNanos = majority ? LEAST_NANOS : DISK_PATIENCE_NANOS;
    changed |=
        entries
            .values()
            .removeIf(it -> nowNanos - it.seenNanos > (it.hasDisk ? diskNanos : MEMORY_NANOS));
  }

  /** Writes the note if it has changed, and sees that it reaches the disk. */
  void save() {
    if (changed) {
      ByteBuffer out = ByteBuffer.allocate((entries.size() + 1) * ENTRY_BYTES);
      out.putLong(hashOf(members.self.name)).putInt(disks.lineage.name()).putInt(0);
      entries.forEach(
          (name, it) -> out.putLong(hashOf(name)).putInt(it.lineage).putInt(it.process));
      changed = !disks.lineage.replaceRoll(out.flip());
      version += changed ? 0 : 1;
    }
    long written = version;
    if (!disks.hasDisk()) {
      durableVersion.set(written);
    } else if (durableVersion.get() < written) {
      disks.sync(
          () -> {
            if (durableVersion.getAndAccumulate(written, Math::max) < written) {
              becameDurable.run();
            }
          });
    }
  }
}
