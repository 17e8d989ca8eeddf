package io.tailblame.sources.support;

import java.io.IOException;
import java.net.ProxySelector;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The sockets under one link, which show with no round trip that the backend has hung up.
 *
 * <p>A driver hides its socket, but lets us make it. So the sockets that a thread {@linkplain #open
 * opens} during a link's login are that link's. Only a channel can be read without waiting.
 */
public final class LinkSockets {
  private static final ThreadLocal<LinkSockets> CURRENT = new ThreadLocal<>();
  private static final LinkSockets NONE = new LinkSockets();

  /**
   * Opens a connection.
   *
   * @param <T> the connection
   * @param <E> what it throws
   */
  @FunctionalInterface
  public interface Login<T, E extends Exception> {
    T run() throws E;
  }

  private final List<SocketChannel> channels = new CopyOnWriteArrayList<>();
  private final ByteBuffer oneByte = ByteBuffer.allocate(1);

  LinkSockets() {}

  /** Returns an unconnected socket. It is a plain one except in a link's login. */
  public static Socket open() throws IOException {
    LinkSockets link = current();
    if (link.equals(NONE) || mayNeedProxy()) {
      return new Socket();
    }
    SocketChannel channel = SocketChannel.open();
    link.channels.removeIf(earlier -> !earlier.isOpen());
    link.channels.add(channel);
    return new ForwardingSocket(channel.socket());
  }

  /** A channel cannot go through a SOCKS proxy. */
  private static boolean mayNeedProxy() {
    ProxySelector selector = ProxySelector.getDefault();
    return System.getProperty("socksProxyHost") != null
        || Boolean.getBoolean("java.net.useSystemProxies")
        || (selector != null && selector.getClass().getClassLoader() != null);
  }

  /** Returns those of the link that this thread is opening, for a login elsewhere or later. */
  public static LinkSockets current() {
    return Objects.requireNonNullElse(CURRENT.get(), NONE);
  }

  /** Runs a login whose sockets are this link's. Only this link may use those that stay open. */
  public <T, E extends Exception> T during(Login<T, E> login) throws E {
    LinkSockets outer = current();
    CURRENT.set(this);
    try {
      return login.run();
    } finally {
      if (outer.equals(NONE)) {
        CURRENT.remove();
      } else {
        CURRENT.set(outer);
      }
    }
  }

  /**
   * Returns, at once, whether nothing has come since the last reply: neither a close nor a message,
   * which may be a farewell. The link must be idle.
   */
  boolean areQuiet() {
    for (SocketChannel channel : channels) {
      if (channel.isConnected() && !isQuiet(channel)) {
        return false;
      }
    }
    return true;
  }

  private boolean isQuiet(SocketChannel channel) {
    try {
      if (channel.socket().getInputStream().available() > 0) {
        return false;
      }
      channel.configureBlocking(false);
      int count = channel.read(oneByte.clear());
      channel.configureBlocking(true);
      if (count != 0) {
        channel.close(); // If a byte has just come, the driver would now miss it.
      }
      return count == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
