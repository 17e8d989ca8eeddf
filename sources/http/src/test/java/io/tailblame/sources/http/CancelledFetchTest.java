package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service that is still at work when a fetch's lifetime ends. */
@Timeout(60)
class CancelledFetchTest {
  @AutoClose
  private final ServerSocket service = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  @AutoClose
  private final OpenSource source =
      HttpBackend.at("http://127.0.0.1:" + service.getLocalPort() + "/{key}").openSource();

  CancelledFetchTest() throws IOException {}

  private static void answer(Socket connection, String value) throws IOException {
    String response = "HTTP/1.1 200 OK\r\nContent-Length: " + value.length() + "\r\n\r\n" + value;
    connection.getOutputStream().write(response.getBytes(US_ASCII));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theKeysNextFetchWaitsUntilTheServiceHasClosedOrAnswered(boolean closes) throws IOException {
    Outcomes first = Outcomes.of("a").lasting(Duration.ofSeconds(2));
    source.fetch(first);
    try (Socket slow = service.accept()) {
      assertThat(slow.getInputStream().readAllBytes()).as("it is cancelled").isNotEmpty();
      assertThat(first.await().get(0)).startsWith("lost: ");

      Outcomes second = Outcomes.of("a");
      source.fetch(second);
      service.setSoTimeout(500);
      assertThatThrownBy(service::accept).isInstanceOf(SocketTimeoutException.class);

      if (closes) {
        slow.shutdownOutput();
      } else {
        answer(slow, "late");
      }
      service.setSoTimeout(5000);
      try (Socket next = service.accept()) {
        assertThat(next.getInputStream().read()).isEqualTo('G');
        answer(next, "new");
        assertThat(second.await()).containsExactly("new");
      }
    }
  }
}
