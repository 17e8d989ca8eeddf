package io.tailblame.cluster.link;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated connection. It delivers frames in order until it closes, and never skips one.
 * Any thread may call it, and no call blocks.
 */
public interface Link {
  /** Returns the name that the other end gave for itself. */
  String remoteName();

  /** Returns the name of the {@link Protocol} that a handshake agreed on, or else an empty text. */
  default String protocolName() {
    return "";
  }

  /** Returns the machine that this end dialled, or null if it accepted the link. */
  default @Nullable Address dialled() {
    return null;
  }

  /** Returns the newest format that both ends know, which all its frames are in. */
  int format();

  /**
   * Sends one frame, which must not be empty. Frames sent close together share one system call. A
   * link whose other end has fallen too far behind is closed instead.
   *
   * @param expectedBytes the size to allocate at first
   * @param writer appends the frame's bytes, before this call returns
   * @return false if the link is closed
   * @throws IndexOutOfBoundsException if the frame is longer than the protocol allows
   */
  default boolean send(int expectedBytes, Consumer<ByteBuf> writer) {
    ByteBuf frame = newFrame(expectedBytes);
    try {
      writer.accept(frame);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
    return send(frame);
  }

  /** Sends a frame that {@link #newFrame} began, as the other method does, and releases it. */
  boolean send(ByteBuf frame);

  /** Returns a buffer with room for this many bytes, to which a frame's are to be appended. */
  ByteBuf newFrame(int expectedBytes);

  /** Returns how much has been sent that the socket has yet to take. */
  long backlogBytes();

  /** Has the count of the bytes that arrive from now on added to a total, as each is read. */
  default void countReadsIn(LongAdder total) {}

  void close();
}
