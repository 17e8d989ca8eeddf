package io.tailblame.sources.http;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A backlog of changes, behind a link that carries 1 MB a second on each connection. */
class SlowFeedLinkTest {
  private final ChangeEndpoint changes = Service.settledLog();
  @AutoClose private final Service service = new Service();
  private final String url = service.on("/changes", this::trickle);
  @AutoClose private final OpenFeed feed = HttpBackend.at(url + "/{key}").feedUrl(url).openFeed();
  private final Position start = feed.changesSince(null).join().to();

  private void trickle(HttpExchange exchange) throws IOException {
    String since = exchange.getRequestURI().getQuery().replaceAll("since=|&.*", "");
    byte[] body =
        changes
            .reply(since, exchange.getRequestHeaders().getFirst(ChangeEndpoint.ACCEPT_HEADER))
            .getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      for (int from = 0; from < body.length; from += 10_000) {
        exchange.getResponseBody().write(body, from, Math.min(10_000, body.length - from));
        LockSupport.parkNanos(MILLISECONDS.toNanos(10));
      }
    }
  }

  /** Gives each poll up after 2 s, as a relay does, and returns the first answer. */
  private Changes firstAnswer() {
    return eventually()
        .ignoreExceptions()
        .until(() -> feed.changesSince(start).orTimeout(2, SECONDS).join(), answer -> true);
  }

  @Test
  void valuesThatTakeTooLongAreLeftOutAndNoKeyIsLost() {
    for (int i = 0; i < 300; i++) {
      changes.committed("k" + i, 1, new byte[10_000]);
    }

    Changes answer = firstAnswer();

    assertThat(answer.from()).isEqualTo(start);
    assertThat(answer.keys()).hasSize(300);
  }

  @Test
  void keysThatTakeTooLongResetTheFeed() {
    for (int i = 0; i < Changes.MAX_KEYS; i++) {
      changes.committed(i + ":".repeat(300));
    }

    Changes answer = firstAnswer();

    assertThat(answer.from()).isNull();
    assertThat(answer.reason()).contains("too long");
    assertThat(feed.changesSince(answer.to()).join().keys()).isEmpty();
  }
}
