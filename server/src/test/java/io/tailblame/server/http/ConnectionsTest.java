package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.codec.http2.Http2Error;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.server.Programs;
import io.tailblame.server.RawClient;
import io.tailblame.server.http.PageClient.Answer;
import io.tailblame.server.http.PageClient.Version;
import io.tailblame.server.sidecar.Balancing;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How HTTP connections are let in, shared, limited and ended. */
class ConnectionsTest {
  private static final String SECRET = "0123456789abcdef";
  private static final String PAGE = "{\"keys\":[\"reviews:1\"]}";
  private static final String REQUEST =
      "POST /v1/page HTTP/1.1\r\nContent-Length: " + PAGE.length() + "\r\n\r\n" + PAGE;

  private static String rest(RawClient client) throws IOException {
    return new String(client.socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  @ParameterizedTest
  @CsvSource({"--http1.1, 1.1", "--http2, 2"})
  void curlGetsAPageOverTls(String flag, String version, @TempDir Path directory) throws Exception {
    Programs.certify(directory);
    Path certificate = directory.resolve("cert.pem");
    Tls tls = Tls.fromPem(certificate, directory.resolve("key.pem"), certificate);
    try (Rig rig = new Rig(Security.withSecret(SECRET).withTls(tls), Rig.LIMITS)) {
      rig.reviews.put("1", "1".repeat(900));
      String command =
          "curl -sk --noproxy * %s --oauth2-bearer %s -w %%{http_version} -d %s https://127.0.0.1:%d/v1/page"
              .formatted(flag, SECRET, PAGE, rig.port());
      assertThat(Programs.run(command.split(" ")))
          .endsWith("1".repeat(900) + "}],\"page\":\"whole\"}\n" + version);
    }
  }

  @ParameterizedTest
  @EnumSource(Version.class)
  void everyRequestMustGiveTheSecret(Version version) throws Exception {
    try (Rig rig = new Rig(Security.withSecret(SECRET), Rig.LIMITS);
        PageClient client = new PageClient(version, rig.port())) {
      assertThat(client.post(PAGE, "authorization", "Bearer " + SECRET).status()).isEqualTo(200);
      assertThat(client.post(PAGE, "authorization", "Bearer wrong").status()).isEqualTo(401);
      assertThat(client.post(PAGE).json().get("error").asText()).isEqualTo("NOAUTH");
    }
  }

  @ParameterizedTest
  @EnumSource(Version.class)
  void aConnectionThatNeverGivesTheSecretIsClosed(Version version) throws Exception {
    Limits impatient = new Limits(100, 1 << 20, 1 << 24, Duration.ofMillis(500));
    try (Rig rig = new Rig(Security.withSecret(SECRET), impatient);
        PageClient client = new PageClient(version, rig.port())) {
      client.post(PAGE);
      await().until(() -> !client.socket.isOpen());
    }
  }

  @Test
  void anHttp2PageDoesNotWaitForASlowerPageOnItsConnection() throws Exception {
    try (Rig rig = new Rig();
        PageClient client = new PageClient(Version.HTTP_2, rig.port())) {
      rig.slow.hold();
      Answer slow = client.post("{'keys':['slow:1']}");
      assertThat(client.post(PAGE).body()).contains("whole");
      assertThat(rig.server.clients().connections()).isOne();
      rig.slow.release();
      assertThat(slow.body()).contains("whole");
    }
  }

  @Test
  void anHttp2ReplyThatCannotLeaveWhileItIsFreshIsReset() throws Exception {
    try (Rig rig = new Rig();
        PageClient client = new PageClient(Version.HTTP_2, rig.port())) {
      rig.reviews.put("1", "x".repeat(1 << 20));
      client.stalls = true;
      Answer stuck = client.post(PAGE);
      await().until(() -> rig.server.clients().dropped() == 1);
      stuck.channel.config().setAutoRead(true);
      assertThatThrownBy(stuck::body).hasMessageContaining("cut");
      // Node takes CANCEL for the normal end of a stream.
      assertThat(stuck.resetCode).isEqualTo(Http2Error.INTERNAL_ERROR.code());
      client.stalls = false;
      assertThat(client.post("{'keys':['reviews:2']}").body()).contains("whole");
    }
  }

  @Test
  void aClientThatReadsNoRepliesIsClosedAndItsMemoryFreed() throws Exception {
    Limits impatient = new Limits(100, 64 << 20, 256 << 20, Duration.ofMillis(300));
    try (Rig rig = new Rig(Security.NONE, impatient)) {
      rig.reviews.put("1", "x".repeat(1 << 20));
      rig.connect().send(REQUEST.repeat(100));
      await().until(() -> rig.server.clients().dropped() == 1);
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  @Test
  void requestsThatArriveAByteAtATimeAreAnsweredInOrder() throws Exception {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.socket.setTcpNoDelay(true);
      String chunked =
          "POST /v1/page HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
              + String.join("\r\n", "9", "{\"keys\":[", "d", "\"reviews:2\"]}", "0", "", "");
      for (char each : (REQUEST + chunked).toCharArray()) {
        client.send(String.valueOf(each));
      }
      assertThat(rest(client)).containsSubsequence("200 OK", "b25l", "200 OK", "close", "dHdv");
    }
  }

  @Test
  void aLongPipelineIsAnsweredInFull() throws Exception {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.send(REQUEST.repeat(300));
      client.socket.shutdownOutput();
      assertThat(rest(client).split("200 OK", -1)).hasSize(301);
    }
  }

  @Test
  void aFirstRequestMayFollowAnEmptyLineAndGiveAWholeUrl() throws Exception {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.send("\r\n" + REQUEST.replace("/v1", "http://cache:6380/v1"));
      client.socket.shutdownOutput();
      assertThat(rest(client)).startsWith("HTTP/1.1 200 OK");
    }
  }

  @Test
  void aMalformedRequestIsRefusedAfterTheRepliesBeforeIt() throws Exception {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.send(REQUEST + "POST /v1/page HTTP/1.1\r\nContent-Length: x\r\n\r\n");
      assertThat(rest(client)).containsSubsequence("200 OK", "400 Bad Request", "BADREQUEST");
    }
  }

  @Test
  void aClientOverTheLimitOnConnectionsIsToldInHttp() throws Exception {
    try (Rig rig = new Rig(Security.NONE, new Limits(1, 1 << 20, 1 << 24, Duration.ofHours(1)))) {
      rig.connect().call("PING");
      RawClient client;
      try (var unused = rig.holdLoops()) {
        client = rig.connect();
        client.send(REQUEST);
      }
      assertThat(rest(client)).startsWith("HTTP/1.1 503").contains("max number of clients");
    }
  }

  @Test
  void anHttp2ClientOverTheLimitOnConnectionsIsGivenAnError() throws Exception {
    try (Rig rig = new Rig(Security.NONE, new Limits(1, 1 << 20, 1 << 24, Duration.ofHours(1)))) {
      rig.connect().call("PING");
      PageClient opened;
      try (var unused = rig.holdLoops()) {
        opened = new PageClient(Version.HTTP_2, rig.port());
        opened.socket.flush();
        opened.socket.eventLoop().submit(() -> {}).sync();
      }
      try (PageClient client = opened) {
        await().until(() -> client.toldToGoAway);
        assertThat(client.goAwayCode).isEqualTo(Http2Error.ENHANCE_YOUR_CALM.code());
      }
    }
  }

  @Test
  void aStoppingServerAnswersAnIdleConnectionsNextRequestAndThenClosesIt() throws Exception {
    try (Rig rig = new Rig();
        PageClient client = new PageClient(Version.HTTP_1, rig.port())) {
      assertThat(client.post(PAGE).header("connection")).isNull();
      rig.server.drain();
      Answer last = client.post("{'keys':['reviews:2']}");
      assertThat(last.header("connection")).isEqualTo("close");
      assertThat(last.body()).contains("whole");
      await().until(() -> !client.socket.isOpen());
    }
  }

  @Test
  void leaveToSendABodyFollowsTheRepliesBeforeIt() throws Exception {
    try (Rig rig = new Rig()) {
      rig.slow.hold();
      RawClient client = rig.connect();
      String streamed = "{\"keys\":[\"reviews:2\",\"slow:1\"],\"stream\":true}";
      client.send(
          REQUEST.replace(PAGE, streamed).replace(": " + PAGE.length(), ": " + streamed.length()));
      rig.awaitSlowFetches(1);
      client.send(
          REQUEST.replace(PAGE, "").replace("Content-", "Expect: 100-continue\r\nContent-"));
      assertThat(rig.connect().call("PING")).isEqualTo("+PONG");
      rig.slow.release();

      StringBuilder before = new StringBuilder();
      while (before.indexOf("100 Continue\r\n\r\n") < 0) {
        before.append((char) client.socket.getInputStream().readNBytes(1)[0]);
      }
      client.send(PAGE);
      client.socket.shutdownOutput();

      assertThat(before).containsSubsequence("200 OK", "whole", "100 Continue");
      assertThat(rest(client)).startsWith("HTTP/1.1 200 OK").contains("b25l");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--http1.1", "--http2-prior-knowledge"})
  void curlIsGivenLeaveToSendItsBody(String version) throws Exception {
    try (Rig rig = new Rig()) {
      String command =
          "curl -si --noproxy * %s -H Expect:100-continue --expect100-timeout 30 -d %s http://127.0.0.1:%d/v1/page"
              .formatted(version, PAGE, rig.port());
      assertThat(Programs.run(command.split(" "))).containsSubsequence(" 100 ", " 200 ", "whole");
    }
  }

  @Test
  void behindABalancerAClientThatOffersBothVersionsIsGivenHttp1(@TempDir Path directory)
      throws Exception {
    Security security = Security.NONE.withTls(Programs.certifiedTls(directory));
    try (Rig rig = new Rig(security, Balancing.behind(Address.loopback(1)), 0, unused -> {})) {
      String command =
          "curl -sk --noproxy * --http2 -w %%{http_version} -d %s https://127.0.0.1:%d/v1/page"
              .formatted(PAGE, rig.port());
      assertThat(Programs.run(command.split(" "))).endsWith("\"whole\"}\n1.1");
    }
  }

  @Test
  void anHttp2ClientThatMayNotBearGoAwayGetsItOnlyAtAStopWithNoStreamOpen() throws Exception {
    Duration age = Duration.ofSeconds(2);
    try (Rig rig = new Rig(new Balancing(age, Address.loopback(1)), 0, unused -> {})) {
      rig.slow.hold();
      PageClient opened;
      Answer slow;
      try (var unused = rig.holdLoops()) {
        opened = new PageClient(Version.HTTP_2, rig.port());
        slow = opened.post("{'keys':['slow:1']}", "user-agent", "Java-http-client/17.0.15");
        opened.socket.eventLoop().submit(() -> {}).sync();
      }
      try (PageClient client = opened) {
        rig.awaitSlowFetches(1);
        rig.afterTimersOf(age.plusMillis(300), () -> 0);
        rig.server.drain();
        rig.afterTimersOf(Duration.ofMillis(200), () -> 0);
        assertThat(client.toldToGoAway).isFalse();

        rig.slow.release();

        assertThat(slow.body()).contains("whole");
        await().until(() -> client.toldToGoAway && !client.socket.isOpen());
      }
    }
  }

  @Test
  void aStoppingServersLastGoAwayNamesTheLastStreamThatItServed() throws Exception {
    try (Rig rig = new Rig();
        PageClient client = new PageClient(Version.HTTP_2, rig.port())) {
      client.post(PAGE).body();
      rig.server.drain();
      await().until(() -> !client.socket.isOpen());
      assertThat(client.goAwayLastStream).isEqualTo(3);
    }
  }

  @Test
  void aStoppingServerSendsGoAwayAndFinishesItsStreams() throws Exception {
    try (Rig rig = new Rig();
        PageClient client = new PageClient(Version.HTTP_2, rig.port())) {
      rig.slow.hold();
      Answer slow = client.post("{'keys':['slow:1']}");
      rig.awaitSlowFetches(1);
      rig.server.drain();
      await().until(() -> client.toldToGoAway);
      rig.slow.release();
      assertThat(slow.body()).contains("whole");
    }
  }
}
