package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class QueuedLogTest {
  @Test
  void aReaderThatStalledGetsTheFirstLinesAndHearsOfTheRest() {
    try (CapturedLog captured = new CapturedLog()) {
      QueuedLog log = QueuedLog.install();
      PrintStream queued = System.err;
      captured.whileStalled(
          () -> {
            for (int line = 0; line < 10_000; line++) {
              queued.println("line " + line);
            }
          });
      await().until(() -> captured.text().contains("lines of this log were dropped"));
      queued.println("the last");
      log.close();

      await().until(() -> captured.text().contains("the last"));
      assertThat(captured.text()).contains("line 0\n", "line 1000\n").doesNotContain("line 9999");
    }
  }
}
