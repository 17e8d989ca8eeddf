package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;

/** What is logged until this is closed. */
public final class CapturedLog implements AutoCloseable {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final PrintStream usual = System.err;

  public CapturedLog() {
    System.setErr(new PrintStream(bytes, true, UTF_8));
  }

  public String text() {
    return bytes.toString(UTF_8);
  }

  /** Runs a step during which nothing can be written. */
  void whileStalled(Runnable step) {
    synchronized (bytes) {
      step.run();
    }
  }

  @Override
  public void close() {
    System.setErr(usual);
  }
}
