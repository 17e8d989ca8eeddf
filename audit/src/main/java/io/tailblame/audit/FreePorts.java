package io.tailblame.audit;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/** Deals out ports below any ephemeral range, so that no connection takes a dead process's port. */
public final class FreePorts {
  /** The most that one fleet and its backends take. */
  public static final int BLOCK = 80;

  public static final int FIRST =
      Integer.parseInt(
          System.getenv()
              .getOrDefault(
                  "AUDIT_FIRST_PORT",
                  Long.toString(12_000 + ProcessHandle.current().pid() % 100 * BLOCK)));

  private static final AtomicInteger NEXT = new AtomicInteger(FIRST);

  private FreePorts() {}

  public static int next() throws IOException {
    try (var socket =
        new ServerSocket(NEXT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (BindException taken) {
      return next();
    }
  }
}
