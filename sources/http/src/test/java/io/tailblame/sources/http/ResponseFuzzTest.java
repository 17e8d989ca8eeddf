package io.tailblame.sources.http;

import static io.tailblame.sources.testkit.Outcomes.DOUBTED_ABSENCE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.sources.testkit.Outcomes;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damaged responses, through the real source and connection but with no socket. */
class ResponseFuzzTest {
  private static final int BUDGET_BYTES = 256 << 10;
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\n";
  private static final String CHUNKED = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";

  private final Dialer closed = Dialer.onItsOwnLoop();
  private final HttpBackend backend =
      HttpBackend.at("http://127.0.0.1/{key}").cacheBuster(CacheBuster.ALWAYS);

  @BeforeEach
  void allowNoSockets() {
    closed.close();
  }

  @Test
  void aResponseEndsItsOwnFetchAndNeverTouchesTheNext() {
    Fuzzer.ofText(
            OK + "kettle",
            CHUNKED + "3\r\nket\r\n3;x=y\r\ntle\r\n0\r\nSum: 1\r\n\r\n",
            "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + OK + "kettle",
            "HTTP/1.1 404 Not Found\r\nContent-Length: 2\r\nConnection: keep-alive\r\n\r\nno",
            "HTTP/1.1 204 No Content\r\n\r\n",
            "HTTP/1.0 503 Busy\r\nContent-Length: 4\r\n\r\nbusy")
        .splicing(
            "\r\n",
            "\n",
            " ",
            "-",
            "0",
            "99999",
            "ffffffff",
            "HTTP/1.1 404 No\r\nA: ",
            "HTTP/1.1 101 Switching\r\n\r\n",
            "\r\nContent-Length: 3",
            "\r\nTransfer-Encoding: chunked",
            "\r\nAge: ",
            "\r\nCache-Status: edge; hit",
            "\r\nContent-Encoding: ",
            "\r\nConnection: close")
        .allowingBytes(1 << 20)
        .thinnedBy(2)
        .run(
            input -> {
              String outcome = twoFetches(input, Math.max(1, input.length));
              String inPieces = twoFetches(input, 7);
              if (!hasFailed(outcome) && !hasFailed(inPieces)) {
                assertThat(inPieces).isEqualTo(outcome);
              }
              String response = new String(input, UTF_8);
              if (outcome.equals(DOUBTED_ABSENCE)) {
                assertThat(response).contains("404");
              } else if (!hasFailed(outcome)) {
                assertThat(response).containsAnyOf("200", "201", "204", "207");
              }
            });
  }

  @Test
  void aValueThatIsCutShortIsNeverServed() {
    for (String whole : List.of(OK + "kettle", CHUNKED + "3\r\nket\r\n3\r\ntle\r\n0\r\n\r\n")) {
      for (int length = 0; length < whole.length(); length++) {
        assertThat(twoFetches(whole.substring(0, length).getBytes(ISO_8859_1), 1))
            .matches(ResponseFuzzTest::hasFailed);
      }
      assertThat(twoFetches(whole.getBytes(ISO_8859_1), 1)).isEqualTo("kettle");
    }
  }

  private static boolean hasFailed(String outcome) {
    return outcome.startsWith("failed: ") || outcome.startsWith("lost: ");
  }

  /** Returns the first fetch's outcome, and checks the second's if the connection is reused. */
  private String twoFetches(byte[] response, int pieceBytes) {
    MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, 0);
    HttpSource source = backend.openSource(() -> closed, new Allowance(budget));
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.config().setAllocator(new UnpooledByteBufAllocator(false));
    var to = new Addresses.Destination(InetAddress.getLoopbackAddress());
    new Connection(source.url.pool, new Dialer.Dialled(channel, to, 0)).serve(null);

    Outcomes first = Outcomes.of("first");
    source.fetch(first);
    List<ByteBuf> pieces = new ArrayList<>();
    for (int at = 0; at < response.length && channel.isActive(); at += pieceBytes) {
      ByteBuf piece =
          Unpooled.copiedBuffer(response, at, Math.min(pieceBytes, response.length - at));
      pieces.add(piece);
      channel.writeInbound(piece);
    }
    channel.releaseOutbound();
    if (first.ended() && channel.isActive()) {
      checkSecondFetch(source, channel);
    }
    channel.finishAndReleaseAll();

    assertThat(first.ended()).isTrue();
    assertThat(budget.freeBytes()).isEqualTo(BUDGET_BYTES);
    assertThat(pieces).allMatch(piece -> piece.refCnt() == 0);
    return first.await().get(0);
  }

  private static void checkSecondFetch(HttpSource source, EmbeddedChannel channel) {
    Outcomes second = Outcomes.of("second");
    source.fetch(second);
    if (channel.outboundMessages().isEmpty()) {
      return; // The rest of a refused response is still awaited.
    }
    channel.writeInbound(Unpooled.copiedBuffer(OK + "teapot", ISO_8859_1));
    assertThat(second.ended()).isTrue();
    assertThat(second.await()).containsExactly("teapot");
  }
}
