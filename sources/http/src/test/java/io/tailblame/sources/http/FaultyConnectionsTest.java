package io.tailblame.sources.http;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bare socket plays a service or balancer that stalls, or closes idle connections early. */
class FaultyConnectionsTest {
  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());

  FaultyConnectionsTest() throws IOException {
    server.setSoTimeout(30_000);
  }

  @Test
  void aHandshakeGetsNoLongerThanAConnect() {
    try (OpenSource source = open("https")) {
      assertThat(Outcomes.of("a").from(source).get(0)).contains("timed out after 2000ms");
    }
  }

  @ParameterizedTest
  @CsvSource({"'X-Nothing: said', 1500", "'Keep-Alive: max=9, timeout=1', 750"})
  void aConnectionIsNotReusedWhenItsServiceMayBeAboutToCloseIt(String header, long idleMillis)
      throws Exception {
    try (OpenSource source = open("http")) {
      Outcomes first = Outcomes.of("a");
      source.fetch(first);
      try (Socket kept = answer(header)) {
        assertThat(first.await()).containsExactly("v");
        Thread.sleep(idleMillis);
        Outcomes second = Outcomes.of("b").lasting(Duration.ofSeconds(10));
        source.fetch(second);
        assertThat(kept.getInputStream().read()).as("what the old one carries").isEqualTo(-1);
        try (Socket fresh = answer(header)) {
          assertThat(second.await()).containsExactly("v");
        }
      }
    }
  }

  @Test
  void aConnectionKeepsLookingAtItsNameAndCarriesNothingOnceThatHasMoved() throws IOException {
    AtomicReference<InetAddress> address = new AtomicReference<>(server.getInetAddress());
    AtomicInteger looks = new AtomicInteger();
    Dialer dialer =
        Dialer.resolvingWith(
            host -> {
              looks.incrementAndGet();
              return new InetAddress[] {address.get()};
            });
    HttpBackend backend = HttpBackend.at("http://shop:" + server.getLocalPort() + "/{key}");
    try (OpenSource source = backend.openSource(() -> dialer, new Allowance())) {
      Outcomes first = Outcomes.of("a");
      source.fetch(first);
      eventually().until(() -> looks.get() > 1);
      address.set(InetAddress.getByAddress(new byte[] {127, 0, 0, 2}));
      int before = looks.get();
      eventually().until(() -> looks.get() > before + 1);
      try (Socket kept = answer("X-Nothing: said")) {
        assertThat(first.await()).containsExactly("v");
        assertThat(Outcomes.of("b").from(source))
            .containsExactly("failed: cannot connect to the service");
      }
    }
  }

  @Test
  void aHostMayHaveAnUnderscore() {
    UrlTemplate template = new UrlTemplate("http://shop_stock:8080/{key}");

    assertThat(Origin.of(template.example()))
        .isEqualTo(new Origin(false, "shop_stock", 8080, "shop_stock:8080"));
  }

  private OpenSource open(String scheme) {
    return HttpBackend.at(scheme + "://127.0.0.1:" + server.getLocalPort() + "/{key}").openSource();
  }

  private Socket answer(String header) throws IOException {
    Socket socket = server.accept();
    var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    assertThat(request.lines().anyMatch(String::isEmpty)).isTrue();
    String response = "HTTP/1.1 200 OK\r\n" + header + "\r\nContent-Length: 1\r\n\r\nv";
    socket.getOutputStream().write(response.getBytes(UTF_8));
    return socket;
  }
}
