package io.tailblame.lab.load;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledged writes, in order, for each {@link ReadSieve} to be told of. Thread-safe. What
 * every reader has passed is garbage.
 */
public final class WriteLog {
  private static final int CHUNK_BYTES = 64 << 10;

  /** A place in the log. Its bytes are the writes up to the next place, once there is one. */
  static final class Place {
    private byte[] bytes = {};
    private @Nullable Place next;
  }

  private final ByteBuf open = Unpooled.buffer();
  private Place end = new Place();

  synchronized void add(int backend, long id, long version) {
    Wire.writeCount(open, backend);
    Numbers.write(open, id);
    Numbers.write(open, version);
    if (open.readableBytes() > CHUNK_BYTES) {
      seal();
    }
  }

  synchronized Place end() {
    seal();
    return end;
  }

  private void seal() {
    if (open.isReadable()) {
      Place next = new Place();
      end.bytes = ByteBufUtil.getBytes(open);
      end.next = next;
      end = next;
      open.clear();
    }
  }

  /** Copies the writes between two places that {@link #end} returned. */
  static void copy(Place from, Place to, ByteBuf out) {
    for (Place at = from; !at.equals(to); at = requireNonNull(at.next)) {
      out.writeBytes(at.bytes);
    }
  }

  /** Takes one write. */
  interface Reader {
    void written(int backend, long id, long version);
  }

  static void read(ByteBuf in, Reader reader) {
    while (in.isReadable()) {
      reader.written(Wire.readCount(in, Integer.MAX_VALUE), Numbers.read(in), Numbers.read(in));
    }
  }
}
