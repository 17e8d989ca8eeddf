package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** The parts of a response that decide what a later request holds, or when it is sent. */
class SteeringFuzzTest {
  private static final String[] WORDS = {
    "\"", "\\", "\\r\\n", "\\u0000", "-", "0", "99999999999", " ", "[", "{", "null"
  };

  @Test
  void aDamagedRetryAfterAsksForAWaitOnlyWithANumber() {
    Fuzzer.ofText("120", "Fri, 31 Dec 2100 23:59:59 GMT")
        .splicing(WORDS)
        .run(
            input -> {
              if (RetryAfter.nanosIn(responseWith("Retry-After", input)) > 0) {
                assertThat(new String(input, ISO_8859_1)).containsPattern("[1-9]");
              }
            });
  }

  @Test
  void aDamagedEntityTagIsIgnoredOrSafeToSend() {
    EntityTags tags = new EntityTags("shop", true, Clock.SYSTEM);
    Fuzzer.ofText("\"5f3a-1c\"", "W/\"7\"")
        .splicing(WORDS)
        .run(
            input -> {
              String tag = tags.usableIn(responseWith("ETag", input).headers());
              if (tag != null) {
                assertThat(tag).matches("[!-~]+").endsWith("\"");
              }
            });
  }

  @Test
  void aDamagedTokenReplyIsRefusedOrSafeToSend() throws IOException {
    AtomicReference<byte[]> reply = new AtomicReference<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(reply.get());
          }
        });
    server.start();
    var credentials =
        ClientCredentials.of(
            "http://127.0.0.1:" + server.getAddress().getPort() + "/", "shop", () -> "secret");
    try {
      Fuzzer.ofText(
              "{\"access_token\":\"a.b-c\",\"scope\":[\"x\"],\"token_type\":\"Bearer\",\"expires_in\":60}")
          .splicing(WORDS)
          .allowingBytes(2 << 20)
          .thinnedBy(100)
          .run(
              input -> {
                reply.set(input);
                try (AccessTokens tokens = AccessTokens.open(credentials, ClientTls.JVM)) {
                  assertThat(tokens.current().get().header()).matches("Bearer [\\t -~]+");
                } catch (ExecutionException e) {
                  assertThat(e)
                      .hasMessageEndingWith("its reply is not JSON with a bearer access_token");
                }
              });
    } finally {
      server.stop(0);
    }
  }

  private static HttpResponse responseWith(String header, byte[] value) {
    HttpHeaders headers =
        DefaultHttpHeadersFactory.headersFactory().withValidation(false).newHeaders();
    headers.add(header, new String(value, ISO_8859_1));
    return new DefaultHttpResponse(
        HttpVersion.HTTP_1_1, HttpResponseStatus.SERVICE_UNAVAILABLE, headers);
  }
}
