package io.tailblame.lab.fleet;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds runs of free ports on loopback. It looks below the range that the kernel deals out, or some
 * outgoing connection could take the port of a process that is being restarted.
 *
 * <p>Seconds pass before a run's ports are bound, so they are also claimed, by a lock on those
 * bytes of a file that all of this user's runs share. The claim ends with this process, however
 * that ends.
 */
public final class Ports {
  private static final int LOWEST = 10_000;
  private static final int END = 16_384;
  private static final int TRIES = 100;

  /** Never closed, since that would drop every claim. */
  private static @Nullable FileChannel claims;

  private Ports() {}

  /** Claims and returns the first of {@code count} free ports in a row. */
  public static int findFree(int count) {
    return ThreadLocalRandom.current()
        .ints(TRIES, LOWEST, END - count)
        .filter(first -> claim(first, count))
        .findFirst()
        .orElseThrow(() -> new ConfigException("cannot find " + count + " free ports in a row"));
  }

  /**
   * Claims these ports, or returns false if one is claimed or in use. It probes only under the
   * lock, since a probe holds for a moment a port that may be another's.
   */
  public static synchronized boolean claim(int first, int count) {
    try {
      if (claims == null) {
        String name = "tailblame-ports-" + System.getProperty("user.name");
        Path file = Path.of(System.getProperty("java.io.tmpdir"), name);
        claims = FileChannel.open(file, CREATE, WRITE, NOFOLLOW_LINKS);
      }
      FileLock lock = claims.tryLock(first, count, /* shared= */ false);
      if (lock != null && firstTaken(first, count).isPresent()) {
        lock.release();
      }
      return lock != null && lock.isValid();
    } catch (OverlappingFileLockException claimedByThisProcess) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static OptionalInt firstTaken(int first, int count) {
    return IntStream.range(first, first + count).filter(Ports::isTaken).findFirst();
  }

  private static boolean isTaken(int port) {
    try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return !probe.isBound();
    } catch (IOException taken) {
      return true;
    }
  }
}
