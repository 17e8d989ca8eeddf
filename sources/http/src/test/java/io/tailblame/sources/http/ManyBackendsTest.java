package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.Outcomes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It uses up the process's budget.")
class ManyBackendsTest {
  @AutoClose private final Service service = new Service();

  @Test
  void smallValuesThatStallAreChargedToo() {
    String url =
        service.on(
            "/stall/",
            x -> {
              x.sendResponseHeaders(200, Allowance.SMALL_BYTES);
              x.getResponseBody().flush();
            });
    Allowance allowance = new Allowance(new MemoryBudget(1 << 20, 0));
    try (OpenSource source =
        HttpBackend.at(url + "{key}").openSource(Dialer::onItsOwnLoop, allowance)) {
      List<Outcomes> fetches = Stream.generate(() -> Outcomes.of("a")).limit(32).toList();
      fetches.forEach(source::fetch);
      eventually().until(() -> fetches.stream().filter(fetch -> !fetch.ended()).count() < 16);
      assertThat(fetches.stream().filter(Outcomes::ended).flatMap(fetch -> fetch.await().stream()))
          .containsOnly("failed: " + Allowance.NO_ROOM);
    }
  }

  @Test
  void aBackendsLargeValuesLeaveRoomForItsSmallOnes() throws Refusal {
    Allowance allowance = new Allowance(new MemoryBudget(8 << 20, 0));
    try (Client client = new Client(Dialer.onItsOwnLoop(), allowance, ClientTls.JVM, null)) {
      client.newBody().expect(4 << 20);

      for (int i = 0; i < 16; i++) {
        Body small = client.newBody();
        assertThatCode(() -> small.expect(30_000)).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void headsThatStallAreCharged() throws IOException {
    Allowance allowance = new Allowance(new MemoryBudget(0, 0));
    byte[] half = ("HTTP/1.1 200 OK\r\nSet-Cookie: " + "x".repeat(40_000)).getBytes(US_ASCII);
    try (ServerSocket stalling = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        OpenSource source =
            HttpBackend.at("http://127.0.0.1:" + stalling.getLocalPort() + "/{key}")
                .openSource(Dialer::onItsOwnLoop, allowance)) {
      List<Outcomes> fetches = List.of(Outcomes.of("a"), Outcomes.of("b"));
      fetches.forEach(source::fetch);
      try (Socket one = stalling.accept();
          Socket other = stalling.accept()) {
        one.getOutputStream().write(half);
        other.getOutputStream().write(half);
        eventually().until(() -> fetches.stream().anyMatch(Outcomes::ended));
        assertThat(fetches.stream().filter(Outcomes::ended).findAny().orElseThrow().await())
            .containsExactly("failed: " + Allowance.NO_ROOM);
      }
    }
  }

  @Test
  void aShortReadKeepsNoLargeBuffer() {
    EmbeddedChannel channel = new EmbeddedChannel(new Dialer.Trimmer());
    ByteBuf large = Unpooled.buffer(128 << 10).writeZero(20);
    channel.writeInbound(large);

    assertThat(large.refCnt()).isZero();
    assertThat(channel.<ByteBuf>readInbound().capacity()).isEqualTo(20);
    channel.finishAndReleaseAll();
  }

  @Test
  void thoseThatStallInLargeValuesShareOneBudgetAndLeaveRoomForTheHealthy() {
    String stalling =
        service.on(
            "/stall/",
            x -> {
              x.sendResponseHeaders(200, Value.MAX_BYTES);
              x.getResponseBody().flush();
            });
    String large = "x".repeat(1 << 20);
    String healthy = service.on("/ok/", x -> reply(x, 200, large));
    List<OpenSource> sick =
        Stream.generate(() -> HttpBackend.at(stalling + "{key}").openSource()).limit(12).toList();
    try (OpenSource source = HttpBackend.at(healthy + "{key}").openSource()) {
      List<Outcomes> fetches = Stream.generate(() -> Outcomes.of("a")).limit(96).toList();
      for (int i = 0; i < fetches.size(); i++) {
        sick.get(i % sick.size()).fetch(fetches.get(i));
      }
      eventually().until(() -> fetches.stream().filter(fetch -> !fetch.ended()).count() < 16);
      assertThat(fetches.stream().filter(Outcomes::ended).flatMap(fetch -> fetch.await().stream()))
          .containsOnly("failed: " + Allowance.NO_ROOM);
      assertThat(Outcomes.of("a").from(source)).containsExactly(large);
    } finally {
      sick.forEach(OpenSource::close);
    }
  }
}
