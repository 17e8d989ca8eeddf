package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each proxy on the way may add a line of its own to a header. */
class RepeatedHeadersTest {
  @AutoClose private final Service service = new Service();

  @ParameterizedTest
  @CsvSource({
    "X-Cache-Status, MISS, HIT",
    "X-Cache, HIT, MISS",
    "Cache-Status, inner; fwd=miss, outer; hit",
    "Age, 0, 13"
  })
  void aHitOnAnyLineIsRefused(String name, String first, String second) {
    assertThat(fetchWith(name, first, second)).startsWith("failed: a cache on the way");
  }

  @Test
  void nginxShowsOnAnyLine() {
    assertThat(fetchWith("Server", "shop", "nginx")).startsWith(Protocol.NONCE_PARAMETER);
  }

  @ParameterizedTest
  @CsvSource({"Tailblame-Position, 7:9, 7:1", "Tailblame-Key, a, b"})
  void aProofThatContradictsItselfIsRefused(String name, String first, String second) {
    assertThat(fetchWith(name, first, second)).startsWith("failed: ").contains(name);
    assertThat(fetchWith(name, first, first)).isEqualTo("null");
  }

  /** Returns the outcome of a fetch whose value is its query. */
  private String fetchWith(String name, String first, String second) {
    String url =
        service.on(
            "/" + second.hashCode() + "/",
            exchange -> {
              exchange.getResponseHeaders().set(Protocol.POSITION_HEADER, "7:9");
              exchange.getResponseHeaders().set(Protocol.KEY_HEADER, "a");
              exchange.getResponseHeaders().set(name, first);
              exchange.getResponseHeaders().add(name, second);
              reply(exchange, 200, String.valueOf(exchange.getRequestURI().getQuery()));
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").openSource()) {
      return Outcomes.of("a").after(new Position(7, 5)).from(source).get(0);
    }
  }
}
