package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.server.CapturedLog;
import io.tailblame.server.Programs;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import io.tailblame.server.sidecar.Sidecar;
import io.tailblame.server.sidecar.SidecarPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How connections end. */
class ClosingTest {
  private static final String LARGE = "v".repeat(12 << 20);

  @TempDir Path directory;

  @Test
  void aHalfClosedClientGetsRepliesThatOutgrowItsSocket() throws IOException {
    try (Rig rig = new Rig()) {
      rig.slow.put("large", LARGE);
      rig.slow.hold();
      RawClient client = rig.connect();
      client.send(frame("GET", "slow:large").repeat(3));
      client.socket.shutdownOutput();
      rig.awaitSlowFetches(1);
      assertThat(rig.connect().call("PING")).isEqualTo("+PONG");

      rig.slow.release();

      for (int i = 0; i < 3; i++) {
        assertThat(LARGE.equals(client.read())).isTrue();
      }
      assertThat(client.atEnd()).isTrue();
    }
  }

  @Test
  void clientsThatResetBeforeTheyAreReadFreeTheirSlots() throws IOException {
    try (Rig rig = new Rig(Security.NONE, Rig.LIMITS, 4)) {
      List<RawClient> clients = List.of(rig.connect(), rig.connect(), rig.connect(), rig.connect());
      await().until(() -> rig.server.clients().connections() == clients.size());

      try (var unused = rig.holdLoops()) {
        for (RawClient client : clients) {
          client.send(frame("GET", "reviews:1"));
          client.socket.setSoLinger(true, 0);
          client.close();
        }
      }

      await().until(() -> rig.server.clients().connections() == 0);
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  @Test
  void aTlsClientThatSaysGoodbyeIsAnsweredAndClosed() throws Exception {
    String script =
        """
        import socket, ssl, sys
        context = ssl.create_default_context(cafile=sys.argv[1])
        plain = socket.create_connection(("127.0.0.1", int(sys.argv[2])), timeout=30)
        client = context.wrap_socket(plain, server_hostname="127.0.0.1")
        client.sendall(b"PING\\r\\n")
        print(client.recv(100))
        print(client.unwrap().recv(100))
        """;
    try (Rig rig = new Rig(tls(), Rig.LIMITS)) {
      String certificate = directory.resolve("cert.pem").toString();
      assertThat(Programs.run("python3", "-c", script, certificate, "" + rig.port()).lines())
          .containsExactly("b'+PONG\\r\\n'", "b''");
    }
  }

  @Test
  void aTlsClientThatSaysGoodbyeWhileItsMissWaitsIsAnswered() throws Exception {
    try (Rig rig = new Rig(tls(), Rig.LIMITS);
        RawClient client = connectOverTls(rig)) {
      rig.slow.hold();
      client.send("GET slow:1\r\n");
      client.socket.shutdownOutput();
      rig.awaitSlowFetches(1);
      rig.afterTimersOf(Duration.ofMillis(100), () -> 0);

      rig.slow.release();

      assertThat(client.read()).isEqualTo("late");
      assertThat(client.atEnd()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTlsRecordThatLooksLikeAGoodbyeIsReadAfterTheRepliesBeforeIt(boolean inputEnds)
      throws Exception {
    try (Rig rig = new Rig(tls(), Rig.LIMITS);
        Socket plain = new Socket(InetAddress.getLoopbackAddress(), rig.port());
        RawClient client = overTls(plain)) {
      rig.slow.hold();
      client.send("GET slow:1\r\nGET reviews:1");
      rig.awaitSlowFetches(1);
      client.send("\r\n");
      if (inputEnds) {
        plain.shutdownOutput();
      }
      rig.afterTimersOf(Duration.ofMillis(100), () -> 0);

      rig.slow.release();

      assertThat(List.of(client.read(), client.read())).containsExactly("late", "one");
    }
  }

  @Test
  void aTlsClientThatIsClosedForItsMemoryGivesItUpAtOnce() throws Exception {
    Limits limits = new Limits(10, 64 << 20, 30 << 20, Rig.LIMITS.patience());
    try (Rig rig = new Rig(tls(), limits);
        RawClient paused = connectOverTls(rig)) {
      rig.reviews.put("big", "v".repeat(1 << 20));
      rig.time.advance(Duration.ofSeconds(1));
      paused.call("GET", "reviews:big");
      paused.send("MGET" + " reviews:big".repeat(40) + "\r\n");
      await().atMost(Duration.ofMinutes(1)).until(() -> rig.server.clients().dropped() == 1);

      // A loop runs its timers in order, however busy the machine is.
      assertThat(rig.afterTimersOf(Duration.ofMillis(200), rig.server.clients()::heldBytes))
          .isZero();
    }
  }

  @Test
  void closingATlsClientThatIsNotReadingLogsNoWarning() throws Exception {
    try (CapturedLog log = new CapturedLog()) {
      try (Rig rig = new Rig(tls(), Rig.LIMITS);
          RawClient paused = connectOverTls(rig)) {
        rig.slow.put("large", LARGE);
        paused.send("GET slow:large\r\n");
        await().until(() -> rig.server.clients().heldBytes() > LARGE.length());
        rig.sidecar.drain();
        rig.time.pause(Sidecar.DRAIN);
        rig.server.close();
      }
      assertThat(log.text()).doesNotContain("SslHandler");
    }
  }

  @Test
  void theTimeToAuthenticateBeginsWhenTheHandshakeEnds() throws Exception {
    Programs.certify(directory);
    Path certificate = directory.resolve("cert.pem");
    Tls tls = Tls.fromPem(certificate, directory.resolve("key.pem"), certificate);
    Security security = Security.withSecret("0123456789abcdef").withTls(tls);
    Duration patience = Duration.ofMillis(50);
    try (Rig rig = new Rig(security, new Limits(10, 1 << 20, 1 << 20, patience));
        RawClient client = connectOverTls(rig)) {
      await().until(() -> rig.server.clients().connections() == 1);
      rig.afterTimersOf(patience.multipliedBy(4), () -> true);
      assertThat(rig.afterTimersOf(patience.multipliedBy(8), rig.server.clients()::connections))
          .isOne();

      assertThat(client.read()).asString().startsWith("-NOAUTH");
    }
  }

  @Test
  void aTlsClientPastTheLimitIsToldSoHoweverLateItShakesHands() throws Exception {
    Duration patience = Duration.ofMillis(50);
    try (Rig rig = new Rig(tls(), new Limits(0, 1 << 20, 1 << 20, patience));
        RawClient client = connectOverTls(rig)) {
      await().until(() -> rig.server.clients().refused() == 1);
      rig.afterTimersOf(patience.multipliedBy(4), () -> true);

      assertThat(client.read()).isEqualTo("-ERR max number of clients reached");
      assertThat(rig.server.clients().dropped()).isZero();
    }
  }

  @Test
  void aCrowdPastTheLimitDoesNotQueueForHandshakes() throws Exception {
    try (Rig rig = new Rig(tls(), new Limits(0, 1 << 20, 1 << 20, Rig.LIMITS.patience()))) {
      for (int i = 0; i < SidecarPort.MAX_BEING_REFUSED; i++) {
        rig.connect();
      }
      RawClient last = rig.connect();
      last.socket.setSoTimeout(5000); // A handshake is given twice that.

      assertThat(last.atEnd()).isTrue();
    }
  }

  @Test
  void aStoppingServerAnswersEveryRoundOfAPage() throws IOException {
    try (Rig rig = new Rig()) {
      rig.slow.hold();
      RawClient client = rig.connect();
      client.send("TB.BEGIN\r\n" + "MGET reviews:1 slow:1\r\n".repeat(20) + "TB.END\r\n");
      assertThat(client.read()).isEqualTo("+OK");
      rig.awaitSlowFetches(1);

      rig.sidecar.drain();
      rig.time.pause(Sidecar.DRAIN.minusMillis(1));
      rig.time.advance(Duration.ZERO);

      for (int i = 0; i < 20; i++) {
        List<?> round = (List<?>) client.read();
        assertThat(round.get(1)).asString().startsWith(i == 0 ? "-TIMEOUT" : "-OVERLOADED");
      }
      assertThat(client.read()).isEqualTo("+OK");
      assertThat(client.atEnd()).isTrue();
    }
  }

  /** The longer pipeline is more than the server reads ahead. */
  @ParameterizedTest
  @ValueSource(ints = {3, 2500})
  void aStoppingServerAnswersTheCommandsThatLayUnread(int commands) throws IOException {
    try (Rig rig = new Rig()) {
      rig.reviews.put("1", "one");
      RawClient client = rig.connect();
      assertThat(client.call("GET", "reviews:1")).isEqualTo("one");

      Closeable held = rig.holdLoops();
      client.send(frame("GET", "reviews:1").repeat(commands));
      rig.sidecar.drain();
      held.close();

      for (int i = 0; i < commands; i++) {
        assertThat(client.read()).isEqualTo("one");
      }
      assertThat(client.atEnd()).isTrue();
    }
  }

  private Security tls() throws IOException, InterruptedException {
    return Security.NONE.withTls(Programs.certifiedTls(directory));
  }

  private RawClient connectOverTls(Rig rig) throws Exception {
    return overTls(new Socket(InetAddress.getLoopbackAddress(), rig.port()));
  }

  private RawClient overTls(Socket plain) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (var pem = Files.newInputStream(directory.resolve("cert.pem"))) {
      trusted.setCertificateEntry(
          "own", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return new RawClient(
        context.getSocketFactory().createSocket(plain, "127.0.0.1", plain.getPort(), true));
  }
}
