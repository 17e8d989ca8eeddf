package io.tailblame.cluster.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparing;

import io.netty.util.NetUtil;
import io.tailblame.cluster.link.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the address at which other machines reach this one. It may block on DNS. */
public final class OwnAddress {
  /**
   * A network interface.
   *
   * @param inward whether it is down, or is the loopback one. That may have other addresses too,
   *     such as one that every machine behind a load balancer shares.
   */
  record Interface(int index, boolean inward, List<InetAddress> addresses) {}

  private OwnAddress() {}

  /** Takes the addresses of some of the fleet's processes, such as its controllers. */
  public static String find(List<Address> fleet) {
    Supplier<Optional<InetAddress>> routed =
        () -> fleet.stream().flatMap(OwnAddress::sourceOfRouteTo).findFirst();
    return NetUtil.toAddressString(choose(ofHostName(), routed, interfaces()));
  }

  /**
   * Returns whether the host name leads other machines here, so that none of them can share it.
   * Docker lists each container under its name in its own /etc/hosts, whatever others are called.
   * Kubernetes does too, but gives no two pods one name.
   */
  public static boolean hasOwnHostName() {
    InetAddress named = ofHostName();
    return isOwn(named, interfaces())
        && (System.getenv("KUBERNETES_SERVICE_HOST") != null || !isInHostsFile(named));
  }

  private static boolean isInHostsFile(InetAddress address) {
    try {
      return Files.readAllLines(Path.of("/etc/hosts"), ISO_8859_1).stream()
          .map(
              line ->
                  NetUtil.createInetAddressFromIpAddressString(line.strip().split("\\s", -1)[0]))
          .anyMatch(address::equals);
    } catch (IOException none) {
      return false;
    }
  }

  /**
   * Returns whether a server listens everywhere, on 127.0.0.1 or on the address that {@link #find}
   * gives, as a machine's only server at its port does.
   */
  public static boolean isUsual(Address listen, List<Address> fleet) {
    InetAddress host = new InetSocketAddress(listen.host(), 0).getAddress();
    if (host == null || host.isAnyLocalAddress() || host.equals(NetUtil.LOCALHOST4)) {
      return true;
    }
    return !host.isLoopbackAddress() && NetUtil.toAddressString(host).equals(find(fleet));
  }

  /**
   * Returns the host name's address if that is this machine's own, and not loopback, as Debian and
   * Ubuntu make it. Otherwise it is the address that the fleet sees this machine dial from. Failing
   * that, it is the first outward interface's, which usually comes before any containers' bridge.
   */
  static InetAddress choose(
      InetAddress named, Supplier<Optional<InetAddress>> routed, List<Interface> interfaces) {
    if (isOwn(named, interfaces)) {
      return named;
    }
    return routed
        .get()
        .or(
            () ->
                interfaces.stream()
                    .sorted(comparing(Interface::inward).thenComparingInt(Interface::index))
                    .flatMap(each -> each.addresses().stream())
                    .filter(OwnAddress::leavesMachine)
                    .min(comparing(Inet6Address.class::isInstance)))
        .orElse(named);
  }

  private static boolean isOwn(InetAddress named, List<Interface> interfaces) {
    return leavesMachine(named)
        && interfaces.stream().anyMatch(each -> each.addresses().contains(named));
  }

  private static boolean leavesMachine(InetAddress address) {
    return !address.isLoopbackAddress()
        && !address.isLinkLocalAddress()
        && !address.isAnyLocalAddress();
  }

  /** Connecting a datagram socket looks the route up, and sends nothing. */
  private static Stream<InetAddress> sourceOfRouteTo(Address other) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(other.host(), other.port()));
      return Stream.of(socket.getLocalAddress()).filter(OwnAddress::leavesMachine);
    } catch (IOException | UncheckedIOException noRoute) {
      return Stream.empty();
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

  private static List<Interface> interfaces() {
    try {
      return NetworkInterface.networkInterfaces()
          .map(it -> new Interface(it.getIndex(), isInward(it), it.inetAddresses().toList()))
          .toList();
    } catch (SocketException e) {
      throw new IllegalArgumentException(
          "cannot find this host's address, so give the one that peers should dial: " + e, e);
    }
  }

  private static boolean isInward(NetworkInterface candidate) {
    try {
      return candidate.isLoopback() || !candidate.isUp();
    } catch (SocketException removedSinceItWasListed) {
      return true;
    }
  }
}
