package io.tailblame.disk;

/** A value on its way to the device. */
final class Put {
  final Entry.Stored entry;
  final byte[] shelfName;
  final Shelf.Found found;

  /** Its hash in the index. */
  final long hash;

  /** What the index has for it, unless it has ended. It changes once, when the value is placed. */
  long slot;

  Put(Entry.Stored entry, byte[] shelfName, Shelf.Found found, long hash, long slot) {
    this.entry = entry;
    this.shelfName = shelfName;
    this.found = found;
    this.hash = hash;
    this.slot = slot;
  }

  /** Returns what it takes from the budget and the queue. */
  int cost() {
    return entry.length() + entry.recordBytes();
  }
}
