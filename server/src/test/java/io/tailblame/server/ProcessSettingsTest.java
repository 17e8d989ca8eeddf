package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.OperatingSystemMXBean;
import com.sun.net.httpserver.HttpServer;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** What a server takes from outside its fleet file: names, the environment and the machine. */
class ProcessSettingsTest {
  private final Resources running = new Resources();
  private final Child server = running.own(new Child());
  private final Path hosts = server.directory().resolve("hosts");

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void busyConnectionsFollowANameThatMoves() throws IOException {
    int httpPort = Child.freePort();
    Child redis = running.own(new Child());
    for (String host : List.of("127.0.0.1", "127.0.0.2")) {
      serveOwnAddress(host, httpPort);
    }
    redis.start(List.of("redis-server", "--bind", "127.0.0.1", "--port", "" + redis.port()));
    Process second =
        new ProcessBuilder("redis-server", "--bind", "127.0.0.2", "--port", "" + redis.port())
            .directory(redis.directory().toFile())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    running.own(second::destroyForcibly);
    for (String host : List.of("127.0.0.1", "127.0.0.2")) {
      await().ignoreExceptions().until(() -> set(host, redis.port()));
    }
    Files.writeString(hosts, "127.0.0.1 moving.test\n");
    start(
        """
          - {name: h, type: http, source: {url: "http://moving.test:%d/{key}"}}
          - {name: r, type: redis, source: {url: "redis://moving.test:%d"}}
        """
            .formatted(httpPort, redis.port()));
    RawClient client = running.own(new RawClient(server.port()));
    awaitBothFrom("127.0.0.1", client);

    Files.writeString(hosts, "127.0.0.2 moving.test\n");
    awaitBothFrom("127.0.0.2", client);
  }

  private static void awaitBothFrom(String host, RawClient client) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                List.of(
                        client.call("TB.FRESH", "h:k"),
                        client.call("TB.FRESH", "r:k"),
                        client.call("GET", "r:k"))
                    .toString(),
            seen -> seen.split(host, -1).length == 4);
  }

  private static boolean set(String host, int port) {
    try (Jedis redis = new Jedis(host, port)) {
      return redis.set("k", host).equals("OK");
    }
  }

  private void serveOwnAddress(String host, int port) throws IOException {
    HttpServer service = HttpServer.create(new InetSocketAddress(host, port), 0);
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, host.length());
            exchange.getResponseBody().write(host.getBytes(UTF_8));
          }
        });
    service.start();
    running.own(() -> service.stop(0));
  }

  @Test
  void aVariableThatTheLocaleCannotDecodeIsRefused() {
    assertThatThrownBy(
            () ->
                start(
                    "  - {name: r, type: redis, source: {url: 'redis://127.0.0.1:1', prefix: '${P}'}}"))
        .hasMessageContaining("the environment variable P is not text");
    assertThat(server.output()).contains("LC_ALL=C.UTF-8");
  }

  @Test
  void fleetsWhoseFilesAreAlikeButWhoseNamesMeanOtherMachinesStayApart() throws IOException {
    int httpPort = Child.freePort();
    int stagingsPeerPort = Child.freePort();
    String file =
        """
          - {name: h, type: http, source: {url: "http://shop.test:%d/{key}"}}
        secret: 0123456789abcdef
        controllers: ["controllers.test:%d"]
        cells: {default: [%d]}
        """
            .formatted(httpPort, Child.freePort(), stagingsPeerPort);
    Child staging = running.own(new Child());
    for (Child each : List.of(staging, server)) {
      String host = each.equals(server) ? "127.0.0.1" : "127.0.0.2";
      serveOwnAddress(host, httpPort);
      Files.writeString(each.directory().resolve("hosts"), host + " shop.test controllers.test\n");
      int peerPort = each.equals(server) ? Child.freePort() : stagingsPeerPort;
      start(each, file, List.of(), "--peer-listen", "" + peerPort);
    }
    RawClient client = running.own(new RawClient(server.port()));
    client.call("AUTH", "0123456789abcdef");

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              boolean refused = server.output().contains("do not resolve to any machine in common");
              for (int i = 0; i < 20; i++) {
                assertThat(client.call("GET", "h:" + System.nanoTime())).isEqualTo("127.0.0.1");
              }
              return refused;
            });
  }

  @Test
  void aDateDoesNotDependOnTheMachinesTimeZone() throws IOException {
    ScratchPostgres db = running.own(new ScratchPostgres());
    db.sql("CREATE TABLE p AS SELECT 1 id, '2020-01-01 23:00Z'::timestamptz at");
    String source =
        "url: '%s', user: postgres, query: 'SELECT id, at::date FROM p WHERE id = ANY(?)'";
    start(
        server,
        "  - {name: p, type: postgres, source: {%s}}".formatted(source.formatted(db.url())),
        List.of("-Duser.timezone=Asia/Tokyo"));
    RawClient client = running.own(new RawClient(server.port()));

    Object date =
        await().until(() -> client.call("GET", "p:1"), reply -> reply.toString().startsWith("20"));
    assertThat(date).isEqualTo("2020-01-01");
  }

  /** The heap is only reserved, so this is safe even if the server does start. */
  @Test
  void aCacheThatWouldFitButForTheHeapIsRefused() {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    String backend = "  - {name: r, type: redis, source: {url: 'redis://127.0.0.1:%d'}}";

    assertThatThrownBy(
            () ->
                start(
                    server,
                    backend.formatted(Child.freePort()),
                    List.of("-Xmx" + (totalBytes >> 20) * 9 / 8 + "m")))
        .hasMessageContainingAll("does not fit", "lower -Xmx");
  }

  private void start(String backends) throws IOException {
    start(server, backends, List.of());
  }

  /** Runs a server with its own hosts file, no locale, and {@code P} set to "café:" in UTF-8. */
  private static void start(Child server, String backends, List<String> options, String... flags)
      throws IOException {
    Path hosts = server.directory().resolve("hosts");
    Path file = server.directory().resolve("fleet.yaml");
    Files.writeString(file, "cache: 8MB\ndeadline: 1.5s\nbackends:\n" + backends);
    List<String> command =
        new ArrayList<>(
            List.of("sh", "-c", "P=$(printf 'caf\\303\\251:') LC_ALL=C exec \"$@\"", "sh"));
    List<String> java = Child.java(Main.class);
    command.add(java.get(0));
    command.addAll(List.of("-Djdk.net.hosts.file=" + hosts, "-Dsun.net.inetaddr.ttl=1"));
    command.addAll(java.subList(1, java.size() - 1));
    command.addAll(options);
    command.add(Main.class.getName());
    command.addAll(
        List.of(
            "server",
            file.toString(),
            "--id",
            "s" + server.port(),
            "--listen",
            "" + server.port()));
    command.addAll(List.of("--shared-memory", "off"));
    command.addAll(List.of(flags));
    server.start(command);
  }
}
