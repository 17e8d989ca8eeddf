package io.tailblame.disk;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;

/**
 * A map from 64-bit hashes to {@link Slot}s, off the heap. For one thread at a time.
 *
 * <p>It is an extendible hash table. A hash's low bits pick a page of 256 slots, and its top byte
 * picks where probing starts. A full page splits in two, so growth never pauses a caller for long
 * and leaves no garbage.
 *
 * <p>Clearing a shelf touches no page. Clearings are numbered, and a page catches up with them just
 * before a caller could tell the difference: when it seems full, or a cleared shelf's slot in it is
 * to be read or written.
 */
final class Index {
  interface Filter {
    boolean test(long hash, long slot);
  }

  static final int PAGE_SLOTS = 256;
  private static final int PAGE_WORDS = 2 * PAGE_SLOTS;
  private static final int FULL = PAGE_SLOTS * 7 / 8;
  private static final int CHUNK_PAGES = 8;
  private static final int CHUNK_BYTES = CHUNK_PAGES * PAGE_WORDS * Long.BYTES;

  private final long maxPages;
  private final IntFunction<ByteBuffer> allocator;
  private final List<LongBuffer> chunks = new ArrayList<>();
  private final List<Page> pages = new ArrayList<>();
  private final long[] splitting = new long[PAGE_WORDS];
  private Page[] directory = {};
  private long size;

  // By shelf: how many slots it has, and the number of its latest clearing.
  private final long[] sizes = new long[Slot.MAX_SHELF + 1];
  private final long[] clearedAt = new long[Slot.MAX_SHELF + 1];
  private long clearings;

  Index(long maxBytes) {
    this(maxBytes, ByteBuffer::allocateDirect);
  }

  /** Takes its memory from elsewhere. */
  Index(long maxBytes, IntFunction<ByteBuffer> allocator) {
    this.allocator = allocator;
    maxPages = Math.max(1, maxBytes / CHUNK_BYTES) * CHUNK_PAGES;
    clear();
  }

  long size() {
    return size;
  }

  long bytes() {
    return (long) chunks.size() * CHUNK_BYTES;
  }

  long get(long hash) {
    Page page = pageOf(hash);
    return page.slot(page.find(hash));
  }

  /** Returns whether there is now room to put the hash. If not, remove its {@link #victim}. */
  boolean makeRoom(long hash) {
    for (Page page = pageOf(hash); isFull(page); page = pageOf(hash)) {
      if (get(hash) != Slot.NONE) {
        return true;
      }
      // The second limit keeps hashes that share their low bits from swelling the directory.
      if (pages.size() >= maxPages || 1L << page.depth > 16L * pages.size()) {
        return false;
      }
      split(page, hash);
    }
    return true;
  }

  private boolean isFull(Page page) {
    return page.count >= FULL && caughtUp(page).count >= FULL;
  }

  /**
   * Returns the hash with the highest rank in so many places of this hash's full page.
   *
   * @param places more than an eighth of a page, which is how much of it is empty
   */
  long victim(long hash, int places, LongUnaryOperator rankOfSlot) {
    Page page = pageOf(hash);
    int first = places == PAGE_SLOTS ? 0 : Page.home(hash);
    long victim = 0;
    long highest = Long.MIN_VALUE;
    for (int place = 0; place < places; place++) {
      int at = Page.wrap(first + place);
      long rank = page.slot(at) == Slot.NONE ? highest : rankOfSlot.applyAsLong(page.slot(at));
      if (rank > highest) {
        highest = rank;
        victim = page.hash(at);
      }
    }
    return victim;
  }

  /** Returns the slot that it replaces. A new hash must have room. */
  long put(long hash, long slot) {
    long old = caughtUpFor(slot, pageOf(hash)).put(hash, slot);
    count(old, -1);
    count(slot, 1);
    return old;
  }

  /** Returns the slot that it removes. */
  long remove(long hash) {
    Page page = pageOf(hash);
    int at = page.find(hash);
    long old = page.slot(at);
    if (old != Slot.NONE) {
      page.vacate(at);
      count(old, -1);
    }
    return old;
  }

  /**
   * Removes one page's slots that match, or returns false if there is no such page. A walk up from
   * page 0 meets every slot that was there at its start, whatever is done between its steps. A slot
   * that is kept may be tested twice.
   */
  boolean removeIf(int page, Filter filter) {
    if (page >= pages.size()) {
      return false;
    }
    caughtUp(pages.get(page)).removeIf((hash, slot) -> filter.test(hash, slot) && count(slot, -1));
    return true;
  }

  /** Removes a shelf's slots, in constant time. */
  void clear(int shelf) {
    if (shelf <= Slot.MAX_SHELF && sizes[shelf] > 0) {
      clearedAt[shelf] = ++clearings;
      size -= sizes[shelf];
      sizes[shelf] = 0;
    }
  }

  void clear() {
    pages.clear();
    directory = new Page[] {newPage(0)};
    size = 0;
    Arrays.fill(sizes, 0);
  }

  private boolean count(long slot, int times) {
    if (slot != Slot.NONE) {
      size += times;
      sizes[Slot.shelf(slot)] += times;
    }
    return slot != Slot.NONE;
  }

  private Page pageOf(long hash) {
    Page page = directory[(int) hash & (directory.length - 1)];
    return page.clearings == clearings ? page : caughtUpFor(page.slot(page.find(hash)), page);
  }

  private Page caughtUpFor(long slot, Page page) {
    return clearedAt[Slot.shelf(slot)] > page.clearings ? caughtUp(page) : page;
  }

  private Page caughtUp(Page page) {
    long seen = page.clearings;
    if (seen != clearings) {
      page.removeIf((hash, slot) -> clearedAt[Slot.shelf(slot)] > seen);
      page.clearings = clearings;
    }
    return page;
  }

  private Page newPage(int depth) {
    int number = pages.size();
    if (number / CHUNK_PAGES == chunks.size()) {
      chunks.add(allocator.apply(CHUNK_BYTES).order(ByteOrder.nativeOrder()).asLongBuffer());
    }
    Page page = new Page(chunks.get(number / CHUNK_PAGES), number % CHUNK_PAGES * PAGE_WORDS);
    page.empty(depth);
    page.clearings = clearings;
    pages.add(page);
    return page;
  }

  private void split(Page page, long hash) {
    int bit = 1 << page.depth;
    if (bit == directory.length) {
      directory = Arrays.copyOf(directory, 2 * bit);
      System.arraycopy(directory, 0, directory, bit, bit);
    }
    Page sibling = newPage(page.depth + 1);
    for (int at = ((int) hash & (bit - 1)) | bit; at < directory.length; at += 2 * bit) {
      directory[at] = sibling;
    }
    page.words.get(page.base, splitting);
    page.empty(sibling.depth);
    for (int word = 0; word < PAGE_WORDS; word += 2) {
      if (splitting[word + 1] != Slot.NONE) {
        pageOf(splitting[word]).put(splitting[word], splitting[word + 1]);
      }
    }
  }

  /** A table with linear probing, whose hashes agree in their lowest {@code depth} bits. */
  private static final class Page {
    private static final long[] ZEROS = new long[PAGE_WORDS];

    final LongBuffer words;
    final int base;
    int depth;
    int count;

    /** How many clearings it has caught up with. */
    long clearings;

    Page(LongBuffer words, int base) {
      this.words = words;
      this.base = base;
    }

    void empty(int newDepth) {
      words.put(base, ZEROS);
      depth = newDepth;
      count = 0;
    }

    long hash(int at) {
      return words.get(base + 2 * at);
    }

    long slot(int at) {
      return words.get(base + 2 * at + 1);
    }

    /** Returns where the hash is, or where it would go. */
    int find(long hash) {
      int at = home(hash);
      while (slot(at) != Slot.NONE && hash(at) != hash) {
        at = wrap(at + 1);
      }
      return at;
    }

    long put(long hash, long slot) {
      int at = find(hash);
      long old = slot(at);
      count += old == Slot.NONE ? 1 : 0;
      set(at, hash, slot);
      return old;
    }

    void removeIf(Filter filter) {
      for (int at = 0; at < PAGE_SLOTS; at++) {
        while (slot(at) != Slot.NONE && filter.test(hash(at), slot(at))) {
          vacate(at);
        }
      }
    }

    /** Empties a place, and moves back the slots that had probed past it. */
    void vacate(int place) {
      int hole = place;
      for (int at = wrap(hole + 1); slot(at) != Slot.NONE; at = wrap(at + 1)) {
        if (wrap(at - home(hash(at))) >= wrap(at - hole)) {
          set(hole, hash(at), slot(at));
          hole = at;
        }
      }
      set(hole, 0, Slot.NONE);
      count--;
    }

    private void set(int at, long hash, long slot) {
      words.put(base + 2 * at, hash).put(base + 2 * at + 1, slot);
    }

    private static int home(long hash) {
      return (int) (hash >>> (Long.SIZE - Byte.SIZE));
    }

    private static int wrap(int at) {
      return at & (PAGE_SLOTS - 1);
    }
  }
}
