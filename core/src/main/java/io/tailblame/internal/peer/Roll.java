package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The peers that may confirm a drop after this process has ended, and so must be heard by the next.
 * Guarded by the pool's lock. For each of them, the note has
 *
 * <pre>
 * hash of the name 8 | lineage 4 | whether it has a disk 2 | minutes for which it stays 2
 * </pre>
 *
 * <p>This server comes first. In the place of minutes, it has 1 until a fleet has admitted it.
 *
 * <p>A silent peer with no disk may confirm a drop as soon as it is back, so it stays for as long
 * as its shared memory could. A peer with a disk that has been off or paused confirms nothing until
 * it is listed again: see {@link DiskLease}. It stays only in case it is running, and is cut off.
 */
final class Roll {
  static final int DISK_MINUTES = 10;
  static final int ENTRY_BYTES = 2 * Long.BYTES;

  private static final int MEMORY_MINUTES = 60;
  private static final int NOT_ADMITTED = 1;

  /** By then, a peer that has said farewell has lost its lease. */
  private static final long STOPPED_NANOS = DiskLease.LEASE_NANOS + SECONDS.toNanos(10);

  private static final long AGE_EVERY_NANOS = SECONDS.toNanos(10);

  /** Writes are spaced by this for each whole KiB, so a longer roll costs no more a second. */
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(64);

  /** A server in the note. */
  record Listing(int lineage, boolean hasDisk, int minutes) {}

  private static final class Entry {
    /** The first version of the note that has it. */
    final long version;

    Listing listing;

    /** When its minutes were last counted, by the roll's own clock. */
    long countedNanos;

    boolean wasMet;

    /** The process that was last seen, and whether it has said a farewell that this roll covers. */
    long process;

    boolean hasStopped;

    Entry(long version, Listing listing) {
      this.version = version;
      this.listing = listing;
    }
  }

  private final DiskTier disks;
  private final Runnable becameDurable;
  private final long self;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong durableVersion = new AtomicLong();
  private long version;
  private boolean admitted;
  private boolean changed = true;
  private long nextWriteNanos = Long.MIN_VALUE;

  /** The roll's own clock counts ticks, so that no peer seems silent for a pause of this server. */
  private long ranNanos;

  private long agedNanos;

  /** Goes on from the last process's roll. Takes a task that any thread may run. */
  Roll(DiskTier disks, String self, Runnable becameDurable) {
    this.disks = disks;
    this.becameDurable = becameDurable;
    this.self = hashOf(self);
    Map<Long, Listing> inherited = saved();
    Listing own = inherited.remove(this.self);
    admitted = own == null ? !inherited.isEmpty() : own.minutes != NOT_ADMITTED;
    inherited.forEach((name, listing) -> entries.put(name, new Entry(0, listing)));
  }

  /** Returns what the next process would find, by the hashes of the names. */
  Map<Long, Listing> saved() {
    return read(disks.lineage.roll());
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

  int size() {
    return entries.size();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether a fleet has listed this server, or it has started one, since it gave up. */
  boolean isAdmitted() {
    return admitted;
  }

  void admit() {
    changed |= !admitted;
    admitted = true;
  }

  /** Makes this server a newcomer. It keeps the peers that this process has met. */
  void startAfresh() {
    admitted = false;
    changed = true;
    entries.values().removeIf(entry -> !entry.wasMet);
    for (Entry entry : entries.values()) {
      entry.listing = new Listing(Lineage.UNKNOWN, entry.listing.hasDisk, entry.listing.minutes);
    }
  }

  /** Returns whether a peer would be on it after a power cut. */
  boolean lists(String peer) {
    Entry entry = entries.get(hashOf(peer));
    return entry != null && entry.version <= durableVersion.get();
  }

  /** Lists a running peer. Its lineage could vouch for this server, so it must list this one. */
  void list(Peer peer) {
    Standing standing = peer.hearing.acquaintance.standing;
    Entry entry = entries.get(hashOf(peer.name));
    if (entry == null) {
      entry = new Entry(version + 1, new Listing(Lineage.UNKNOWN, false, 0));
      entries.put(hashOf(peer.name), entry);
    }
    int lineage = standing.listsYou() ? standing.lineage() : entry.listing.lineage;
    boolean hasDisk =
        standing.equals(Standing.UNKNOWN) ? entry.listing.hasDisk : standing.hasDisk();
    relist(entry, new Listing(lineage, hasDisk, hasDisk ? DISK_MINUTES : MEMORY_MINUTES));
    entry.countedNanos = ranNanos;
    entry.wasMet = true;
    entry.hasStopped &= entry.process == peer.hearing.process;
    entry.process = peer.hearing.process;
  }

  /** Returns the peers that might be reached only through this server's roll. */
  long[] dependants() {
    return entries.entrySet().stream()
        .filter(it -> !it.getValue().hasStopped)
        .mapToLong(Map.Entry::getKey)
        .toArray();
  }

  /** A peer that is stopping need not stay, unless it lists a server that this one does not. */
  void takeFarewell(Peer peer, long[] itsDependants) {
    list(peer);
    requireNonNull(entries.get(hashOf(peer.name))).hasStopped =
        Arrays.stream(itsDependants).allMatch(name -> name == self || entries.containsKey(name));
  }

  private void relist(Entry entry, Listing listing) {
    changed |= !listing.equals(entry.listing);
    entry.listing = listing;
  }

  void tick() {
    ranNanos += StallHistory.TICK_NANOS;
  }

  /** Counts the silent peers' minutes down, and lets go of those that have none left. */
  private void age() {
    agedNanos = ranNanos;
    changed |= entries.values().removeIf(this::ageOut);
  }

  private boolean ageOut(Entry entry) {
    long silentNanos = ranNanos - entry.countedNanos;
    Listing before = entry.listing;
    int minutes = (int) NANOSECONDS.toMinutes(silentNanos);
    if (minutes > 0) {
      relist(entry, new Listing(before.lineage, before.hasDisk, before.minutes - minutes));
      entry.countedNanos += MINUTES.toNanos(minutes);
    }
    return (minutes > 0 && entry.listing.minutes <= 0)
        || (entry.hasStopped && silentNanos >= STOPPED_NANOS);
  }

  /** Brings the note up to date, and sees that it reaches the disk. */
  void save(long nowNanos) {
    if (ranNanos - agedNanos >= AGE_EVERY_NANOS) {
      age();
    }
    if (changed && nowNanos >= nextWriteNanos) {
      nextWriteNanos = nowNanos + entries.size() * ENTRY_BYTES / 1024 * SPACING_NANOS;
      if (disks.lineage.replaceRoll(toNote())) {
        changed = false;
        version++;
      }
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

  private ByteBuffer toNote() {
    ByteBuffer note = ByteBuffer.allocate((entries.size() + 1) * ENTRY_BYTES);
    write(note, self, new Listing(disks.lineage.name(), false, admitted ? 0 : NOT_ADMITTED));
    entries.forEach((name, entry) -> write(note, name, entry.listing));
    return note.flip();
  }

  private static void write(ByteBuffer note, long name, Listing listing) {
    note.putLong(name)
        .putInt(listing.lineage)
        .putChar((char) (listing.hasDisk ? 1 : 0))
        .putChar((char) listing.minutes);
  }
}
