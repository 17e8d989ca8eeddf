package io.tailblame.server.config;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Addresses, as files and flags write them. */
public final class Address {
  private static final Pattern FORM =
      Pattern.compile("(?:(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]+)):)?(\\d{1,5})");

  private Address() {}

  /**
   * Parses {@code host:port}, {@code [ipv6]:port}, or a bare port on loopback. It looks up no name.
   *
   * @throws IllegalArgumentException with the fix as its message
   */
  public static InetSocketAddress parse(String text) {
    Matcher matcher = FORM.matcher(text.strip());
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 65_535) {
      throw new IllegalArgumentException("write host:port, such as 127.0.0.1:7400");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(
        host == null ? "127.0.0.1" : host, Integer.parseInt(matcher.group(3)));
  }

  /** Writes an address in the form that {@link #parse} reads. */
  public static String format(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
