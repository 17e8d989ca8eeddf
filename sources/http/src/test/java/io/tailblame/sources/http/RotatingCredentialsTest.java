package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The service takes only the latest token that its login server has issued. */
class RotatingCredentialsTest {
  private final AtomicInteger issued = new AtomicInteger();
  private final List<String> logins = new CopyOnWriteArrayList<>();
  private volatile String secret = "hunter2 &:";
  private volatile int loginStatus = 200;
  private volatile String loginReply =
      "{\"access_token\":\"t%d\",\"token_type\":\"Bearer\",\"expires_in\":3600}";

  @AutoClose private final Service login = new Service();
  @AutoClose private final Service service = new Service();
  private final ClientCredentials credentials =
      ClientCredentials.of(login.on("/token", this::issue), "shop", () -> secret);
  private final HttpBackend backend = HttpBackend.at(service.on("/v/", guarding("v")) + "{key}");

  private void issue(HttpExchange exchange) throws IOException {
    logins.add(
        exchange.getRequestHeaders().getFirst("Authorization")
            + " "
            + new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    int number = loginStatus == 200 ? issued.incrementAndGet() : 0;
    reply(exchange, loginStatus, loginReply.replace("%d", String.valueOf(number)));
  }

  private HttpHandler guarding(String body) {
    return exchange -> {
      String token = exchange.getRequestHeaders().getFirst("Authorization");
      reply(exchange, token.equals("Bearer t" + issued) ? 200 : 401, body);
    };
  }

  private static String fetch(OpenSource source) {
    return Outcomes.of("a").from(source).get(0);
  }

  @Test
  void aRotatingHeaderIsReadForEachRequestAndLeavesTheDatasetAlone() {
    AtomicReference<String> token = new AtomicReference<>("Bearer t0");
    try (OpenSource source =
        backend.rotatingHeader("Authorization", "shop", token::get).openSource()) {
      assertThat(fetch(source)).isEqualTo("v");
      token.set("Bearer t1\r\nX: hunter2");
      assertThat(fetch(source)).as("with the last good token").isEqualTo("v");
      try (OpenSource started = backend.openSource()) {
        assertThat(fetch(started))
            .isEqualTo("failed: the Authorization header must be printable ASCII, on one line");
      }
      token.set("Bearer t" + issued.incrementAndGet());

      assertThat(fetch(source)).isEqualTo("v");
      assertThat(backend.dataset()).isEqualTo(source.dataset());
      assertThat(backend.rotatingHeader("Authorization", "outlet", token::get).dataset())
          .isNotEqualTo(source.dataset());
    }
  }

  @Test
  void manyFetchesShareOneLoginWithHttpBasic() {
    try (OpenSource source =
        backend.oauth(credentials.withParameter("scope", "a b")).openSource()) {
      assertThat(Outcomes.of("a", "b", "c").from(source)).containsOnly("v");
      assertThat(fetch(source)).isEqualTo("v");
    }
    String basic = Base64.getEncoder().encodeToString("shop:hunter2%20%26%3A".getBytes(UTF_8));
    assertThat(logins)
        .containsExactly("Basic " + basic + " grant_type=client_credentials&scope=a%20b");
  }

  @Test
  void aRevokedTokenFailsNoFetchAndTheNextLoginHasTheNewSecret() {
    try (OpenSource source = backend.oauth(credentials.withSecretInBody()).openSource()) {
      assertThat(fetch(source)).isEqualTo("v");
      letTheBoundPass();
      secret = "next";
      issued.incrementAndGet();

      assertThat(Outcomes.of("a", "b", "c").from(source)).containsOnly("v");
    }
    assertThat(logins)
        .hasSize(2)
        .last()
        .isEqualTo("null grant_type=client_credentials&client_id=shop&client_secret=next");
  }

  @Test
  @ExpectedToFail(
      value = "each source's new token revokes the other's, and it may ask only once a second",
      withExceptions = AssertionError.class)
  void twoSourcesShareAClientThatMayHaveOnlyOneToken() {
    try (OpenSource one = backend.oauth(credentials).openSource();
        OpenSource other = backend.openSource()) {
      for (int round = 0; round < 10; round++) {
        assertThat(List.of(fetch(one), fetch(other))).containsOnly("v");
      }
    }
  }

  @Test
  void theFeedLogsInAgainToo() {
    backend.feedUrl(service.on("/changes", guarding("tailblame-changes/1 current 7:0 0\n")));
    try (OpenFeed feed = backend.oauth(credentials).openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      issued.incrementAndGet();

      assertThat(reader.catchUp()).isEmpty();
    }
  }

  @Test
  void aTokenIsRenewedAtHalfItsLifeAndServesToItsEndIfThatFails() {
    AtomicLong seconds = new AtomicLong();
    try (HttpSource source = backend.openSource(Dialer::onItsOwnLoop, new Allowance())) {
      AccessTokens tokens =
          new AccessTokens(credentials, source.client, () -> SECONDS.toNanos(seconds.get()));
      Supplier<String> header = () -> tokens.current().join().header().toString();
      assertThat(header.get()).isEqualTo("Bearer t1");
      seconds.set(1800);
      assertThat(header.get()).isEqualTo("Bearer t1");
      eventually().until(header::get, "Bearer t2"::equals);

      loginStatus = 503;
      seconds.set(1800 + 3599);
      assertThat(header.get()).isEqualTo("Bearer t2");
      seconds.set(1800 + 3600);
      assertThatThrownBy(header::get).hasMessageContaining("status 503");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          401 | {"error":"invalid_client","error_description":"hunter2"} | status 401, invalid_client
          400 | {"error":"hunter2"}                                      | status 400
          404 | <html>                                                   | status 404
          200 | <html>                                                   | not JSON with a bearer
          200 | {"access_token":"hunter2","token_type":"mac"}            | not JSON with a bearer
          """)
  void aFailedLoginIsNamedAndNotRepeatedForEachFetch(int status, String body, String cause) {
    loginStatus = status;
    loginReply = body;
    long beganNanos = System.nanoTime();
    try (OpenSource source = backend.oauth(credentials).openSource()) {
      for (int i = 0; i < 50; i++) {
        assertThat(fetch(source))
            .startsWith("failed: cannot get an OAuth token")
            .contains(cause)
            .doesNotContain("hunter2");
      }
    }
    assertThat(logins.size() - 1L)
        .isLessThanOrEqualTo(NANOSECONDS.toSeconds(System.nanoTime() - beganNanos));
    assertThat(service.requests).isEmpty();
  }

  @Test
  void oneRejectedRequestFailsNoOtherWhileTheTokenServerIsDown() {
    service.on("/v/restricted", exchange -> reply(exchange, 401, ""));
    try (OpenSource source = backend.oauth(credentials).openSource()) {
      assertThat(fetch(source)).isEqualTo("v");
      letTheBoundPass();
      loginStatus = 503;

      assertThat(Outcomes.of("restricted").from(source).get(0)).startsWith("failed: ");
      assertThat(fetch(source)).isEqualTo("v");
    }
  }

  @Test
  void aTokenThatWasJustGivenAgainAsItRanOutIsReplacedAtOnce() {
    String renewed = loginReply;
    loginReply = "{\"access_token\":\"t1\",\"expires_in\":0}";
    AtomicLong seconds = new AtomicLong();
    try (HttpSource source = backend.openSource(Dialer::onItsOwnLoop, new Allowance())) {
      AccessTokens tokens =
          new AccessTokens(credentials, source.client, () -> SECONDS.toNanos(seconds.get()));
      tokens.current().join();
      seconds.set(5);
      AccessTokens.Token again = tokens.current().join();
      loginReply = renewed;

      AccessTokens.Token next = again.replacement().join();

      assertThat(next.header()).hasToString("Bearer t3");
      assertThat(next.replacement()).as("a new token's, within a second").isNull();
    }
  }
}
