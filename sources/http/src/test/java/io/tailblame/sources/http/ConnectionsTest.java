package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.SelfSigned;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionsTest {
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n";

  @AutoClose private final Service service = new Service();
  private final String echo = service.on("/echo/", x -> reply(x, 200, key(x))) + "{key}";

  @Test
  void manyKeysShareTheConnectionsAllowedAndAnErrorCostsNone() {
    String url = service.on("/k/", x -> reply(x, key(x).endsWith("0") ? 503 : 200, key(x)));
    String[] keys = IntStream.range(0, 40).mapToObj(String::valueOf).toArray(String[]::new);
    try (OpenSource source = HttpBackend.at(url + "{key}").connections(3).openSource()) {
      List<String> outcomes = Outcomes.of(keys).from(source);
      for (int i = 0; i < keys.length; i++) {
        assertThat(outcomes.get(i))
            .isEqualTo(i % 10 == 0 ? "failed: the service answered with status 503" : keys[i]);
      }
    }
    assertThat(service.clientPorts).hasSizeBetween(1, 3);
  }

  @Test
  void aFetchFromAnEventLoopIsAnsweredThere() throws Exception {
    CountDownLatch bothArrived = new CountDownLatch(2);
    String url =
        service.on(
            "/k/",
            x -> {
              bothArrived.countDown();
              eventually().until(() -> bothArrived.getCount() == 0);
              reply(x, 200, key(x));
            });
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(4, NioIoHandler.newFactory());
    try (OpenSource source =
        HttpBackend.at(url + "{key}").openSource(loops, NioSocketChannel.class)) {
      EventExecutor loop = loops.next();
      for (int round = 0; round < 3; round++) {
        Outcomes batch = Outcomes.of("a", "b");
        loop.execute(() -> source.fetch(batch));
        assertThat(batch.await()).containsExactly("a", "b");
        assertThat(batch.answerers()).allMatch(loop::inEventLoop);
      }
    } finally {
      loops.shutdownGracefully(0, 5, SECONDS).await();
    }
  }

  @Test
  void aResponseThatWasNotAskedForIsNeverTheNextKeysValue() throws IOException {
    assertThat(twoKeysOnOneConnection(OK + "a" + OK + "x", OK + "b")).containsExactly("a", "b");
  }

  @Test
  void theStartOfAnotherResponseIsNeverJoinedToTheNextKeys() throws IOException {
    String start = "HTTP/1.1 404 Not Found\r\nSwallows-The-Next-Line: ";
    assertThat(twoKeysOnOneConnection(OK + "a" + start, OK + "b")).containsExactly("a", "b");
  }

  @Test
  void anInterimResponseIsPassedOver() throws IOException {
    String hints = "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n";
    String closing = OK.replace("1.1", "1.0");
    assertThat(twoKeysOnOneConnection(hints + closing + "a", OK + "b")).containsExactly("a", "b");
  }

  @Test
  void whatIsNotHttpIsLostAndNotQuoted() throws IOException {
    assertThat(twoKeysOnOneConnection("-ERR hunter2\r\n", OK + "b"))
        .containsExactly("lost: the request failed with ProtocolException", "b");
  }

  /** Answers each request on a connection of its own, which the source must therefore open. */
  private static List<String> twoKeysOnOneConnection(String first, String second)
      throws IOException {
    try (ServerSocket server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
        OpenSource source =
            HttpBackend.at("http://127.0.0.1:" + server.getLocalPort() + "/{key}")
                .connections(1)
                .openSource()) {
      server.setSoTimeout(30_000);
      Outcomes batch = Outcomes.of("a", "b");
      source.fetch(batch);
      try (Socket one = answer(server.accept(), first);
          Socket two = answer(server.accept(), second)) {
        return batch.await();
      }
    }
  }

  private static Socket answer(Socket socket, String response) throws IOException {
    new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    socket.getOutputStream().write(response.getBytes(UTF_8));
    return socket;
  }

  @Test
  void aRequestWhoseLifetimeEndsInTheQueueIsNotSent() {
    String url = service.on("/k/", x -> {});
    try (OpenSource source = HttpBackend.at(url + "{key}").connections(1).openSource()) {
      Outcomes first = Outcomes.of("a").lasting(Duration.ofSeconds(2));
      source.fetch(first);
      assertThat(Outcomes.of("b").lasting(Duration.ofMillis(10)).from(source))
          .containsExactly("failed: the fetch's lifetime ended before it was sent");
      assertThat(service.requests).noneMatch(x -> key(x).equals("b"));
    }
  }

  @Test
  void closingEndsWhatIsSentAndWhatIsWaiting() {
    Outcomes sent = Outcomes.of("a");
    Outcomes waiting = Outcomes.of("b");
    try (OpenSource source =
        HttpBackend.at(service.on("/k/", x -> {}) + "{key}").connections(1).openSource()) {
      source.fetch(sent);
      source.fetch(waiting);
      eventually().until(() -> service.requests.size() == 1);
    }
    assertThat(sent.await().get(0)).startsWith("lost: ");
    assertThat(waiting.await()).containsExactly("failed: the source is closed");
  }

  @Test
  void theBatchEndpointMayBeOnAnotherServer() {
    try (Service other = new Service()) {
      String url =
          other.on("/b", x -> reply(x, 200, "tailblame-batch/1\n200 1 a\n1\n200 1 b\n2\n"));
      try (OpenSource source = HttpBackend.at(echo).batchUrl(url).openSource()) {
        assertThat(Outcomes.of("a", "b").from(source)).containsExactly("1", "2");
        assertThat(Outcomes.of("c").from(source)).containsExactly("c");
      }
    }
  }

  @Test
  void tlsNeedsATrustedCertificateThatNamesTheHost() throws Exception {
    SSLContext usual = SSLContext.getDefault();
    SSLContext trusting = new SelfSigned().context();
    try (Service secure = new Service(trusting)) {
      String url = secure.on("/k/", x -> reply(x, 200, key(x).repeat(100_000))) + "{key}";
      assertThat(fetch(url)).startsWith("failed: ").contains("valid certification path");
      SSLContext.setDefault(trusting);
      assertThat(fetch(url)).isEqualTo("a".repeat(100_000));
      assertThat(fetch(url.replace("127.0.0.1", "localhost")))
          .startsWith("failed: ")
          .contains("No name matching localhost");
      assertThat(secure.requests).hasSize(1);
    } finally {
      SSLContext.setDefault(usual);
    }
  }

  @ParameterizedTest
  @CsvSource({"shop_stock, shop_stock", "stock.shop., stock.shop"})
  void aNameWithAnUnderscoreOrAFinalDotWorksWithTls(
      String host, String certified, @TempDir Path folder) throws Exception {
    SelfSigned identity = new SelfSigned("DNS:" + certified);
    identity.writePem(folder.resolve("ca.pem"), folder.resolve("key.pem"));
    InetAddress[] loopback = {InetAddress.getLoopbackAddress()};
    try (Service secure = new Service(identity.context());
        OpenSource source =
            HttpBackend.at("https://" + host + ":" + secure.port() + "/k/{key}")
                .tls(ClientTls.of(folder.resolve("ca.pem"), null, null))
                .openSource(() -> Dialer.resolvingWith(name -> loopback), new Allowance())) {
      secure.on("/k/", x -> reply(x, 200, key(x)));

      assertThat(Outcomes.of("a").from(source)).containsExactly("a");
    }
  }

  private static String fetch(String url) {
    try (OpenSource source = HttpBackend.at(url).openSource()) {
      return Outcomes.of("a").from(source).get(0);
    }
  }
}
