package io.tailblame.sources.http;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.time.Tasks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FeedPortsTest {
  private final AtomicInteger holdingPorts = new AtomicInteger();
  private final AtomicInteger reset = new AtomicInteger();

  private void answer(Socket socket) {
    try (socket) {
      String body = "tailblame-changes/1 reset 7:0 0\n";
      socket.getInputStream().read();
      socket
          .getOutputStream()
          .write(
              "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(body.length(), body)
                  .getBytes(UTF_8));
      socket.getInputStream().readAllBytes();
      holdingPorts.incrementAndGet();
    } catch (IOException e) {
      reset.incrementAndGet();
    }
  }

  private void accept(ServerSocket listener) {
    try {
      while (true) {
        Socket socket = listener.accept();
        Tasks.daemons("feed").newThread(() -> answer(socket)).start();
      }
    } catch (IOException e) {
      // The test is over.
    }
  }

  @Test
  void atMostAHundredClosedPollsASecondHoldTheirPorts() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Tasks.daemons("feed").newThread(() -> accept(listener)).start();
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      long beganNanos = System.nanoTime();
      try (OpenFeed feed = HttpBackend.at(url + "/{key}").feedUrl(url).openFeed()) {
        for (int i = 0; i < 1500; i++) {
          feed.changesSince(null).join();
        }
      }
      long seconds = NANOSECONDS.toSeconds(System.nanoTime() - beganNanos) + 2;

      eventually().until(() -> holdingPorts.get() + reset.get() == 1500);
      assertThat(holdingPorts.longValue()).isLessThanOrEqualTo(101 * seconds);
    }
  }
}
