package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.policy.Allocation;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A fixed capacity, split among backends. Neither the targets nor the bytes held ever sum to more
 * than that capacity. Any thread may call any method.
 */
public interface Store {
  long capacityBytes();

  /** Returns an empty partition for a backend that has no open one. */
  Partition open(String backend);

  /**
   * Opens a backend's partition with the entries and notes that the last process left, if there are
   * any. Their stamps mean what they did in that process.
   */
  default Partition reopen(String backend) {
    return open(backend);
  }

  /** Returns the whole store's note on a topic, which starts as the last process left it. */
  default Note note(Note.Topic topic) {
    return Note.NONE;
  }

  /** Returns the last process's notes on a topic, for each backend that has not been opened. */
  default Map<String, ByteBuffer> unopenedNotes(Note.Topic topic) {
    return Map.of();
  }

  /** Clears those notes, of the backends whose names pass a test. */
  default void clearUnopenedNotes(Note.Topic topic, Predicate<String> backends) {}

  /** Says that the process has run for so long that a crash would not be its cache's doing. */
  default void passTrial() {}

  /** Replaces the split, which starts as {@link Allocation#SHARED}. It also binds later opens. */
  void allocate(Allocation allocation);

  /**
   * Hints that the first {@code count} keys are about to be read, each from the partition of this
   * store at the same index, so that their waits for memory can overlap. It changes no result.
   */
  default void warm(Partition[] partitions, Key[] keys, int count) {}

  /** Starts a walk over the entries of all backends. A store may decline, and give none. */
  default Scan scan() {
    return scan(backend -> true);
  }

  /** Starts such a walk over the entries of the backends whose names are accepted. */
  default Scan scan(Predicate<String> backends) {
    return Scan.EMPTY;
  }

  /** Returns what each open partition holds, all at one instant. */
  Map<String, Usage> usage();
}
