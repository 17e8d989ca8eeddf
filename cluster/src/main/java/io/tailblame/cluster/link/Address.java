package io.tailblame.cluster.link;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * A host and a port. The host is an IP address, or a DNS name that may stand for several machines.
 *
 * @param port may be 0 when listening, to take any free port
 */
public record Address(String host, int port) {
  private static final String LOOPBACK = "127.0.0.1";

  public Address {
    if (host.isBlank() || host.length() > 253 || port < 0 || port > 65_535) {
      throw new IllegalArgumentException(
          "'" + host + ":" + port + "' needs a host, and a port from 0 to 65535");
    }
  }

  public static Address loopback(int port) {
    return new Address(LOOPBACK, port);
  }

  /** Reads {@code host:port}, {@code [ipv6]:port}, or a bare port, which means loopback. */
  public static Address parse(String text) {
    String trimmed = text.strip();
    int colon = trimmed.lastIndexOf(':');
    String host = colon < 0 ? LOOPBACK : trimmed.substring(0, colon);
    String port = trimmed.substring(colon + 1);
    boolean bracketed = host.startsWith("[") && host.endsWith("]");
    if (!port.matches("[0-9]{1,5}") || (!bracketed && !host.matches("[A-Za-z0-9._-]+"))) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an address: write host:port, such as 10.0.0.5:7400 or [::1]:7400");
    }
    return new Address(
        bracketed ? host.substring(1, host.length() - 1) : host, Integer.parseInt(port));
  }

  /** Returns whether it is written as a loopback address. No name is looked up. */
  public boolean onLoopback() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  /** Returns whether the host is a DNS name. */
  boolean isName() {
    return NetUtil.createByteArrayFromIpAddressString(host) == null;
  }

  static Address of(InetSocketAddress resolved) {
    return new Address(NetUtil.toAddressString(resolved.getAddress()), resolved.getPort());
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
