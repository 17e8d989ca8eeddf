package io.tailblame.sources.grpc;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.grpc.Status;
import io.tailblame.Codec;
import io.tailblame.server.EmbeddedServer;
import io.tailblame.sources.http.ClientCredentials;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The service takes only the latest token that its login server has issued. */
class GrpcOauthTest {
  private final AtomicInteger issued = new AtomicInteger();
  private volatile int loginStatus = 200;
  @AutoClose private final PriceServer service = new PriceServer();
  private HttpServer login;
  private String tokenUrl;

  @BeforeEach
  void start() throws IOException {
    login = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    login.createContext("/token", this::issue);
    login.start();
    tokenUrl = "http://127.0.0.1:" + login.getAddress().getPort() + "/token";
    service.handler =
        (ask, replies) -> {
          String token = service.headers.get(GrpcChannel.headerNamed("authorization"));
          if (!("Bearer t" + issued).equals(token)) {
            replies.onError(Status.UNAUTHENTICATED.asException());
          } else if (PriceServer.field(ask, "sku").equals("gone")) {
            replies.onError(Status.NOT_FOUND.asException());
          } else {
            PriceServer.send(replies, "v".getBytes(UTF_8));
          }
        };
  }

  @AfterEach
  void stop() {
    login.stop(0);
  }

  private void issue(HttpExchange exchange) throws IOException {
    String reply =
        loginStatus == 200
            ? "{\"access_token\":\"t" + issued.incrementAndGet() + "\"}"
            : "{\"error\":\"invalid_client\"}";
    try (exchange) {
      exchange.sendResponseHeaders(loginStatus, 0);
      exchange.getResponseBody().write(reply.getBytes(UTF_8));
    }
  }

  private GrpcBackend backendOf(String clientId) {
    return GrpcBackend.at("grpc://127.0.0.1:" + service.port())
        .method("shop.Prices/Get")
        .request("{\"sku\": \"{key}\"}")
        .descriptorSet(PriceServer.DESCRIPTOR_SET)
        .oauth(ClientCredentials.of(tokenUrl, clientId, () -> "hunter2"));
  }

  private static List<String> fetch(OpenSource source, String... keys) {
    return Outcomes.of(keys).lasting(Duration.ofSeconds(20)).from(source);
  }

  @Test
  void callsShareOneTokenAndARevokedTokenFailsNone() {
    try (OpenSource source = backendOf("shop").openSource()) {
      assertThat(fetch(source, "a", "b", "gone"))
          .containsExactly("v", "v", Outcomes.DOUBTED_ABSENCE);
      assertThat(issued).hasValue(1);
      letTheBoundPass();
      issued.incrementAndGet();

      assertThat(fetch(source, "a", "b", "c")).containsOnly("v");
      assertThat(issued).hasValue(3);
    }
  }

  @Test
  void aServiceThatRejectsEveryTokenIsAskedTwiceAtMost() {
    try (OpenSource source = backendOf("shop").openSource()) {
      assertThat(fetch(source, "a")).containsExactly("v");
      letTheBoundPass();
      service.handler = (ask, replies) -> replies.onError(Status.UNAUTHENTICATED.asException());

      assertThat(fetch(source, "b"))
          .containsExactly("failed: the service answered UNAUTHENTICATED");
      assertThat(service.requests).containsExactly("{'sku':'a'}", "{'sku':'b'}", "{'sku':'b'}");
    }
  }

  @Test
  void aRefusedLoginFailsTheLookupWithItsCauseAndMakesNoCall() {
    loginStatus = 401;
    try (OpenSource source = backendOf("shop").openSource()) {
      assertThat(fetch(source, "a").get(0))
          .startsWith("failed: cannot get an OAuth token")
          .endsWith("401, invalid_client");
      assertThat(service.requests).isEmpty();
    }
  }

  @Test
  void twoClientsShareNoEntries() {
    assertThat(backendOf("shop").dataset())
        .isNotEqualTo(backendOf("outlet").dataset())
        .doesNotContain("hunter2");
  }

  @Test
  void anAuthorizationHeaderBesideOauthIsRefused() {
    assertThatThrownBy(backendOf("shop").header("authorization", "Bearer x")::openSource)
        .hasMessageContaining("remove one of them");
  }

  @Test
  void aFleetFileLogsInForReflectionAndForCalls(@TempDir Path folder) throws IOException {
    String fleet =
        """
        cache: 16MB
        backends:
          - name: prices
            type: grpc
            source:
              url: grpc://127.0.0.1:%d
              method: shop.Prices/Get
              request: '{"sku": "{key}"}'
              oauth: {token_url: "%s", client_id: shop, client_secret: hunter2}
        """
            .formatted(service.port(), tokenUrl);
    Path file = Files.writeString(folder.resolve("fleet.yaml"), fleet);
    try (EmbeddedServer server = EmbeddedServer.builder(file, "a").open()) {
      var prices = server.cache().existingBackend("prices", Codec.utf8());

      eventually()
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(prices.get("a")).hasValue("v"));
    }
  }
}
