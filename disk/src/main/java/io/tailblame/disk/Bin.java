package io.tailblame.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** What {@link Contents} knows of one shelf. */
final class Bin {
  /** A shelf that a caller has asked for. Until then a shelf is known only by its id. */
  @SuppressWarnings("ArrayRecordComponent")
  record Claim(byte[] name, Keeper keeper) {
    Claim(String name, Keeper keeper) {
      this(name.getBytes(UTF_8), keeper);
    }
  }

  /** A keyed hash of its name, which stands for it on the device. */
  final long id;

  /** What stands for it in this process's slots. Past {@link Slot#MAX_SHELF} it holds no values. */
  final int number;

  volatile @Nullable Claim claim;

  /** Changes only under the lock of the contents. */
  long bytes;

  Bin(long id, int number) {
    this.id = id;
    this.number = number;
  }

  /** Returns a key's hash in the index. The id is secret, so nobody can aim keys at one page. */
  long hashOf(long keyHash) {
    long hash = keyHash ^ id;
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return hash ^ (hash >>> 31);
  }
}
