package io.tailblame.internal.peer;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.tailblame.internal.freshness.Lease;
import io.tailblame.source.Wildcards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fleet's drops, as far as this server has heard them. Guarded by the pool's lock.
 *
 * <p>The drops that one process makes in one backend are a <em>stream</em>. They have the same
 * <em>numbers</em> on every server, and are heard in that order. So one number for each stream says
 * all that a server has heard. That number outlasts the keys, of which the oldest are <em>lost</em>
 * when their stream or the log is full. A <em>position</em> counts what this server has heard, of
 * all streams.
 */
final class DropLog {
  /** The most that one stream holds, so that a busy one displaces no other's drops. */
  static final int STREAM_BYTES = 4 << 20;

  private static final long MAX_BYTES =
      Math.max(STREAM_BYTES, Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32));

  /** What a drop takes of the heap, beyond its key. */
  private static final int DROP_BYTES = 128;

  /** It passes on this many streams of one backend, and remembers as many that it has retired. */
  static final int MAX_STREAMS = 8192;

  /** It passes on this many in all. A thousand servers with 20 backends have 20,000. */
  static final int MAX_STREAMS_IN_ALL = (int) Math.max(MAX_STREAMS, MAX_BYTES >> 10);

  /** A drop in the log. */
  private static final class Entry {
    final Stream stream;
    final long number;
    final long position;
    final Drop drop;
    final Chain.Link<Entry> inSection = new Chain.Link<>(this);

    Entry(Stream stream, Drop drop) {
      this.stream = stream;
      this.number = stream.newest;
      this.position = stream.position;
      this.drop = drop;
    }
  }

  /** How far a stream had been heard when it was no longer passed on. */
  record Retired(long backendId, long streamId, long newest) {}

  /** One backend's streams. */
  static final class Section {
    final long backendId;
    final DropDates dates;

    /** The one that grew last comes last. */
    final Chain<Stream> streams = new Chain<>();

    /** Its drops that are here, oldest first. */
    private final Chain<Entry> entries = new Chain<>();

    /** The stream to which this server adds. */
    @Nullable Stream own;

    private Section(long backendId, DropIndex index) {
      this.backendId = backendId;
      this.dates = new DropDates(backendId, index);
    }

    /**
     * Returns a run for each stream. The runs have the latest drops that take this much once they
     * are written, and give the others as lost.
     */
    List<DropRun> latest(int mostBytes) {
      int[] leftBytes = {mostBytes};
      List<Entry> kept =
          entries.tail(
              it -> (leftBytes[0] -= Drop.WRITTEN_BYTES + it.drop.key().length()) >= 0,
              entries.size());
      long from = kept.isEmpty() ? Long.MAX_VALUE : kept.get(0).position;
      List<DropRun> runs = new ArrayList<>();
      streams.all().forEach(stream -> runs.add(stream.from(from)));
      return runs;
    }
  }

  /** One process's drops in one backend, numbered from 1. */
  static final class Stream {
    final long id;
    final Section section;

    /** The number of the newest drop, and its position. */
    long newest;

    long position;

    /** The number of the newest drop that is no longer here, and its time. */
    long lost;

    long lostNanos = Lease.NO_EVIDENCE;

    private Deque<Entry> entries = new ArrayDeque<>(0);
    private int bytes;
    private final Chain.Link<Stream> inLog = new Chain.Link<>(this);
    private final Chain.Link<Stream> inSection = new Chain.Link<>(this);

    private Stream(long id, Section section) {
      this.id = id;
      this.section = section;
    }

    /** Returns the drops that are here after this number. */
    DropRun after(long number) {
      List<Drop> drops = new ArrayList<>();
      tail(entries, it -> it.number > number).forEach(it -> drops.add(it.drop));
      return new DropRun(
          section.backendId, id, newest - drops.size(), number < lost, lostNanos, drops);
    }

    /** Returns its drops from a position on, and gives the others as lost. */
    private DropRun from(long firstPosition) {
      List<Drop> drops = new ArrayList<>();
      long lastLostNanos = lostNanos;
      for (Iterator<Entry> back = entries.descendingIterator(); back.hasNext(); ) {
        Entry entry = back.next();
        if (entry.position < firstPosition) {
          // The rest were made before it.
          lastLostNanos = Math.max(lastLostNanos, entry.drop.madeNanos());
          break;
        }
        drops.add(entry.drop);
      }
      Collections.reverse(drops);
      long after = newest - drops.size();
      return new DropRun(section.backendId, id, after, after > 0, lastLostNanos, drops);
    }

    /** Returns a position that no drop after this number has reached. */
    long positionBefore(long number) {
      if (number < lost) {
        return 0;
      }
      Collection<Entry> rest = number == lost ? entries : tail(entries, it -> it.number > number);
      return rest.isEmpty() ? position : rest.iterator().next().position - 1;
    }
  }

  /** Tells it from every other log, of this server's earlier processes too. It is never 0. */
  final long id;

  private final SplittableRandom ids;
  private final Map<Long, Section> sections = new LinkedHashMap<>();
  private final Map<Long, Stream> streams = new HashMap<>();
  private final Chain<Stream> byPosition = new Chain<>();
  private final DropIndex index = new DropIndex();

  /** Oldest first. */
  private final Map<Long, Retired> retired = new LinkedHashMap<>();

  private long position;
  private int bytes;

  /** Takes a random seed for its id, and those of its own streams. */
  DropLog(long seed) {
    this.ids = new SplittableRandom(seed);
    this.id = ids.nextLong() | 1;
  }

  long position() {
    return position;
  }

  Section section(long backendId) {
    return sections.computeIfAbsent(backendId, unused -> new Section(backendId, index));
  }

  Collection<Section> sections() {
    return sections.values();
  }

  @Nullable Stream stream(long id) {
    return streams.get(id);
  }

  /** Returns the number up to which it has heard a stream. */
  long heard(long streamId) {
    Stream stream = streams.get(streamId);
    if (stream != null) {
      return stream.newest;
    }
    Retired ended = retired.get(streamId);
    return ended == null ? 0 : ended.newest;
  }

  Collection<Stream> grownAfter(long earlierPosition) {
    return byPosition.tail(it -> it.position > earlierPosition, byPosition.size());
  }

  /** Returns whether more than so many streams have grown after a position. */
  boolean manyGrewAfter(long earlierPosition, int count) {
    return byPosition.tail(it -> it.position > earlierPosition, count + 1).size() > count;
  }

  private static List<Entry> tail(Deque<Entry> entries, Predicate<Entry> wanted) {
    List<Entry> tail = new ArrayList<>();
    for (Iterator<Entry> back = entries.descendingIterator(); back.hasNext(); ) {
      Entry entry = back.next();
      if (!wanted.test(entry)) {
        break;
      }
      tail.add(entry);
    }
    Collections.reverse(tail);
    return tail;
  }

  /** Adds a drop of this server's, and returns its stream. */
  Stream addOwn(long backendId, Drop drop) {
    Section section = section(backendId);
    Stream own = section.own;
    if (own == null || streams.get(own.id) != own) {
      own = open(section, ids.nextLong());
      section.own = own;
    }
    append(own, drop);
    return own;
  }

  /** Adds what is new of a run, which must go past what it has heard and leave no gap. */
  void add(DropRun run, long nowNanos) {
    long heard = heard(run.streamId());
    Stream stream = streams.get(run.streamId());
    if (stream == null) {
      stream = open(section(run.backendId()), run.streamId());
    }
    long before = Math.max(heard, run.after());
    if (before > stream.newest) {
      grow(stream, before);
      if (before > heard) {
        stream.section.dates.add(position, Wildcards.EVERYTHING, Lease.NO_EVIDENCE);
      }
      loseUpTo(stream, before, before > heard ? run.lostNanos() : nowNanos);
    }
    for (Drop drop : run.dropsAfter(heard)) {
      append(stream, drop);
    }
  }

  private Stream open(Section section, long id) {
    retired.remove(id);
    if (section.streams.size() >= MAX_STREAMS) {
      retireOneOf(section);
    } else if (streams.size() >= MAX_STREAMS_IN_ALL) {
      retireOneOf(Collections.max(sections.values(), comparingInt(it -> it.streams.size())));
    }
    Stream stream = new Stream(id, section);
    streams.put(id, stream);
    return stream;
  }

  private void append(Stream stream, Drop drop) {
    grow(stream, stream.newest + 1);
    stream.section.dates.add(position, drop.key(), drop.earliestNanos());
    Entry entry = new Entry(stream, drop);
    stream.section.entries.moveLast(entry.inSection);
    stream.entries.add(entry);
    count(entry, 1);
    while (stream.bytes > STREAM_BYTES) {
      lose(stream.entries.getFirst());
    }
    while (bytes > MAX_BYTES) {
      lose(oldest());
    }
  }

  private Entry oldest() {
    Entry oldest = null;
    for (Section section : sections.values()) {
      Entry first = section.entries.size() == 0 ? null : section.entries.first();
      if (first != null && (oldest == null || first.position < oldest.position)) {
        oldest = first;
      }
    }
    return requireNonNull(oldest);
  }

  static int heapBytes(DropRun run) {
    return run.drops().stream().mapToInt(drop -> DROP_BYTES + drop.key().length()).sum();
  }

  private void count(Entry entry, int change) {
    int moreBytes = change * (DROP_BYTES + entry.drop.key().length());
    entry.stream.bytes += moreBytes;
    bytes += moreBytes;
  }

  private void grow(Stream stream, long newest) {
    stream.newest = newest;
    stream.position = ++position;
    byPosition.moveLast(stream.inLog);
    stream.section.streams.moveLast(stream.inSection);
  }

  private void lose(Entry entry) {
    loseUpTo(entry.stream, entry.number, entry.drop.madeNanos());
  }

  private void loseUpTo(Stream stream, long number, long madeNanos) {
    if (number <= stream.lost) {
      return;
    }
    stream.lost = number;

    stream.lostNanos = Math.max(stream.lostNanos, madeNanos);
    while (!stream.entries.isEmpty() && stream.entries.getFirst().number <= number) {
      Entry gone = stream.entries.removeFirst();
      stream.section.entries.remove(gone.inSection);
      count(gone, -1);
      stream.lostNanos = Math.max(stream.lostNanos, gone.drop.madeNanos());
    }
    if (stream.entries.isEmpty()) {
      stream.entries = new ArrayDeque<>(0); // A deque never shrinks its own array.
    }
  }

  /**
   * Stops passing on the stream of a backend that has been still for longest. A server that missed
   * its end was away for the next stream's too. So that one loses all its drops, which makes such a
   * server give up its entries.
   */
  private void retireOneOf(Section section) {
    Stream gone = section.streams.first();
    section.streams.remove(gone.inSection);
    streams.remove(gone.id);
    byPosition.remove(gone.inLog);
    loseUpTo(gone, gone.newest, gone.lostNanos);
    if (section.streams.size() > 0) {
      Stream next = section.streams.first();
      next.lostNanos = Math.max(next.lostNanos, gone.lostNanos);
      loseUpTo(next, next.newest, gone.lostNanos);
    }
    retire(new Retired(section.backendId, gone.id, gone.newest));
  }

  void retire(Retired stream) {
    retired.put(stream.streamId, stream);
    if (retired.size() > MAX_STREAMS) {
      retired.remove(retired.keySet().iterator().next());
    }
  }

  List<Retired> retiredOf(Section section) {
    return retired.values().stream().filter(it -> it.backendId == section.backendId).toList();
  }
}
