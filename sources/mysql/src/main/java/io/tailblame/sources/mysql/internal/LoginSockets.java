package io.tailblame.sources.mysql.internal;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.DriverSockets;
import io.tailblame.sources.support.ForwardingSocket;
import io.tailblame.sources.support.LinkSockets;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.util.concurrent.Callable;

/** The driver's sockets, which report how a login is going. The driver makes this by its name. */
public final class LoginSockets extends DriverSockets {
  private static final int CONNECT_MILLIS = 2000;
  private static final ThreadLocal<Route> ROUTE = new ThreadLocal<>();
  private static final ThreadLocal<Listener> LISTENER = new ThreadLocal<>();

  private record Route(String host, String reachable) {}

  /** Is called by whichever thread reads the socket. */
  public interface Listener {
    /** The server has sent something. */
    void heard();

    /** Returns whether a read that has timed out should go on waiting. */
    boolean outwaits(SocketTimeoutException timeout);
  }

  /** Runs a login on this thread, whose sockets report to the listener. */
  public static <T> T reportingTo(Listener listener, Callable<T> login) throws Exception {
    LISTENER.set(listener);
    try {
      return login.call();
    } finally {
      LISTENER.remove();
    }
  }

  /**
   * Sets where this thread dials for a host. The driver's own lookup may fail, or get an old
   * address from the JVM's cache.
   */
  public static void route(String host, String reachable) {
    ROUTE.set(new Route(host, reachable));
  }

  private static SocketAddress routed(SocketAddress address) {
    Route route = ROUTE.get();
    return route != null
            && address instanceof InetSocketAddress named
            && named.getHostString().equalsIgnoreCase(route.host())
        ? new InetSocketAddress(route.reachable(), named.getPort())
        : address;
  }

  @Override
  public Socket createSocket() throws IOException {
    Listener listener = requireNonNull(LISTENER.get());
    return new ForwardingSocket(LinkSockets.open()) {
      @Override
      public void connect(SocketAddress address, int millis) throws IOException {
        super.connect(routed(address), millis == 0 ? CONNECT_MILLIS : millis);
      }

      @Override
      public InputStream getInputStream() throws IOException {
        return new Replies(super.getInputStream(), listener);
      }
    };
  }

  private static final class Replies extends FilterInputStream {
    private final Listener listener;

    Replies(InputStream socket, Listener listener) {
      super(socket);
      this.listener = listener;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      while (true) {
        try {
          int count = in.read(into, offset, length);
          if (count > 0) {
            listener.heard();
          }
          return count;
        } catch (SocketTimeoutException e) {
          if (!listener.outwaits(e)) {
            throw e;
          }
        }
      }
    }
  }
}
