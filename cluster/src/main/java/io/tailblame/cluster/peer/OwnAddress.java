package io.tailblame.cluster.peer;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.List;

/** Finds the address at which other machines most likely reach this one. */
final class OwnAddress {
  /**
   * A network interface.
   *
   * @param inward whether it is down, or is the loopback one. That may have other addresses too,
   *     such as one that every machine behind a load balancer shares.
   */
  record Interface(int index, boolean inward, List<InetAddress> addresses) {}

  private OwnAddress() {}

  static InetAddress find() {
    try {
      return choose(
          ofHostName(),
          NetworkInterface.networkInterfaces()
              .map(
                  each ->
                      new Interface(each.getIndex(), isInward(each), each.inetAddresses().toList()))
              .toList());
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot find this host's address, so give the one that peers should dial: " + e, e);
    }
  }

  /** A name that does not resolve says as little as one that means loopback. */
  private static InetAddress ofHostName() {
    try {
      return InetAddress.getLocalHost();
    } catch (UnknownHostException e) {
      return InetAddress.getLoopbackAddress();
    }
  }

  private static boolean isInward(NetworkInterface candidate) {
    try {
      return candidate.isLoopback() || !candidate.isUp();
    } catch (SocketException removedSinceItWasListed) {
      return true;
    }
  }

  /**
   * Returns the host name's address, unless that is loopback, as Debian and Ubuntu make it. Then
   * the first outward interface's is taken, which comes before any bridge for containers.
   */
  static InetAddress choose(InetAddress named, List<Interface> interfaces) {
    if (!named.isLoopbackAddress()) {
      return named;
    }
    return interfaces.stream()
        .sorted(comparing(Interface::inward).thenComparingInt(Interface::index))
        .flatMap(each -> each.addresses().stream())
        .filter(Inet4Address.class::isInstance)
        .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
        .findFirst()
        .orElse(named);
  }
}
