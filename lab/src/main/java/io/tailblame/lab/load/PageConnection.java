package io.tailblame.lab.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import io.tailblame.data.Value;
import io.tailblame.lab.backend.Values;
import io.tailblame.lab.scenario.PageKind;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.Resp;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one {@code MGET} or {@code TB.FRESH} at a time, and judges each element of the reply as it
 * arrives. For its event loop only.
 *
 * <p>A page that is long overdue is scored as failed, but its connection stays open for a while: a
 * reply from a server that has just woken is the likeliest of all to be stale.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class PageConnection extends ChannelInboundHandlerAdapter {
  private static final long HANG_UP_NANOS = SECONDS.toNanos(30);
  private static final String MGET = "\r\n$4\r\nMGET\r\n";
  private static final String FRESH = "\r\n$8\r\nTB.FRESH\r\n";
  private static final byte[] NOTHING = {};
  private static final int BEFORE_ARRAY = -2;
  private static final int AT_KIND = -1;
  private static final long NOT_A_NUMBER = Long.MIN_VALUE;

  private final RedisLane lane;
  private final Judge judge;
  private final Client client;
  private final int server;
  private final @Nullable String secret;
  private final boolean namesKinds;
  private final BitSet leftOut = new BitSet();
  private boolean greeted;
  private int greetingReplies;
  private @Nullable ChannelHandlerContext context;
  private @Nullable Flight flight;
  private @Nullable Future<?> timer;
  private boolean scored;
  private int lookup;

  /** The start of an element that has not all arrived is the first {@code keptBytes} of this. */
  private byte[] kept = NOTHING;

  private int keptBytes;

  PageConnection(RedisLane lane, Judge judge, Client client, int server, @Nullable String secret) {
    this.lane = lane;
    this.judge = judge;
    this.client = client;
    this.server = server;
    this.secret = secret;
    this.namesKinds = judge.schedule().scenario().namesKinds();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  void send(PageRequest page) {
    ChannelHandlerContext channel = requireNonNull(context);
    int namesBytes = 0;
    byte[] names = lane.scratch(0);
    for (int i = 0; i < page.lookups(); i++) {
      Values values = judge.values(page.backends()[i]);
      names = lane.scratch(namesBytes + values.maxNameBytes());
      namesBytes = values.writeName(page.ids()[i], names, namesBytes);
    }
    PageKind kind = judge.kindOf(page);
    String heading = "*" + (places(page) + 1) + (kind.fresh() ? FRESH : MGET);
    if (namesKinds) {
      heading += "$" + (kind.name().length() + 1) + "\r\n@" + kind.name() + "\r\n";
    }
    ByteBuf out = channel.alloc().ioBuffer(heading.length() + namesBytes);
    if (!greeted) {
      greet(out);
    }
    out.writeCharSequence(heading, US_ASCII);
    out.writeBytes(names, 0, namesBytes);
    scored = false;
    lookup = BEFORE_ARRAY;
    leftOut.clear();
    long patienceNanos = kind.deadlineNanos() + Lane.GIVE_UP_NANOS;
    timer = channel.executor().schedule(this::giveUp, patienceNanos, NANOSECONDS);
    flight = client.sending(page, server);
    channel.writeAndFlush(out, channel.voidPromise());
  }

  /** Returns the length of a page's reply. */
  private int places(PageRequest page) {
    return page.lookups() + (namesKinds ? 1 : 0);
  }

  /** With errors in place, the other values of a page that fails are checked too. */
  private void greet(ByteBuf out) {
    if (secret != null) {
      out.writeBytes(Resp.request(List.of("AUTH", secret)));
      greetingReplies++;
    }
    out.writeCharSequence("TB.ERRORS IN-PLACE\r\n", US_ASCII);
    greetingReplies++;
    greeted = true;
  }

  void close() {
    requireNonNull(context).close();
  }

  @Override
  public void channelRead(ChannelHandlerContext channel, Object message) {
    ByteBuf in = (ByteBuf) message;
    int end = keptBytes + in.readableBytes();
    byte[] bytes = lane.scratch(end);
    System.arraycopy(kept, 0, bytes, 0, keptBytes);
    in.readBytes(bytes, keptBytes, in.readableBytes()).release();
    keptBytes = 0;
    Flight current = flight;
    if (current == null) {
      close();
      return;
    }
    current.arrivedNanos = Clock.SYSTEM.nanos();
    int at = 0;
    while (lookup < current.page.lookups()) {
      int next = readElement(current, bytes, at, end);
      if (next == at) {
        keep(bytes, at, end);
        return;
      }
      at = next;
    }
    long arrivedNanos = current.arrivedNanos;
    boolean seemsLate =
        arrivedNanos - current.sentNanos > judge.kindOf(current.page).deadlineNanos();
    end(seemsLate ? Arrival.ofLastBytes(channel.channel(), arrivedNanos) : arrivedNanos);
    if (at < end || !lane.keep(this, server)) {
      close();
    }
  }

  private void keep(byte[] bytes, int from, int to) {
    keptBytes = to - from;
    if (kept.length < keptBytes) {
      kept = new byte[2 * keptBytes];
    }
    System.arraycopy(bytes, from, kept, 0, keptBytes);
  }

  /**
   * Takes one line or value, and returns where the next starts: here, if it has not all arrived.
   */
  private int readElement(Flight current, byte[] bytes, int start, int end) {
    int next = start;
    do {
      if (next == end) {
        return start;
      }
    } while (bytes[next++] != '\n');
    byte type = bytes[start];
    long number = number(bytes, start + 1, next - 2);
    if (greetingReplies > 0) {
      greetingReplies--;
    } else if (type == '-') {
      current.refused |= lookup == AT_KIND;
      lookup = lookup == BEFORE_ARRAY ? current.page.lookups() : lookup + 1;
    } else if (lookup == BEFORE_ARRAY && type == '*' && number == places(current.page)) {
      lookup = namesKinds ? AT_KIND : 0;
    } else if (lookup >= AT_KIND && type == '$' && number == -1) {
      takeNil(current, lookup++);
    } else if (lookup >= AT_KIND && type == '$' && number >= 0 && number <= Value.MAX_BYTES) {
      int valueEnd = next + (int) number;
      if (end < valueEnd + 2) {
        return start;
      }
      takeBytes(current, lookup++, bytes, next, valueEnd);
      return valueEnd + 2;
    } else {
      judge.wrong(current, Math.max(0, lookup), "a reply that does not fit the request");
      end(Clock.SYSTEM.nanos());
      close();
      return start;
    }
    return next;
  }

  /** Every simulated key has a value, so nil is right only for a key that was left out. */
  private void takeNil(Flight current, int at) {
    if (at != AT_KIND && leftOut.get(at)) {
      judge.leftOut(current, at);
    } else if (at != AT_KIND) {
      judge.wrong(current, at, "nil");
    }
  }

  private void takeBytes(Flight current, int at, byte[] bytes, int from, int to) {
    if (at == AT_KIND) {
      leftOut.or(LeftOutReport.read(bytes, from, to, current.page.lookups()));
      if (leftOut.isEmpty()) {
        judge.wrong(current, 0, "a report of left-out keys that names none");
      }
    } else if (leftOut.get(at)) {
      judge.wrong(current, at, "a value, and word that it was left out");
    } else {
      judge.value(current, at, bytes, from, to);
    }
  }

  private static long number(byte[] bytes, int from, int to) {
    boolean negative = from < to && bytes[from] == '-';
    long number = 0;
    for (int at = negative ? from + 1 : from; at < to; at++) {
      int digit = bytes[at] - '0';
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
      client.ended(flight, flight.failedLookups(), endedNanos);
    }
  }

  private void end(long endedNanos) {
    if (flight != null) {
      judge.landed(flight);
    }
    score(endedNanos);
    flight = null;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext channel) {
    if (flight != null && !scored) {
      lane.broke(server);
    }
    end(Clock.SYSTEM.nanos());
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
