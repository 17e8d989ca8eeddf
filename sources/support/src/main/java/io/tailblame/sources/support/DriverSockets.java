package io.tailblame.sources.support;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Makes sockets for a driver that connects them itself. */
public abstract class DriverSockets extends SocketFactory {
  protected DriverSockets() {}

  @Override
  public final Socket createSocket(String host, int port) {
    throw unused();
  }

  @Override
  public final Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw unused();
  }

  @Override
  public final Socket createSocket(InetAddress host, int port) {
    throw unused();
  }

  @Override
  public final Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }
}
