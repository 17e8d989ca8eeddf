package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskShare.Reason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One backend's part of this server's disk, as a stop on a miss's route. Any thread may call. */
public interface DiskStop {
  /** That of a server with no disk. */
  DiskStop NONE = new DiskStop() {};

  /** Returns false if the server has no disk, or keeps none of this backend's values there. */
  default boolean exists() {
    return false;
  }

  /** Returns whether the disk has a value for the key that the feed renews. It does no I/O. */
  default boolean mayHold(Key key) {
    return false;
  }

  /**
   * Starts a read, or returns false if that could give no value with evidence from {@code
   * oldestNanos} on. It does not block.
   *
   * @param then is given the value, or null if there is none within the disk's short patience. That
   *     happens once, never inside this call, and with no lock held.
   */
  default boolean read(Key key, long oldestNanos, Consumer<@Nullable Evidenced> then) {
    return false;
  }

  /** Returns whether a value of this size would be written for such a reason. */
  default boolean wants(int sizeBytes, Reason reason) {
    return false;
  }

  /** Offers a peer's value that memory is not offered. */
  default void offer(Key key, Evidenced arrival, Reason reason) {}
}
