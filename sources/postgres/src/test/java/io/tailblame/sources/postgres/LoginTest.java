package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoginTest {
  @Test
  void aLoginThatIsNeverAnsweredIsGivenUpSoon() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/shop?sslmode=disable".formatted(silent.getLocalPort());
      long beganNanos = System.nanoTime();
      try (OpenSource source = PostgresBackend.at(url).query(Shop.QUERY).openSource()) {
        assertThat(Outcomes.of("1").from(source).get(0)).contains("timed out");
      }
      assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
          .isLessThan(Duration.ofSeconds(9));
    }
  }
}
