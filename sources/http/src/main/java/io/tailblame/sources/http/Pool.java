package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.Future;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One backend's connections to one origin. It sends each request once and as written: no retry,
 * redirect, cookie or login. Any thread may call it, and it never blocks them.
 *
 * <p>A request that is made on an event loop takes a connection on that loop, so that neither it
 * nor its answer wakes another thread. If the only idle ones are on other loops it takes one of
 * those. A loop that has none is then given one for next time, unless the backend is so quiet that
 * a connection for each loop would keep timing out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener hears how each dial ends.
final class Pool implements AutoCloseable {
  private static final int MAX_WAITING_REQUESTS = 4096;
  private static final String CLOSED = "the source is closed";
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(50);

  private static final long LIFETIME_NANOS = SECONDS.toNanos(10);

  /** How long a connection is reused. None lasts, so that requests follow a balancer's changes. */
  enum Lifetime {
    FULL,

    /**
     * Starts short and doubles, and each connection tries another of the name's addresses first. So
     * a feed soon meets every instance behind the name, and shows whether they share a log.
     */
    EXPLORING
  }

  private record Idle(Connection connection, long sinceNanos) {}

  private final Dialer dialer;
  private final Origin origin;
  private final NameWatch name;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private final int maxConnections;
  private final Lifetime lifetime;
  private final long createdNanos = Clock.SYSTEM.nanos();
  private final Set<Connection> open = new HashSet<>();

  /** The most recently used comes first, so those that are not needed time out. */
  private final Deque<Idle> idle = new ArrayDeque<>();

  private final Deque<Exchange> waiting = new ArrayDeque<>();
  private int dialling;
  private int dials;
  private boolean closed;

  Pool(
      Dialer dialer,
      Origin origin,
      Map<String, String> extraHeaders,
      int maxConnections,
      Lifetime lifetime) {
    this.lifetime = lifetime;
    this.dialer = dialer;
    this.origin = origin;
    this.name = new NameWatch(dialer.resolver, origin.host());
    this.maxConnections = maxConnections;
    headers.set("Host", AsciiString.of(origin.authority()));
    headers.set(HttpHeaderNames.USER_AGENT, AsciiString.of("tailblame"));
    headers.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE);
    headers.set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
    extraHeaders.forEach((name, value) -> headers.set(AsciiString.of(name), AsciiString.of(value)));
  }

  /** Returns the headers of every request, which nobody may change. */
  HttpHeaders headers() {
    return headers;
  }

  /** Returns when a connection that opens now is to be retired. */
  long retirementNanos() {
    long nowNanos = Clock.SYSTEM.nanos();
    long mostNanos = lifetime == Lifetime.EXPLORING ? nowNanos - createdNanos : LIFETIME_NANOS;
    // Connections that opened together should not all be replaced together.
    double part = ThreadLocalRandom.current().nextDouble(0.75, 1);
    return nowNanos + (long) (part * Math.min(mostNanos, LIFETIME_NANOS));
  }

  /** Returns whether the origin's name has moved away from where a connection leads. */
  boolean hasLeft(SocketAddress remote) {
    return remote instanceof InetSocketAddress at && name.hasLost(at.getAddress());
  }

  void send(Exchange exchange) {
    Idle spare = null;
    Refusal refusal = null;
    synchronized (this) {
      if (closed) {
        refusal = new Refusal(Fault.UNREACHED, CLOSED);
      } else if (!idle.isEmpty()) {
        spare = takeIdle();
      } else if (waiting.size() < MAX_WAITING_REQUESTS) {
        waiting.add(exchange);
      } else {
        refusal = new Refusal(Fault.OVERLOAD, "too many fetches are waiting for a connection");
      }
    }
    if (refusal != null) {
      exchange.fail(refusal);
    } else if (spare == null) {
      dialFor(0);
    } else {
      spare.connection().start(exchange);
      if (!spare.connection().onCallersLoop() && callersLoopNeedsOne(spare)) {
        dialFor(1);
      }
    }
  }

  private synchronized boolean callersLoopNeedsOne(Idle borrowed) {
    return Clock.SYSTEM.nanos() - borrowed.sinceNanos() < BUSY_NANOS
        && dialer.currentLoop() != null
        && open.stream().noneMatch(Connection::onCallersLoop);
  }

  private Idle takeIdle() {
    for (Iterator<Idle> spares = idle.iterator(); spares.hasNext(); ) {
      Idle spare = spares.next();
      if (spare.connection().onCallersLoop()) {
        spares.remove();
        return spare;
      }
    }
    return idle.removeFirst();
  }

  /** Opens a connection, unless there are enough on the way for those waiting and some spares. */
  private void dialFor(int spares) {
    int turn;
    synchronized (this) {
      if (dialling >= waiting.size() + spares || open.size() + dialling == maxConnections) {
        return;
      }
      dialling++;
      turn = lifetime == Lifetime.EXPLORING ? dials++ : 0;
    }
    Future<Channel> dial = dialer.dial(origin, turn);
    dial.addListener(
        done -> {
          if (dial.isSuccess()) {
            dialled(new Connection(this, dial.getNow()));
          } else {
            dialFailed(dial.cause());
          }
        });
  }

  private void dialled(Connection connection) {
    synchronized (this) {
      dialling--;
      open.add(connection);
    }
    connection.serve();
  }

  /** While some connection is open, the requests wait for that one. */
  private void dialFailed(Throwable failure) {
    List<Exchange> unsent;
    synchronized (this) {
      dialling--;
      unsent = open.isEmpty() ? takeWaiting() : List.of();
    }
    unsent.forEach(exchange -> exchange.fail(failure));
  }

  /** Gives a connection that is free its next request, or else keeps it until there is one. */
  @Nullable Exchange next(Connection connection) {
    synchronized (this) {
      if (!closed) {
        Exchange next = waiting.poll();
        if (next == null) {
          idle.push(new Idle(connection, Clock.SYSTEM.nanos()));
        }
        return next;
      }
    }
    connection.close();
    return null;
  }

  /** Drops a connection that is closing. */
  void forget(Connection connection) {
    synchronized (this) {
      open.remove(connection);
      idle.removeIf(spare -> spare.connection().equals(connection));
    }
    dialFor(0);
  }

  private List<Exchange> takeWaiting() {
    List<Exchange> taken = new ArrayList<>(waiting);
    waiting.clear();
    return taken;
  }

  @Override
  public void close() {
    List<Exchange> unsent;
    List<Connection> connections;
    synchronized (this) {
      closed = true;
      unsent = takeWaiting();
      connections = List.copyOf(open);
    }
    unsent.forEach(exchange -> exchange.fail(new Refusal(Fault.UNREACHED, CLOSED)));
    connections.forEach(Connection::close);
  }
}
