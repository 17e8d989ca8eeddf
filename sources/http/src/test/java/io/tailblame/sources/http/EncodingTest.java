package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The service calls its answer gzip unless it was asked for the bytes themselves. */
class EncodingTest {
  @AutoClose private final Service service = new Service();
  private final HttpBackend backend = HttpBackend.at(service.on("/v/", answering("v")) + "{key}");

  private static HttpHandler answering(String body) {
    return exchange -> {
      if (!exchange.getRequestHeaders().getFirst("Accept-Encoding").equals("identity")) {
        exchange.getResponseHeaders().set("Content-Encoding", "gzip");
      }
      reply(exchange, 200, body);
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip, br", "br;q=1.0,GZIP ;q=0.5", "*"})
  void aValueMayHaveAnyCodingThatWasListed(String asked) {
    try (OpenSource source = backend.header("Accept-Encoding", asked).openSource()) {
      assertThat(Outcomes.of("a").from(source)).containsExactly("v");
    }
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
