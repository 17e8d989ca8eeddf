package io.tailblame.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.channel.unix.Socket;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.peer.CellSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proof that no other process of this machine is in the fleet under a server's name. Peers would
 * give their links to the newer of two, and the older would miss drops. So take it before joining,
 * and close it after leaving.
 *
 * <p>It is made of Unix sockets with abstract names, which are bound and never listen. Like ports,
 * they are the same for every user of a network namespace, need no directory, and are free again
 * however their process ends. They exist only on Linux. See
 * journal/bugs/second-start-joins-under-running-name.md.
 */
public final class NameLock implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NameLock.class);

  /** A server that has been told to stop may take this long. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final long LOOK_NANOS = MILLISECONDS.toNanos(20);
  private static final int EADDRINUSE = 98;

  private final List<Socket> sockets = new ArrayList<>();

  private NameLock() {}

  /**
   * Takes it, waiting up to 20 s for an earlier process to stop.
   *
   * @param fleetName is empty if the fleet has none
   * @param givesUp ends the wait early
   * @throws UncheckedIOException if another process still has it
   */
  public static NameLock take(FleetSettings settings, String fleetName, BooleanSupplier givesUp) {
    return take(settings, fleetName, givesUp, PATIENCE);
  }

  static NameLock take(
      FleetSettings settings, String fleetName, BooleanSupplier givesUp, Duration patience) {
    String name = settings.name();
    List<DomainSocketAddress> addresses =
        waysIn(settings).stream().map(way -> address(fleetName, way, name)).toList();
    NameLock lock = new NameLock();
    if (addresses.isEmpty()) {
      return lock;
    }
    long start = System.nanoTime();
    try {
      for (boolean first = true; !lock.bindAll(addresses); first = false) {
        if (givesUp.getAsBoolean() || System.nanoTime() - start >= patience.toNanos()) {
          String problem =
              "another process on this machine is already the server %s; stop it, or give this one another id"
                  .formatted(name);
          throw new UncheckedIOException(problem, new IOException(problem));
        }
        if (first) {
          LOG.warn("Waiting for another process on this machine to stop being the server {}", name);
        }
        LockSupport.parkNanos(LOOK_NANOS);
      }
    } catch (IOException | ChannelException e) {
      lock.close();
      LOG.info("Cannot check that only this process is the server {}: {}", name, e.getMessage());
    }
    return lock;
  }

  /** Servers are of one fleet if they have a controller in common, or else the same seeds. */
  private static List<String> waysIn(FleetSettings settings) {
    CellSettings cell = settings.cell();
    if (settings.controllers().isEmpty() && cell != null && !cell.allSeeds().isEmpty()) {
      return List.of(inOrder(cell.allSeeds()).toString());
    }
    return inOrder(settings.controllers());
  }

  private static List<String> inOrder(Collection<Address> addresses) {
    return addresses.stream().map(Address::toString).distinct().sorted().toList();
  }

  /** Later releases must come to the same address. */
  private static DomainSocketAddress address(String fleetName, String wayIn, String name) {
    byte[] whole = String.join("\0", fleetName, wayIn, name).getBytes(UTF_8);
    return new DomainSocketAddress("\0tailblame-server-" + UUID.nameUUIDFromBytes(whole));
  }

  /** Returns false, and holds none of them, if one is taken. */
  private boolean bindAll(List<DomainSocketAddress> addresses) throws IOException {
    if (!Epoll.isAvailable()) {
      throw new IOException("that needs Linux, and Netty's native transport");
    }
    try {
      for (DomainSocketAddress address : addresses) {
        Socket socket = Socket.newSocketDomain();
        sockets.add(socket);
        socket.bind(address);
      }
      return true;
    } catch (NativeIoException e) {
      if (e.expectedErr() != -EADDRINUSE) {
        throw e;
      }
      close();
      return false;
    }
  }

  /** Returns false where the system has no such lock, and for a server that is in no fleet. */
  public synchronized boolean isHeld() {
    return !sockets.isEmpty();
  }

  @Override
  public synchronized void close() {
    for (Socket socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        LOG.debug("A name's socket did not close cleanly", e);
      }
    }
    sockets.clear();
  }
}
