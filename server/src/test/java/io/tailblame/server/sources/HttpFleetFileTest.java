package io.tailblame.server.sources;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.server.EmbeddedServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An HTTP service as it is, described by the fleet file alone. */
class HttpFleetFileTest {
  private static final String FLEET =
      """
      cache: 16MB
      deadline: 1.5s
      backends:
        - name: prices
          type: http
          source:
            url: SERVICE/prices?locale={locale}
            key: "{sku}:{locale}"
            body: '{"data": [{"sku": "{sku...}"}]}'
            items: data
            key_field: sku
            headers: {Authorization: "Bearer ${file:token}"}
        - name: offers
          type: http
          source:
            url: SERVICE/offers/{key}
            oauth: {token_url: SERVICE/token, client_id: shop, client_secret: "${file:token}", scope: read}
      """;

  @TempDir private Path folder;
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final HttpServer service =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 16);

  HttpFleetFileTest() throws IOException {
    service.createContext("/", this::echo);
    service.start();
  }

  @AfterEach
  void stop() {
    service.stop(0);
  }

  private void echo(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      requests.add(
          exchange.getRequestURI() + " " + exchange.getRequestHeaders().getFirst("Authorization"));
      exchange.sendResponseHeaders(200, 0);
      exchange
          .getResponseBody()
          .write(
              (body.endsWith("scope=read") ? "{\"access_token\":\"issued\"}" : body)
                  .getBytes(UTF_8));
    }
  }

  private EmbeddedServer open() throws IOException {
    Files.writeString(folder.resolve("token"), "t1\n");
    String fleet = FLEET.replace("SERVICE", "http://127.0.0.1:" + service.getAddress().getPort());
    return EmbeddedServer.builder(Files.writeString(folder.resolve("fleet.yaml"), fleet), "a")
        .open();
  }

  @Test
  void aBatchIsPostedWithTheTokenThatItsFileHoldsNow() throws IOException {
    try (EmbeddedServer server = open()) {
      BackendCache<String> prices = server.cache().existingBackend("prices", Codec.utf8());
      eventually()
          .ignoreExceptions()
          .until(
              () -> prices.getAll(List.of("a:de", "b:de")),
              Map.of("a:de", "{\"sku\":\"a\"}", "b:de", "{\"sku\":\"b\"}")::equals);
      assertThat(requests).containsOnly("/prices?locale=de Bearer t1");

      Files.writeString(folder.resolve("token"), "t2\r\n");

      eventually()
          .ignoreExceptions()
          .until(
              () ->
                  prices.getFresh("a:de").isPresent()
                      && requests.contains("/prices?locale=de Bearer t2"));
    }
  }

  @Test
  void oauthLogsInWithTheSecretInAFile() throws IOException {
    try (EmbeddedServer server = open()) {
      BackendCache<String> offers = server.cache().existingBackend("offers", Codec.utf8());
      eventually().ignoreExceptions().until(() -> offers.get("a").isPresent());
    }

    assertThat(requests).containsOnly("/token Basic c2hvcDp0MQ==", "/offers/a Bearer issued");
  }
}
