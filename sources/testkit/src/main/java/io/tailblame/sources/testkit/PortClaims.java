package io.tailblame.sources.testkit;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Hands out TCP ports that stay free while a server starts, or is down. They are below the range
 * that the kernel deals out, and each is claimed from other JVMs by holding the same port for UDP.
 */
final class PortClaims {
  private static final int LOWEST = 20_000;
  private static final int END = 32_768;
  private static final int TRIES = 100;

  /** Kept, since a socket that is collected is closed. */
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private PortClaims() {}

  static synchronized int claim() {
    return ThreadLocalRandom.current()
        .ints(TRIES, LOWEST, END)
        .filter(PortClaims::tryClaim)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("cannot find a free port"));
  }

  private static boolean tryClaim(int port) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try {
      CLAIMS.add(new DatagramSocket(port, loopback));
      new ServerSocket(port, 1, loopback).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
