package io.tailblame.disk;

import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A fixed run of bytes, and a worker that runs tasks one at a time, in order. Any thread may call.
 * No call blocks, and none runs its callback before it returns. A device that hangs never calls
 * back, but its worker goes on.
 */
public interface Device extends Executor {
  /** A write's position and length are multiples of this. */
  int BLOCK = 4096;

  long sizeBytes();

  /**
   * Reads any range.
   *
   * @param done gets a heap buffer that lasts only for the call, or null if the read failed. It may
   *     run on any of the device's threads.
   */
  void read(long position, int length, Consumer<@Nullable ByteBuffer> done);

  /**
   * Writes the buffer's remaining bytes, which the caller leaves alone until it is done. Until a
   * flush, a power cut may lose any of their sectors.
   *
   * @param done is told on the worker whether it worked
   */
  void write(long position, ByteBuffer bytes, Consumer<Boolean> done);

  /** Makes the writes that are done durable, and tells {@code done} in the same way. */
  void flush(Consumer<Boolean> done);

  /** Makes every byte zero, durably, by a means that may work when writes do not. */
  void erase(Consumer<Boolean> done);

  /** Lets go of the device, and alone may block. Calls that are under way may never end. */
  void close();
}
