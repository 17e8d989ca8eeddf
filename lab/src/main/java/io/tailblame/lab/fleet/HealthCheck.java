package io.tailblame.lab.fleet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tailblame.cluster.link.Address;
import java.io.IOException;
import java.net.Socket;
import java.util.function.BooleanSupplier;

/** Asks a process whether it is ready, as a load balancer does. */
public final class HealthCheck {
  private static final int TIMEOUT_MILLIS = 1000;
  private static final int INTERVAL_MILLIS = 100;
  private static final byte[] REQUEST =
      "GET /ready HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".getBytes(US_ASCII);

  private HealthCheck() {}

  public static boolean isReady(Address http) {
    try (Socket socket = new Socket()) {
      socket.connect(Layout.socket(http), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(REQUEST);
      String expected = "HTTP/1.1 200";
      return new String(socket.getInputStream().readNBytes(expected.length()), US_ASCII)
          .equals(expected);
    } catch (IOException notYet) {
      return false;
    }
  }

  /** Repeats a check until it passes. */
  public static void await(BooleanSupplier check) throws InterruptedException {
    while (!check.getAsBoolean()) {
      Thread.sleep(INTERVAL_MILLIS);
    }
  }
}
