package io.tailblame.server.sidecar;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** Turns the bytes of a reply into the messages that its channel takes, as the reply is sent. */
public interface Envelope {
  /** The length of a reply that is sent in pieces. */
  long UNKNOWN_LENGTH = -1;

  /** Sends the bytes as they are. */
  Envelope NONE = new Envelope() {};

  /** Is called before the first bytes of a reply, and of each of its pieces. */
  default void open(long lengthBytes, Consumer<Object> socket) {}

  default Object wrap(ByteBuf bytes) {
    return bytes;
  }

  /** Is called after the reply's last bytes. */
  default void close(Consumer<Object> socket) {}
}
