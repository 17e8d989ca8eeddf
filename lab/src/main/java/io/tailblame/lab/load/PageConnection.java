package io.tailblame.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import io.tailblame.data.Value;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.Resp;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one {@code MGET} at a time, and judges each element of the reply as it arrives. For its
 * event loop only.
 *
 * <p>A page that is long overdue is scored as failed, but its connection stays open for a while: a
 * reply from a server that has just woken is the likeliest of all to be stale.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class PageConnection extends ByteToMessageDecoder {
  private static final long GIVE_UP_AFTER_DEADLINE_NANOS = SECONDS.toNanos(3);
  private static final long HANG_UP_NANOS = SECONDS.toNanos(30);
  private static final int USUAL_NAME_BYTES = 32;
  private static final int BEFORE_ARRAY = -1;
  private static final long NOT_A_NUMBER = Long.MIN_VALUE;

  private final Lane lane;
  private final Judge judge;
  private final int server;
  private @Nullable String unsentSecret;
  private boolean awaitingAuth;
  private @Nullable ChannelHandlerContext context;
  private @Nullable Flight flight;
  private @Nullable Future<?> timer;
  private boolean scored;
  private int lookup;
  private int answered;

  PageConnection(Lane lane, Judge judge, int server, @Nullable String secret) {
    this.lane = lane;
    this.judge = judge;
    this.server = server;
    this.unsentSecret = secret;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  void send(PageRequest page) {
    ChannelHandlerContext channel = requireNonNull(context);
    ByteBuf out = channel.alloc().ioBuffer(USUAL_NAME_BYTES * (page.lookups() + 1));
    if (unsentSecret != null) {
      out.writeBytes(Resp.request(List.of("AUTH", unsentSecret)));
      unsentSecret = null;
      awaitingAuth = true;
    }
    out.writeCharSequence("*" + (page.lookups() + 1) + "\r\n$4\r\nMGET\r\n", US_ASCII);
    for (int i = 0; i < page.lookups(); i++) {
      judge.values(page.backends()[i]).writeName(page.ids()[i], out);
    }
    scored = false;
    lookup = BEFORE_ARRAY;
    answered = 0;
    long patienceNanos = judge.schedule().scenario().deadlineNanos() + GIVE_UP_AFTER_DEADLINE_NANOS;
    timer = channel.executor().schedule(this::giveUp, patienceNanos, NANOSECONDS);
    flight = new Flight(page, server, Clock.SYSTEM.nanos());
    channel.writeAndFlush(out, channel.voidPromise());
  }

  @Override
  protected void decode(ChannelHandlerContext channel, ByteBuf in, List<Object> unused) {
    long arrivedNanos = Clock.SYSTEM.nanos();
    while (in.isReadable()) {
      Flight current = flight;
      if (current == null) {
        in.skipBytes(in.readableBytes());
        channel.close();
        return;
      }
      if (!readElement(current, in, arrivedNanos)) {
        return;
      }
      if (lookup == current.page().lookups()) {
        boolean seemsLate =
            arrivedNanos - current.sentNanos() > judge.schedule().scenario().deadlineNanos();
        score(seemsLate ? Arrival.ofLastBytes(channel.channel(), arrivedNanos) : arrivedNanos);
        end();
        if (!lane.keep(this, server)) {
          channel.close();
        }
      }
    }
  }

  /** Consumes one line or value, or returns false if it has not all arrived. */
  private boolean readElement(Flight current, ByteBuf in, long arrivedNanos) {
    int start = in.readerIndex();
    int next = in.indexOf(start, in.writerIndex(), (byte) '\n') + 1;
    if (next == 0) {
      return false;
    }
    byte type = in.getByte(start);
    long number = number(in, start + 1, next - 2);
    if (awaitingAuth) {
      awaitingAuth = false;
    } else if (type == '-') {
      lookup = lookup == BEFORE_ARRAY ? current.page().lookups() : lookup + 1;
    } else if (lookup == BEFORE_ARRAY && type == '*' && number == current.page().lookups()) {
      lookup = 0;
    } else if (lookup >= 0 && type == '$' && number == -1) {
      judge.wrong(current, lookup++, "nil");
    } else if (lookup >= 0 && type == '$' && number >= 0 && number <= Value.MAX_BYTES) {
      int length = (int) number;
      if (in.writerIndex() < next + length + 2) {
        return false;
      }
      byte[] bytes = lane.scratch(length);
      in.getBytes(next, bytes, 0, length);
      judge.value(current, lookup++, bytes, length, arrivedNanos);
      answered++;
      next += length + 2;
    } else {
      judge.wrong(current, Math.max(0, lookup), "a reply that does not fit the request");
      end();
      requireNonNull(context).close();
      return false;
    }
    in.readerIndex(next);
    return true;
  }

  private static long number(ByteBuf in, int from, int to) {
    boolean negative = from < to && in.getByte(from) == '-';
    long number = 0;
    for (int at = negative ? from + 1 : from; at < to; at++) {
      int digit = in.getByte(at) - '0';
      if (digit < 0 || digit > 9 || number > Integer.MAX_VALUE) {
        return NOT_A_NUMBER;
      }
      number = number * 10 + digit;
    }
    return negative ? -number : number;
  }

  private void giveUp() {
    score(Clock.SYSTEM.nanos());
    ChannelHandlerContext channel = requireNonNull(context);
    timer = channel.executor().schedule(() -> channel.close(), HANG_UP_NANOS, NANOSECONDS);
  }

  private void score(long endedNanos) {
    if (flight != null && !scored) {
      scored = true;
      lane.ended(flight, flight.page().lookups() - answered, endedNanos);
    }
  }

  private void end() {
    score(Clock.SYSTEM.nanos());
    flight = null;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext channel) throws Exception {
    super.channelInactive(channel);
    end();
    lane.forget(this, server);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext channel, Throwable cause) {
    channel.close();
    if (!(cause instanceof IOException)) {
      channel.fireExceptionCaught(cause);
    }
  }
}
