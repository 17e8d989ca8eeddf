package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The service compresses its answer unless it was asked for the bytes themselves. */
class EncodingTest {
  private static final String GZIP_MAGIC = "\u001f";

  @AutoClose private final Service service = new Service();
  private final HttpBackend backend = HttpBackend.at(service.on("/v/", answering("v")) + "{key}");

  private static HttpHandler answering(String body) {
    return exchange -> {
      if (exchange.getRequestHeaders().getFirst("Accept-Encoding").equals("identity")) {
        reply(exchange, 200, body);
      } else {
        replyInGzip(exchange, "gzip", body);
      }
    };
  }

  private static void replyInGzip(HttpExchange exchange, String label, String body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Encoding", label);
    exchange.sendResponseHeaders(200, 0);
    try (OutputStream out = exchange.getResponseBody()) {
      out.write(gzip(body));
    }
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private HttpBackend encoding(String label, String body) {
    String url = service.on("/" + label + "/", exchange -> replyInGzip(exchange, label, body));
    return HttpBackend.at(url + "{key}").header("Accept-Encoding", "*");
  }

  private static String fetch(HttpBackend backend) {
    try (OpenSource source = backend.openSource()) {
      return Outcomes.of("a").from(source).get(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip, br", "br;q=1.0,GZIP ;q=0.5", "*"})
  void aValueMayHaveAnyCodingThatWasListed(String asked) throws IOException {
    assertThat(fetch(backend.header("Accept-Encoding", asked)))
        .isEqualTo(new String(gzip("v"), UTF_8));
  }

  @Test
  void aCompressedReplyIsJudgedByWhatItHolds() {
    HttpBackend failing = encoding("gzip", "{\"error\": \"busy\"}");

    assertThat(fetch(failing)).startsWith("doubtful: ");
    assertThat(fetch(failing.failed("error"))).startsWith("failed: the service reports");
    assertThat(fetch(failing.failed("never"))).startsWith(GZIP_MAGIC);
  }

  @Test
  void aCompressedValueThatIsNoTextIsGood() {
    assertThat(fetch(encoding("gzip", "\0\0\0\u0018ftypisom"))).startsWith(GZIP_MAGIC);
  }

  @Test
  void aReplyThatCannotBeDecodedIsNotTakenForGood() {
    HttpBackend unknown = encoding("br", "{}");

    assertThat(fetch(unknown)).startsWith("doubtful: ");
    assertThat(fetch(unknown.failed("error"))).startsWith("failed: the reply is not JSON");
    assertThat(fetch(unknown.failed("never"))).startsWith(GZIP_MAGIC);
  }

  @ParameterizedTest
  @ValueSource(strings = {"br, zstd", "br, gzip;q=0"})
  void aValueMayHaveNoOther(String asked) {
    try (OpenSource source = backend.header("Accept-Encoding", asked).openSource()) {
      assertThat(Outcomes.of("a").from(source).get(0)).startsWith("failed: ");
    }
  }

  @Test
  void withBatchesAKeyAloneIsPlainTooSoThatItHasOneValue() {
    String batchUrl =
        service.on("/batch", answering("tailblame-batch/1\n200 1 a\nv\n200 1 b\nv\n"));
    try (OpenSource source =
        backend.header("Accept-Encoding", "gzip").batchUrl(batchUrl).openSource()) {
      assertThat(Outcomes.of("a", "b").from(source)).containsOnly("v");
      assertThat(Outcomes.of("a").from(source)).containsOnly("v");
    }
    assertThat(service.requests)
        .allMatch(x -> x.getRequestHeaders().getFirst("Accept-Encoding").equals("identity"));
  }

  @Test
  void theFeedAsksForNoCoding() {
    backend.header("Accept-Encoding", "gzip");
    String feedUrl = service.on("/changes", answering("tailblame-changes/1 reset 7:0 0\n"));
    try (OpenFeed feed = backend.feedUrl(feedUrl).openFeed()) {
      assertThat(FeedReader.verdict(feed)).isEqualTo(FeedReader.FOLLOWED);
    }
  }
}
