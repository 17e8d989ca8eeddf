package io.tailblame.server;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tailblame.server.Daemon.Running;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.SelfSigned;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Passwords and certificates change under running servers and relays. */
class RotationTest {
  @TempDir Path directory;
  @AutoClose private final Resources running = new Resources();
  private final int relayPort = Child.freePort();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPasswordRotatesTwiceWithNoLostEntry(boolean inAFile) throws Exception {
    CapturedLog log = running.own(new CapturedLog());
    ScratchRedis redis = running.own(new ScratchRedis());
    RawClient admin = running.own(new RawClient(redis.port()));
    admin.call("SET", "k", "v");
    admin.call("CONFIG", "SET", "requirepass", "pw-0");
    setPassword(redis, inAFile, 0);
    start(new RelayCommand(), relayPort);
    RawClient client = running.own(new RawClient(start(new ServerCommand(), 0).address().port()));
    eventually().until(() -> isKeptPastTheBound(client, admin));

    for (int turn = 1; turn <= 2; turn++) {
      admin.call("CONFIG", "SET", "requirepass", "pw-" + turn);
      eventually().until(log::text, text -> text.contains("WRONGPASS"));
      setPassword(redis, inAFile, turn);
      eventually().until(() -> !rises(admin, "errorstat_WRONGPASS:count=", () -> {}));
    }

    assertThat(rises(admin, "cmdstat_mget:calls=", () -> read(client))).isFalse();
    assertThat(log.text()).doesNotContain("pw-").containsOnlyOnce("Following the changes");
  }

  @Test
  void aFirstPasswordNeedsNoRestart() throws Exception {
    ScratchRedis redis = running.own(new ScratchRedis());
    RawClient admin = running.own(new RawClient(redis.port()));
    admin.call("SET", "k", "v");
    admin.call("CONFIG", "SET", "requirepass", "pw");
    String backend = "{name: r, type: redis, feed: none, source: {url: '%s'%s}}";
    write("", backend.formatted(redis.url(), ""));
    RawClient client = running.own(new RawClient(start(new ServerCommand(), 0).address().port()));

    write("", backend.formatted(redis.url(), ", password: pw"));

    eventually().untilAsserted(() -> read(client));
  }

  @Test
  void aRunningServerShowsACertificateThatHasBeenReplaced() throws Exception {
    new SelfSigned().writePem(directory.resolve("c.pem"), directory.resolve("k.pem"));
    write(
        "secret: 0123456789abcdef\ntls: {certificate: c.pem, key: k.pem, trust: c.pem}\n",
        "{name: a, type: shelf, feed: none, source: {label: rotating}}");
    int port = start(new ServerCommand(), 0).address().port();
    SelfSigned next = new SelfSigned();

    next.writePem(directory.resolve("c.pem"), directory.resolve("k.pem"));

    eventually()
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              try (var socket =
                  (SSLSocket) next.context().getSocketFactory().createSocket("127.0.0.1", port)) {
                socket.startHandshake();
                return true;
              }
            });
  }

  @Test
  void aMissingFileOrAFileForAFieldThatIsNoSecretIsRefused() throws IOException {
    write(
        "", "{name: r, type: redis, source: {url: 'redis://localhost', password: '${file:gone}'}}");
    assertThatThrownBy(() -> start(new ServerCommand(), 0))
        .hasMessageContainingAll("source.password", "gone is missing");

    write("", "{name: r, type: redis, source: {url: '${file:url}'}}");
    assertThatThrownBy(() -> start(new ServerCommand(), 0))
        .hasMessageContainingAll("source.url", "only a password or token");
  }

  private static boolean isKeptPastTheBound(RawClient client, RawClient admin) throws Exception {
    return "v".equals(client.call("GET", "r:k"))
        && !rises(admin, "cmdstat_mget:calls=", () -> read(client));
  }

  private static void read(RawClient client) throws IOException {
    assertThat(client.call("GET", "r:k")).isEqualTo("v");
  }

  /** Returns whether one of Redis's counts rises while the bound passes and a step is then run. */
  private static boolean rises(RawClient admin, String count, Executable step) throws Exception {
    String pattern = "(?s).*" + count + "(\\d+).*";
    String before = String.valueOf(admin.call("INFO", "all")).replaceAll(pattern, "$1");
    letTheBoundPass();
    assertDoesNotThrow(step);
    return !String.valueOf(admin.call("INFO", "all")).replaceAll(pattern, "$1").equals(before);
  }

  private void setPassword(ScratchRedis redis, boolean inAFile, int turn) throws IOException {
    Files.writeString(directory.resolve("turn"), turn + "\n");
    write(
        "",
        "{name: r, type: redis, refresh: false, source: {url: '%s', password: 'pw-%s'}}"
            .formatted(redis.url(), inAFile ? "${file:turn}" : turn));
  }

  private void write(String top, String backend) throws IOException {
    String text =
        "cache: 16MB\nrelays: [%d]\n%sbackends: [%s]\n".formatted(relayPort, top, backend);
    Path draft = Files.writeString(directory.resolve("draft"), text);
    Files.move(draft, directory.resolve("fleet.yaml"), ATOMIC_MOVE);
  }

  private Running start(Daemon command, int port) {
    Main.configure(new CommandLine(command))
        .parseArgs(
            "%s --id n%d --listen %2$d --threads 1"
                .formatted(directory.resolve("fleet.yaml"), port)
                .split(" "));
    return running.own(command.open());
  }
}
