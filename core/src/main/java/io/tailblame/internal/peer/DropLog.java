package io.tailblame.internal.peer;

import io.tailblame.data.Key;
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
final class DropLog {
  private static final int MAX_BYTES = 4 << 20;

  /** What a drop takes of the heap, beyond its key. */
  private static final int DROP_BYTES = 128;

  /** A repeat is made for a peer that heard late, and is not itself repeated. */
  record Drop(Key key, long nanos, boolean repeat) {}

  /** How far one peer has got with one section. */
  static final class Cursor {
    long sent;
    long heard;

    /** Those up to here have been lodged with {@link Deputies}, if the peer had not heard them. */
    long lodged;

    long waitingSinceNanos;
    boolean silent;

    /** It should by now have heard those up to here. */
    long due;

    Cursor(long start) {
      sent = start;
      heard = start;
    }
  }

  /** One backend's drops, numbered in order. */
  static final class Section {
    final long backendId;
    private final NavigableMap<Long, Drop> drops = new TreeMap<>();

    /** The number of the newest drop. */
    long newest;

    /** The number and the time of the newest drop that is no longer here. */
    long lost;

    long lostNanos;

    private Section(long backendId, long start) {
      this.backendId = backendId;
      this.newest = start;
      this.lost = start;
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

  Section add(long backendId, Key key, boolean repeat, long nanos) {
    Section section = open(backendId);
    section.drops.put(++section.newest, new Drop(Key.wrap(key.toBytes()), nanos, repeat));
    order.add(section);
    bytes += DROP_BYTES + key.length();
    while (bytes > MAX_BYTES) {
      Section oldest = order.remove();
      Drop drop = oldest.drops.pollFirstEntry().getValue();
      oldest.lost++;
      oldest.lostNanos = drop.nanos();
      bytes -= DROP_BYTES + drop.key().length();
    }
    return section;
  }

  @Nullable Section section(long backendId) {
    return sections.get(backendId);
  }

  /** Returns the backend's section, if this number is one of its own. */
  @Nullable Section section(long backendId, long number) {
    Section section = sections.get(backendId);
    return section != null && start <= number && number <= section.newest ? section : null;
  }

  Collection<Section> sections() {
    return sections.values();
  }
}
