package io.tailblame.cluster.peer;

import static java.util.Comparator.comparingInt;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;

/** Finds the address at which other machines most likely reach this one. */
final class OwnAddress {
  private OwnAddress() {}

  static InetAddress find() {
    try {
      return choose(
          InetAddress.getLocalHost(),
          NetworkInterface.networkInterfaces()
              .sorted(comparingInt(NetworkInterface::getIndex))
              .flatMap(NetworkInterface::inetAddresses)
              .toList());
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot find this host's address, so give the one that peers should dial: " + e, e);
    }
  }

  /**
   * Returns the host name's address, unless that is loopback, as Debian and Ubuntu make it. Then
   * the first interface's is taken, which comes before any bridge for containers.
   */
  static InetAddress choose(InetAddress named, List<InetAddress> interfaces) {
    if (!named.isLoopbackAddress()) {
      return named;
    }
    return interfaces.stream()
        .filter(Inet4Address.class::isInstance)
        .filter(address -> !address.isLoopbackAddress() && !address.isLinkLocalAddress())
        .findFirst()
        .orElse(named);
  }
}
