package io.tailblame.internal.peer;

import org.jspecify.annotations.Nullable;

/** The asks that may yet be answered. Ids are consecutive, so it is a ring. Not thread-safe. */
final class AskTable {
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
