package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.Outcomes.DOUBTED_ABSENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.memory.Tally;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpSourceTest {
  @AutoClose private final Service service = new Service();
  private final String echo = service.on("/echo/", x -> reply(x, 200, key(x))) + "{key}";

  @Test
  void keysStayData() {
    String[] keys = {
      "a b+c", "a/b", "?q=1&r#f", "%2e%2e", "é😀", "\r\nX: y", "{key}", "$1", "..a;b"
    };
    assertThat(fetch(HttpBackend.at(echo), Outcomes.of(keys))).containsExactly(keys);
    String query = service.on("/q", x -> reply(x, 200, x.getRequestURI().getRawQuery()));
    assertThat(fetch(HttpBackend.at(query + "?id={key}&x=1"), Outcomes.of("a&x=2", "..", "")))
        .containsExactly("id=a%26x%3D2&x=1", "id=..&x=1", "id=&x=1");
  }

  @Test
  void aKeyThatCouldReachAnotherResourceIsNotSent() {
    List<String> outcomes =
        fetch(
            HttpBackend.at(echo),
            Outcomes.of("a", "..", ".", "", "a/../b", "a\\..\\b", "..;x/b", "a//b", "/a", "a/"));
    assertThat(outcomes.get(0)).isEqualTo("a");
    assertThat(outcomes.subList(1, 10)).allMatch(each -> each.startsWith("failed: a key in a URL"));
    assertThat(fetch(HttpBackend.at(echo), new Outcomes(List.of(Key.wrap(new byte[] {-1})))))
        .containsExactly("failed: the key is not valid UTF-8");
    assertThat(service.requests).hasSize(1);
  }

  @Test
  void aTrusted404IsNotDoubtedThoughThereIsNoFeed() {
    String url = service.on("/gone/", exchange -> reply(exchange, 404, ""));
    try (OpenSource source = HttpBackend.at(url + "{key}").trust404(true).openSource()) {
      assertThat(Outcomes.of("a").from(source)).containsExactly(Outcomes.NOT_FOUND);
    }
  }

  @Test
  void eachStatusHasItsMeaningAndNoRedirectIsFollowed() {
    String url =
        service.on(
            "/status/",
            x -> {
              x.getResponseHeaders().set("Location", "/echo/elsewhere");
              reply(x, Integer.parseInt(key(x)), "");
            });
    String failed = "failed: the service answered with status ";
    assertThat(
            fetch(
                HttpBackend.at(url + "{key}"),
                Outcomes.of("200", "204", "404", "206", "302", "401", "503", "504")))
        .containsExactly(
            "",
            "",
            DOUBTED_ABSENCE,
            failed + 206,
            failed + 302,
            failed + 401,
            failed + 503,
            "lost: the service answered with status 504");
    assertThat(service.requests).hasSize(8);
  }

  @Test
  void aBrokenConnectionIsLostAndNotRetried() {
    String url =
        service.on(
            "/k/",
            x -> {
              if (key(x).equals("drop")) {
                throw new IllegalStateException("closes the connection");
              }
              reply(x, 200, key(x));
            });
    try (OpenSource source = HttpBackend.at(url + "{key}").connections(1).openSource()) {
      List<String> outcomes = Outcomes.of("a", "drop", "b").from(source);
      assertThat(outcomes.get(1)).startsWith("lost: ");
      assertThat(outcomes).startsWith("a").endsWith("b");
      assertThat(service.requests).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Content-Length: 9\r\n", "Transfer-Encoding: chunked\r\n"})
  void aValueThatMayBeCutShortIsNotUsed(String framing) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        OpenSource source =
            HttpBackend.at("http://127.0.0.1:" + server.getLocalPort() + "/{key}").openSource()) {
      Outcomes batch = Outcomes.of("a");
      source.fetch(batch);
      try (Socket socket = server.accept()) {
        socket
            .getOutputStream()
            .write(("HTTP/1.1 200 OK\r\n" + framing + "\r\n9\r\nab").getBytes(UTF_8));
        socket.shutdownOutput();
        assertThat(batch.await().get(0)).matches("(failed|lost): .*");
      }
    }
  }

  @Test
  void aFetchThatIsNeverSentFails() {
    service.close();
    assertThat(fetch(HttpBackend.at(echo), Outcomes.of("a")))
        .containsExactly("failed: cannot connect to the service");
  }

  @Test
  void theServiceIsToldTheLifetimeAndDroppedAfterIt() {
    HttpBackend silent = HttpBackend.at(service.on("/k/", x -> {}) + "{key}").header("X-Team", "a");
    assertThat(fetch(silent, Outcomes.of("a").lasting(Duration.ofSeconds(3))))
        .containsExactly("lost: the service did not answer in time");
    var headers = service.requests.get(0).getRequestHeaders();
    assertThat(Integer.parseInt(headers.getFirst(Protocol.TIMEOUT_HEADER))).isBetween(1, 3000);
    assertThat(headers.getFirst("X-Team")).isEqualTo("a");
  }

  @Test
  void aLargeValueFailsAloneWithOrWithoutALength() {
    String url =
        service.on(
            "/k/",
            x -> {
              int size = key(x).equals("fits") ? 100_000 : Value.MAX_BYTES + 1;
              try (x) {
                x.sendResponseHeaders(200, key(x).equals("sized") ? size : 0);
                x.getResponseBody().write("x".repeat(size).getBytes(UTF_8));
              }
            });
    String large = "failed: " + Job.TOO_LARGE;
    assertThat(fetch(HttpBackend.at(url + "{key}"), Outcomes.of("sized", "chunked", "fits")))
        .containsExactly(large, large, "x".repeat(100_000));
  }

  @Test
  void stalledRepliesHoldBoundedMemoryAndGiveItBack() {
    String url =
        service.on(
            "/k/",
            x -> {
              if (key(x).equals("small")) {
                reply(x, 200, "v");
              } else {
                x.sendResponseHeaders(200, Value.MAX_BYTES);
                x.getResponseBody().flush();
              }
            });
    MemoryBudget budget = new MemoryBudget(256 << 20, 0);
    try (OpenSource source =
        HttpBackend.at(url + "{key}").openSource(Dialer::onItsOwnLoop, new Allowance(budget))) {
      Outcomes stalled = Outcomes.of("0123456789".split("", 10)).lasting(Duration.ofSeconds(5));
      assertThat(stalled.from(source))
          .filteredOn("failed: too many large values are arriving at once"::equals)
          .hasSize(2);
      assertThat(Outcomes.of("small").from(source)).containsExactly("v");
      assertThat(budget.freeBytes()).isEqualTo(256 << 20);
    }
  }

  @Test
  void aBatchIsOneRequestAndEachKeyHasItsOwnFate() {
    String large = "x".repeat(Value.MAX_BYTES + 1);
    String url =
        service.on(
            "/batch",
            x -> {
              String asked = new String(x.getRequestBody().readAllBytes(), UTF_8);
              reply(
                  x,
                  asked.equals("tailblame-batch/1\na%20b\nlarge\ngone\nsick\n07\n") ? 200 : 400,
                  "tailblame-batch/1\n404 0 gone\n\n200 1 7\nx\n500 2 sick\nno\n"
                      + ("200 " + large.length() + " large\n" + large + "\n")
                      + "200 3 a%20b\nx\ny\n");
            });
    assertThat(
            fetch(
                HttpBackend.at(echo).batchUrl(url),
                Outcomes.of("a b", "large", "gone", "sick", "07")))
        .containsExactly(
            "x\ny",
            "failed: " + Job.TOO_LARGE,
            DOUBTED_ABSENCE,
            "failed: the service answered with status 500",
            "failed: the batch endpoint left this key out, or spells it another way");
    assertThat(service.requests).hasSize(1);
  }

  @Test
  void aValueWithNoRoomFailsAloneInItsBatch() {
    String body = "tailblame-batch/1\n200 100000 a\n" + "x".repeat(100_000) + "\n200 1 b\ny\n";
    HttpBackend backend = HttpBackend.at(echo).batchUrl(service.on("/b", x -> reply(x, 200, body)));
    try (OpenSource source =
        backend.openSource(Dialer::onItsOwnLoop, new Allowance(new MemoryBudget(0, 0)))) {
      assertThat(Outcomes.of("a", "b").from(source))
          .containsExactly("failed: " + Allowance.NO_ROOM, "y");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<html>\n",
        "tailblame-batch/1\n200 1 a\né\n",
        "tailblame-batch/1\n200 9 a\nshort\n",
        "tailblame-batch/1\n200 -1 a\n\n"
      })
  void aMalformedBatchGivesNoValue(String body) {
    HttpBackend backend = HttpBackend.at(echo).batchUrl(service.on("/b", x -> reply(x, 200, body)));
    assertThat(fetch(backend, Outcomes.of("a", "b"))).allMatch(each -> each.startsWith("failed: "));
  }

  @Test
  void aBatchMayArriveInAnyPieces() throws Refusal {
    byte[] body = "tailblame-batch/1\n200 3 a\nx\ny\n200 0 b\n\n404 0 c\n\n".getBytes(UTF_8);
    for (int size = 1; size <= body.length; size++) {
      Outcomes batch = Outcomes.of("a", "b", "c");
      Map<String, Job.Item> items = new HashMap<>();
      Job.of(batch).items().forEach(item -> items.put(item.key().toString(), item));
      BatchReader reader =
          new BatchReader(
              items, new Body(new Allowance(), new Tally(new Allowance())), Job.Item::answer);
      for (int at = 0; at < body.length; at += size) {
        reader.read(ByteBuffer.wrap(body, at, Math.min(size, body.length - at)));
      }
      assertThat(batch.await()).containsExactly("x\ny", "", Outcomes.NOT_FOUND);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://localhost/hunter2",
        "http://{key}.localhost/hunter2",
        "http://localhost:{key}/hunter2",
        "http://localhost/hunter2#{key}",
        "http://ann:hunter2@localhost/{key}",
        "file:///hunter2/{key}",
        "http://localhost/hunter2 {key}"
      })
  void aWrongTemplateIsRefusedAndNotRepeated(String template) {
    assertThatThrownBy(() -> HttpBackend.at(template))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aHeaderCannotAddAnother() {
    assertThatThrownBy(() -> HttpBackend.at(echo).header("A", "b\r\nC: d"))
        .hasMessageContaining("one line");
  }

  private static List<String> fetch(HttpBackend backend, Outcomes batch) {
    try (OpenSource source = backend.openSource()) {
      return batch.from(source);
    }
  }
}
