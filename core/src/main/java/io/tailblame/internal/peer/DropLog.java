package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest drops that this server has to pass on, by backend. Guarded by the pool's lock. */
@SuppressWarnings("EnumOrdinal") // A change of order is a new peer format.
final class DropLog {
  private static final int MAX_BYTES = 4 << 20;

  /** What a drop takes of the heap, beyond its key. */
  private static final int DROP_BYTES = 128;

  /** What {@link Drop#write} adds to its key. */
  private static final int WRITTEN_BYTES = Short.BYTES + Long.BYTES + 1;

  /** By then, the servers that heard at once will soon store a home's value again. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(500);

  /** How a drop came to be in the log, in the order of their numbers on the wire. */
  enum Cause {
    CALLED,
    /** It is made again for a peer that heard late, and is not itself repeated. */
    REPEATED,
    /** It came from another cell, and goes no further than this one. */
    IMPORTED,
    /** It is another cell's repeat. If this cell repeated it too, it would echo between them. */
    IMPORTED_REPEAT
  }

  /**
   * One drop.
   *
   * @param nanos when it came into this cell
   * @param madeNanos when it was made, which is earlier if that was in another cell
   */
  record Drop(Key key, long nanos, long madeNanos, Cause cause) {
    Drop(Key key, long nanos, Cause cause) {
      this(key, nanos, nanos, cause);
    }

    /** Returns whether it must be made again, if a home that held its key hears no sooner. */
    boolean needsRepeat(long nowNanos) {
      return !isRepeat() && nowNanos - nanos > LATE_NANOS;
    }

    boolean isRepeat() {
      return cause == Cause.REPEATED || cause == Cause.IMPORTED_REPEAT;
    }

    boolean goesTo(Peer peer) {
      return cause == Cause.CALLED || cause == Cause.REPEATED || !peer.isCell();
    }

    void write(Frame frame, long nowNanos) {
      frame.putKey(key).putLong(nowNanos - nanos);
      frame.room(1).put((byte) cause.ordinal());
    }
  }

  /** How far one peer has got with one section. */
  static final class Cursor {
    long sent;
    long heard;

    /** Those up to here have been lodged with {@link Deputies}, if the peer had not heard them. */
    long lodged;

    /** Those up to here were lost before they could be lodged, and no deputy has been told so. */
    long skipped;

    long waitingSinceNanos;
    boolean silent;

    /** It should by now have heard those up to here. */
    long due;

    /** Those up to here were made before this server knew of the peer. */
    long madeBeforeMet;

    /** The peer's entries that have heard, or 0 before its first answer. */
    long cacheId;

    /** The ranges past {@link #heard} whose frames overtook an earlier frame. */
    private final NavigableMap<Long, Long> heardEarly = new TreeMap<>();

    Cursor(long start) {
      sent = start;
      heard = start;
      madeBeforeMet = start;
    }

    boolean isOverdue() {
      return heard < due;
    }

    /** Takes the peer's word that it has heard a range, and returns whether that is progress. */
    boolean acknowledge(long after, long through) {
      long before = heard;
      if (after < through && through <= sent) {
        heardEarly.merge(after, through, Math::max);
      }
      while (!heardEarly.isEmpty() && heardEarly.firstKey() <= heard) {
        heard = Math.max(heard, heardEarly.pollFirstEntry().getValue());
      }
      sent = Math.max(sent, heard);
      return heard > before;
    }
  }

  /** One backend's drops, numbered in order. */
  static final class Section {
    /** The backend's {@link PooledBackend#nameId}, or the id that came with drops for others. */
    final long backendId;

    /** What a peer that does not know format 4 calls the backend. */
    long datasetId;

    /** The number before its first drop. */
    final long start;

    private final NavigableMap<Long, Drop> drops = new TreeMap<>();

    /** The number of the newest drop. */
    long newest;

    /** The number and the time of the newest drop that is no longer here. */
    long lost;

    long lostNanos;

    private Section(long backendId, long start) {
      this.backendId = backendId;
      this.datasetId = backendId;
      this.start = start;
      this.newest = start;
      this.lost = start;
    }

    long idFor(Peer peer) {
      return peer.knowsFormatFour() ? backendId : datasetId;
    }

    /** Returns the cursor of a server that is not known to have heard any. */
    Cursor cursorOfStranger() {
      Cursor cursor = new Cursor(start);
      cursor.madeBeforeMet = newest;
      return cursor;
    }

    /** Returns the cursor of one who is owed only the drops since this instant. */
    Cursor cursorSince(long nanos) {
      long owed =
          drops.descendingMap().values().stream().takeWhile(it -> it.nanos >= nanos).count();
      return new Cursor(newest - owed);
    }

    /** Counts drops that an earlier process had already lost, if it has had none of its own. */
    void beginAfter(long count, long nanos) {
      if (newest == start) {
        newest += count;
        lost = newest;
        lostNanos = nanos;
      }
    }

    @Nullable Drop get(long number) {
      return drops.get(number);
    }

    /** Returns the first drops that are here after this number. */
    List<Drop> after(long number, int most) {
      return List.copyOf(drops.subMap(number, false, Math.max(number, lost) + most, true).values());
    }
  }

  private final long start;
  private final Map<Long, Section> sections = new LinkedHashMap<>();

  /** Each drop's section, oldest drop first. */
  private final Deque<Section> order = new ArrayDeque<>();

  private int bytes;

  /** Numbers drops from a random point, so that no two logs' are confused. */
  DropLog(long random) {
    this.start = random >>> 2;
  }

  Section open(long backendId) {
    return sections.computeIfAbsent(backendId, id -> new Section(id, start));
  }

  Section open(PooledBackend backend) {
    Section section = open(backend.nameId);
    section.datasetId = backend.id;
    return section;
  }

  /** Opens the section for an id that a peer gave, whether or not this server has that backend. */
  Section open(long id, BackendTable backends) {
    PooledBackend backend = backends.forDrops(id);
    return backend == null ? open(id) : open(backend);
  }

  void add(Section section, Key key, Cause cause, long nanos, long madeNanos) {
    section.drops.put(++section.newest, new Drop(Key.wrap(key.toBytes()), nanos, madeNanos, cause));
    order.add(section);
    bytes += DROP_BYTES + key.length();
    while (bytes > MAX_BYTES) {
      loseOldest();
    }
  }

  /** Loses drops until the rest take no more than this once they are written. */
  void trimToWritten(int mostBytes) {
    while (bytes - order.size() * (DROP_BYTES - WRITTEN_BYTES) > mostBytes) {
      loseOldest();
    }
  }

  private void loseOldest() {
    Section oldest = order.remove();
    Drop drop = oldest.drops.pollFirstEntry().getValue();
    oldest.lost++;
    oldest.lostNanos = drop.nanos();
    bytes -= DROP_BYTES + drop.key().length();
  }

  /** Adds what {@link Drop#write} wrote. */
  void read(Section section, ByteBuffer in, long nowNanos) {
    Key key = Frame.readKey(in);
    long nanos = nowNanos - in.getLong();
    int cause = in.get();
    if (cause < 0 || cause >= Cause.values().length) {
      throw new IllegalArgumentException("a drop is damaged");
    }
    add(section, key, Cause.values()[cause], nanos, nanos);
  }

  @Nullable Section section(long backendId) {
    return sections.get(backendId);
  }

  /** Returns the section that has either id, if this number is one of its own. */
  @Nullable Section section(long backendId, long number) {
    Section section = sections.get(backendId);
    if (section == null) {
      section = sections().stream().filter(it -> it.datasetId == backendId).findAny().orElse(null);
    }
    return section != null && start <= number && number <= section.newest ? section : null;
  }

  Collection<Section> sections() {
    return sections.values();
  }
}
