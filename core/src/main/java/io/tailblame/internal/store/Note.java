package io.tailblame.internal.store;

import java.nio.ByteBuffer;

/**
 * A string of bytes that outlives the process, as the entries beside it do. A process that is
 * killed during a call leaves the string as it was before that call, or as it would be after. Any
 * thread may call.
 */
public interface Note {
  /** The note of a store whose memory ends with its process. It takes everything, and is empty. */
  Note NONE = new Note() {};

  /** What a note is about. The order is part of the {@linkplain Annex#LAYOUT layout}. */
  enum Topic {
    /** The backend's name, which the store keeps. */
    NAME(0),
    /** The dictionary that values are packed with, likewise. */
    DICTIONARY(0),
    /** What eviction has learned, likewise. */
    DEMAND(4),
    /** What would show the entries to be fresh. */
    PROOF(0),
    /** The changes to groups that stamps do not show yet. */
    GROUPS(2),
    /** The drops that the entries have heard. */
    DROPS(1),
    /** The keys behind the miss curves. */
    SAMPLES(5),
    /** The servers that may have drops to tell. It is the whole store's. */
    PEERS(1),
    /** The keys that the backend may be at work on. */
    FETCHES(3);

    /** Notes share their room. This one leaves so many sixteenths of it for those that matter. */
    final int leavesSixteenths;

    Topic(int leavesSixteenths) {
      this.leavesSixteenths = leavesSixteenths;
    }
  }

  default int length() {
    return 0;
  }

  default ByteBuffer read() {
    return ByteBuffer.allocate(0);
  }

  /** Adds the bytes that remain in a heap buffer, or returns false if there is no room for them. */
  default boolean append(ByteBuffer bytes) {
    return true;
  }

  /** Does the same in the place of all that it has. There must be room for old and new together. */
  default boolean replace(ByteBuffer bytes) {
    return true;
  }

  default void clear() {}
}
