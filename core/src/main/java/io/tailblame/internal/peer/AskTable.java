package io.tailblame.internal.peer;

import org.jspecify.annotations.Nullable;

/** The asks that may yet be answered. Ids are consecutive, so it is a ring. Not thread-safe. */
final class AskTable {
  private static final int INDEX_BITS = Integer.numberOfTrailingZeros(Frame.MAX_KEYS);

  /**
   * By a key's hash, the latest ask for it and the key's place there. It is only a hint, which is
   * checked on use, so nothing is ever removed. A collision costs one more ask.
   */
  private final int[] latest = new int[4096];

  private @Nullable Ask[] ring = new Ask[64];
  private long oldestId;
  private long nextId;

  /** Takes a random first id, so that no id is used again by a later run of this server. */
  AskTable(long firstId) {
    oldestId = firstId;
    nextId = firstId;
  }

  Ask open(MessageKind kind, Peer peer, long nowNanos) {
    if (nextId - oldestId == ring.length) {
      @Nullable Ask[] larger = new Ask[2 * ring.length];
      for (long id = oldestId; id != nextId; id++) {
        larger[(int) id & (larger.length - 1)] = ring[place(id)];
      }
      ring = larger;
    }
    Ask ask = new Ask(nextId++, kind, peer, nowNanos);
    ring[place(ask.id)] = ask;
    return ask;
  }

  @Nullable Ask get(long id) {
    Ask ask = ring[place(id)];
    return ask != null && ask.id == id ? ask : null;
  }

  /** Notes that the last search of an ask may be followed. */
  void noteLeader(Ask ask, Search search) {
    latest[slotOf(search)] = (int) ask.id << INDEX_BITS | (ask.size - 1);
  }

  /** Returns whether a search now follows an ask for its key that a peer has yet to answer. */
  boolean follow(Peer peer, Search search, long nowNanos) {
    int hint = latest[slotOf(search)];
    Ask ask = ring[place(hint >>> INDEX_BITS)];
    return ask != null
        && ask.peer == peer
        && ask.follow(hint & (Frame.MAX_KEYS - 1), search, nowNanos);
  }

  private int slotOf(Search search) {
    return (int) (search.key.hash() ^ search.pooled.id) & (latest.length - 1);
  }

  void remove(Ask ask) {
    ring[place(ask.id)] = null;
    while (oldestId != nextId && ring[place(oldestId)] == null) {
      oldestId++;
    }
  }

  /** Lets go of the searches that have ended, each of which holds on to its whole page. */
  void sweep(long nowNanos) {
    for (long id = oldestId; id != nextId; id++) {
      Ask ask = ring[place(id)];
      if (ask != null && !ask.awaited && !ask.stillWanted(nowNanos)) {
        remove(ask);
      }
    }
  }

  private int place(long id) {
    return (int) id & (ring.length - 1);
  }
}
