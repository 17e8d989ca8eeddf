package io.tailblame.server.sidecar;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's {@code close_notify} from the TLS engine until its requests have been answered.
 * Netty's engine for BoringSSL closes both directions when it reads one.
 *
 * <p>TLS 1.3 hides a record's type, so a goodbye is known only by its length, and by being the last
 * to arrive. A request in a record of that length looks the same, and merely waits for the replies
 * before it.
 */
final class TlsGoodbye extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 5;
  private static final int LENGTH_AT = 3;
  private static final byte ALERT = 21;

  /** An alert, its type, and the cipher's tag. */
  private static final int HIDDEN_ALERT_BYTES = 2 + 1 + 16;

  /** Java pads every record by 16 bytes. */
  private static final int PADDED_ALERT_BYTES = HIDDEN_ALERT_BYTES + 16;

  private final BooleanSupplier answering;
  private final Runnable inputEnded;

  /** How much of the current record has yet to be passed on. */
  private int owedBytes;

  private @Nullable ChannelHandlerContext holding;

  private boolean holdsEnd;

  /** Takes what to tell at once if the input ends behind a record that it holds. */
  TlsGoodbye(BooleanSupplier answering, Runnable inputEnded) {
    this.inputEnded = inputEnded;
    this.answering = answering;
  }

  boolean isHolding() {
    return holding != null;
  }

  /** Passes on what it holds, unless there are requests to answer. */
  void reconsider() {
    ChannelHandlerContext context = holding;
    if (context != null) {
      context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
      if (holdsEnd && holding == null) {
        holdsEnd = false;
        context.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    }
  }

  /** The end of the input must not pass a record that may be a request. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent && holding != null) {
      holdsEnd = true;
      HalfClose.keepWritable(context.channel());
      inputEnded.run();
    } else {
      super.userEventTriggered(context, event);
    }
  }

  /** What comes before a goodbye is passed on by itself, so that its requests are seen first. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    holding = null;
    int end = in.readerIndex() + owedBytes;
    while (end + HEADER_BYTES <= in.writerIndex()) {
      int length = in.getUnsignedShort(end + LENGTH_AT);
      boolean mayBeGoodbye =
          (in.getByte(end) == ALERT || length == HIDDEN_ALERT_BYTES || length == PADDED_ALERT_BYTES)
              && end + HEADER_BYTES + length >= in.writerIndex();
      if (mayBeGoodbye && end > in.readerIndex()) {
        break;
      }
      if (mayBeGoodbye && answering.getAsBoolean()) {
        holding = context;
        return;
      }
      end += HEADER_BYTES + length;
    }
    owedBytes = Math.max(0, end - in.writerIndex());
    if (end > in.readerIndex()) {
      out.add(in.readRetainedSlice(end - owedBytes - in.readerIndex()));
    }
  }
}
