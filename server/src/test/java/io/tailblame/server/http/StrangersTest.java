package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.server.CapturedLog;
import io.tailblame.server.RawClient;
import io.tailblame.server.http.PageClient.Version;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients that have not given the secret can cost a sidecar and its apps. */
class StrangersTest {
  private static final String SECRET = "0123456789abcdef";
  private static final String LINE = "POST /v1/page HTTP/1.1\r\n";

  private static Rig rig(int connections, long heldBytes) {
    return new Rig(
        Security.withSecret(SECRET),
        new Limits(connections, 1 << 20, heldBytes, Rig.LIMITS.patience()));
  }

  private static RawClient app(Rig rig) throws IOException {
    RawClient app = rig.connect();
    assertThat(app.call("AUTH", SECRET)).isEqualTo("+OK");
    return app;
  }

  private static String rest(RawClient client) throws IOException {
    return new String(client.socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  /** Returns the first bytes of an HTTP/2 client that begins requests, and ends none. */
  static String unfinishedStreams(int count) {
    ByteBuffer frames = ByteBuffer.allocate(9 + 12 * count).putInt(4).put((byte) 0).putInt(0);
    for (int i = 0; i < count; i++) {
      frames.putInt(3 << 8 | 1).put((byte) 4).putInt(1 + 2 * i); // HEADERS, with END_HEADERS
      frames.put(new byte[] {(byte) 0x83, (byte) 0x86, (byte) 0x84}); // POST, http and "/"
    }
    return "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + new String(frames.array(), ISO_8859_1);
  }

  @Test
  void aHeadWithThousandsOfHeadersIsRefusedBeforeItEnds() throws IOException {
    try (Rig rig = rig(10, 1 << 20)) {
      RawClient stranger = rig.connect();
      stranger.send(LINE + "a:b\r\n".repeat(3000));
      assertThat(rest(stranger)).startsWith("HTTP/1.1 400").contains("at most 100 headers");
    }
  }

  @Test
  void unfinishedHeadsAreClosedOldestFirstWithOneLineOfLogAndNoAppClosed() throws IOException {
    try (Rig rig = rig(1000, 1 << 20);
        CapturedLog log = new CapturedLog()) {
      RawClient app = app(rig);
      app.send("*2\r\n$4\r\nECHO\r\n$200000\r\n" + "x".repeat(199_999));
      List<RawClient> strangers = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        strangers.add(rig.connect());
        strangers.get(i).send(LINE + ("a:" + "b".repeat(160) + "\r\n").repeat(95));
      }

      await().until(() -> rig.server.clients().dropped() >= 100);

      assertThat(log.text().lines()).filteredOn(line -> line.contains("Closed")).hasSize(1);
      app.send("x\r\n");
      assertThat(app.read()).asString().hasSize(200_000);
      assertThat(app(rig).call("GET", "reviews:1")).isEqualTo("one");
    }
  }

  @Test
  void aSocketThatBeginsManyStreamsWithNoSecretIsClosed() throws IOException {
    try (Rig rig = rig(10, 256 << 20)) {
      RawClient stranger = rig.connect();
      stranger.send(unfinishedStreams(1000));
      assertThat(rest(stranger)).contains("none came in 16 requests");
      assertThat(rig.server.clients().heldBytes()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PING\r\n", LINE + "\r\n"})
  void aFloodOfRequestsGetsAFewRefusalsAndIsClosed(String request) throws IOException {
    try (Rig rig = rig(10, 1 << 20)) {
      RawClient stranger = rig.connect();
      stranger.send(request.repeat(500));
      assertThat(rest(stranger).split("NOAUTH", -1)).hasSizeBetween(2, 20);
    }
  }

  @Test
  void aFloodOfPingsIsClosed() throws IOException {
    try (Rig rig = rig(10, 1 << 20)) {
      RawClient stranger = rig.connect();
      stranger.send(unfinishedStreams(0) + "\0\0\10\6\0\0\0\0\0any text".repeat(500));
      assertThat(rest(stranger)).contains("none came in 16 requests");
    }
  }

  @Test
  void aStrangerIsNotInvitedToSendABody() throws IOException {
    try (Rig rig = rig(10, 1 << 20)) {
      RawClient stranger = rig.connect();
      stranger.send((LINE + "Expect: 100-continue\r\n\r\n").repeat(100));
      assertThat(rest(stranger)).startsWith("HTTP/1.1 401").doesNotContain("Continue");
    }
  }

  @ParameterizedTest
  @EnumSource(Version.class)
  void anAppsFirstRequestMayBeLongAndFollowedByMany(Version version) throws Exception {
    try (Rig rig = rig(10, 256 << 20);
        PageClient client = new PageClient(version, rig.port())) {
      String page = " ".repeat(100_000) + "{'keys':['reviews:1']}";
      var answers = new ArrayList<PageClient.Answer>();
      try (var unused = rig.holdLoops()) {
        while (answers.size() < 2 * Limits.STRANGER_REQUESTS) {
          answers.add(client.post(page, "authorization", "Bearer " + SECRET));
        }
      }
      for (var answer : answers) {
        assertThat(answer.body()).contains("whole");
      }
    }
  }

  @Test
  void appsThatConnectTogetherWithLongPipelinesAreNotTakenForStrangers() throws IOException {
    try (Rig rig = rig(1000, 256 << 20)) {
      String text = "x".repeat(1000);
      List<RawClient> apps = new ArrayList<>();
      while (apps.size() < 300) {
        apps.add(rig.connect());
      }
      await().until(() -> rig.server.clients().connections() == apps.size());
      try (var unused = rig.holdLoops()) {
        for (RawClient app : apps) {
          app.send("AUTH " + SECRET + "\r\n" + ("ECHO " + text + "\r\n").repeat(40));
        }
      }

      for (RawClient app : apps) {
        assertThat(List.of(app.read(), app.read())).containsExactly("+OK", text);
      }
      assertThat(rig.server.clients().dropped()).isZero();
    }
  }

  @Test
  void anAppTakesThePlaceOfTheOldestStranger() throws IOException {
    try (Rig rig = rig(3, 1 << 20)) {
      RawClient first = app(rig);
      RawClient older = rig.connect();
      older.call("PING");
      RawClient newer = rig.connect();
      newer.call("PING");

      assertThat(app(rig).call("GET", "reviews:1")).isEqualTo("one");

      assertThat(older.atEnd()).isTrue();
      assertThat(newer.call("AUTH", SECRET)).isEqualTo("+OK");
      assertThat(first.call("PING")).isEqualTo("+PONG");
      assertThat(rig.connect().call("PING")).isEqualTo("-ERR max number of clients reached");
    }
  }
}
