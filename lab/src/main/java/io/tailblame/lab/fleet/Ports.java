package io.tailblame.lab.fleet;

import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds runs of free ports on loopback. It looks below the range that the kernel deals out, or some
 * outgoing connection could take the port of a process that is being restarted.
 */
public final class Ports {
  private static final int LOWEST = 10_000;
  private static final int END = 16_384;
  private static final int TRIES = 100;

  private Ports() {}

  /** Returns the first of {@code count} free ports in a row, none of which is {@code reserved}. */
  public static int findFree(int count, IntPredicate reserved) {
    return ThreadLocalRandom.current()
        .ints(TRIES, LOWEST, END - count)
        .filter(first -> IntStream.range(first, first + count).noneMatch(reserved))
        .filter(first -> firstTaken(first, count).isEmpty())
        .findFirst()
        .orElseThrow(() -> new ConfigException("cannot find " + count + " free ports in a row"));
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
