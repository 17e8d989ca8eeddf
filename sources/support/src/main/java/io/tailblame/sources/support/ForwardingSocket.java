package io.tailblame.sources.support;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketOption;
import java.util.Set;

/**
 * A client's socket that does all through another, so that a subclass can change a part. It moves
 * 128 KB at a time, as a plain socket does: a channel's would take a direct buffer of any size.
 */
public class ForwardingSocket extends Socket {
  private static final int MOST_BYTES = 128 << 10;

  /** Takes a socket that is not yet connected. */
  public ForwardingSocket(Socket inner) throws SocketException {
    super(new Forwarder(inner));
    setSoTimeout(0); // Until a socket has been used, its close is not passed on.
  }

  private static final class Forwarder extends SocketImpl {
    private final Socket inner;

    Forwarder(Socket inner) {
      this.inner = inner;
    }

    @Override
    protected void create(boolean stream) {}

    @Override
    protected void connect(String host, int toPort) throws IOException {
      connect(new InetSocketAddress(host, toPort), 0);
    }

    @Override
    protected void connect(InetAddress host, int toPort) throws IOException {
      connect(new InetSocketAddress(host, toPort), 0);
    }

    @Override
    protected void connect(SocketAddress to, int timeoutMillis) throws IOException {
      inner.connect(to, timeoutMillis);
      address = inner.getInetAddress();
      port = inner.getPort();
      localport = inner.getLocalPort();
    }

    @Override
    protected void bind(InetAddress host, int localPort) throws IOException {
      inner.bind(new InetSocketAddress(host, localPort));
      localport = inner.getLocalPort();
    }

    @Override
    protected void listen(int backlog) throws SocketException {
      throw new SocketException("a client's socket cannot listen");
    }

    @Override
    protected void accept(SocketImpl accepted) throws SocketException {
      throw new SocketException("a client's socket cannot accept");
    }

    @Override
    protected InputStream getInputStream() throws IOException {
      return new FilterInputStream(inner.getInputStream()) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          return in.read(into, offset, Math.min(length, MOST_BYTES));
        }
      };
    }

    @Override
    protected OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(inner.getOutputStream()) {
        @Override
        public void write(byte[] from, int offset, int length) throws IOException {
          for (int done = 0; done < length; done += MOST_BYTES) {
            out.write(from, offset + done, Math.min(length - done, MOST_BYTES));
          }
        }
      };
    }

    @Override
    protected int available() throws IOException {
      return inner.getInputStream().available();
    }

    @Override
    protected void shutdownInput() throws IOException {
      inner.shutdownInput();
    }

    @Override
    protected void shutdownOutput() throws IOException {
      inner.shutdownOutput();
    }

    @Override
    protected void close() throws IOException {
      inner.close();
    }

    @Override
    protected void sendUrgentData(int data) throws IOException {
      inner.sendUrgentData(data);
    }

    @Override
    protected <T> void setOption(SocketOption<T> name, T value) throws IOException {
      inner.setOption(name, value);
    }

    @Override
    public void setOption(int option, Object value) throws SocketException {
      boolean on = !value.equals(false);
      int number = value instanceof Integer given ? given : 0;
      switch (option) {
        case SO_TIMEOUT -> inner.setSoTimeout(number);
        case TCP_NODELAY -> inner.setTcpNoDelay(on);
        case SO_KEEPALIVE -> inner.setKeepAlive(on);
        case SO_LINGER -> inner.setSoLinger(on, number);
        case SO_SNDBUF -> inner.setSendBufferSize(number);
        case SO_RCVBUF -> inner.setReceiveBufferSize(number);
        case SO_REUSEADDR -> inner.setReuseAddress(on);
        case SO_OOBINLINE -> inner.setOOBInline(on);
        case IP_TOS -> inner.setTrafficClass(number);
        default -> throw new SocketException("there is no socket option " + option);
      }
    }

    @Override
    protected <T> T getOption(SocketOption<T> name) throws IOException {
      return inner.getOption(name);
    }

    @Override
    public Object getOption(int option) throws SocketException {
      return switch (option) {
        case SO_TIMEOUT -> inner.getSoTimeout();
        case TCP_NODELAY -> inner.getTcpNoDelay();
        case SO_KEEPALIVE -> inner.getKeepAlive();
        case SO_LINGER -> inner.getSoLinger();
        case SO_SNDBUF -> inner.getSendBufferSize();
        case SO_RCVBUF -> inner.getReceiveBufferSize();
        case SO_REUSEADDR -> inner.getReuseAddress();
        case SO_OOBINLINE -> inner.getOOBInline();
        case IP_TOS -> inner.getTrafficClass();
        case SO_BINDADDR -> inner.getLocalAddress();
        default -> throw new SocketException("there is no socket option " + option);
      };
    }

    @Override
    protected Set<SocketOption<?>> supportedOptions() {
      return inner.supportedOptions();
    }
  }
}
