package io.tailblame.disk;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One backend's values and notes on a {@link Disk}, whose rules apply. A shelf holds at most one
 * value for each {@link Key#hash}. A note is a string of bytes under a topic, from 0 to 255, and
 * lasts until it is replaced.
 */
public interface Shelf {
  /** The longest stamp. */
  int MAX_STAMP_BYTES = 255;

  /**
   * A value as it was put, with its version, encoding and size.
   *
   * @param stamp the caller's own bytes
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Found(Value value, byte[] stamp) {}

  /**
   * Offers a value, and returns whether it was taken. It is declined if it is too large, or if the
   * queue or the budget is spent. The key's older value is gone either way. The value can be read
   * at once. Nothing is copied or encrypted on this thread, so nobody may change the arguments.
   */
  boolean put(Key key, Value value, byte[] stamp);

  /** Removes the value whose key has that {@link Key#hash}, and returns whether there was one. */
  boolean remove(long keyHash);

  /** Returns whether it has a value whose key has that hash. A read may still find nothing. */
  boolean mayHold(long keyHash);

  /**
   * Starts a read, or returns false if there is no value, or the device is too busy or too slow.
   *
   * @param done is called once if this returns true, within about {@link
   *     DiskSettings#patienceNanos}. It gets null if the value is late, is damaged, has another
   *     key, or was removed or replaced before the read ended.
   */
  boolean read(Key key, Consumer<@Nullable Found> done);

  /** Removes every value, in constant time. Notes stay. */
  void clear();

  /** Returns the space that its values take on the device, apart from those still in the queue. */
  long bytes();

  /** Returns a copy of a note, which starts with no bytes. */
  ByteBuffer note(int topic);

  /**
   * Adds a copy of the remaining bytes to a note. It returns false, and changes nothing, only if
   * the disk's notes together would pass a hundredth of its size, or 10 MB. Notes count against the
   * budget, but are never refused for it.
   */
  boolean appendToNote(int topic, ByteBuffer bytes);

  /** Does the same in the place of all that the note has. A shorter note is never refused. */
  boolean replaceNote(int topic, ByteBuffer bytes);
}
