package io.tailblame.lab.backend;

import io.netty.buffer.ByteBuf;

/**
 * What follows a value's heading. A hash of the backend, key and version chooses its bytes, so a
 * value spliced from two others is caught. Any thread may call it.
 */
interface Filling {
  /** Returns what goes before the heading. */
  String opening();

  /** Writes this many bytes, or the fewest that can end a value if that is more. */
  void write(long hash, int length, ByteBuf out);

  /** Returns whether these are the bytes that {@link #write} writes. */
  boolean matches(long hash, int length, byte[] bytes, int from, int to);
}
