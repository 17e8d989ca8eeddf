package io.tailblame.lab.load;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;

/** Writes numbers from 0 to 2^62, in few bytes if they are small. */
final class Numbers {
  private Numbers() {}

  static void write(ByteBuf out, long number) {
    Wire.writeCount(out, (int) (number >>> 31));
    Wire.writeCount(out, (int) (number & Integer.MAX_VALUE));
  }

  static long read(ByteBuf in) {
    return (long) Wire.readCount(in, Integer.MAX_VALUE) << 31
        | Wire.readCount(in, Integer.MAX_VALUE);
  }
}
