package io.tailblame.server;

import static io.tailblame.sources.testkit.Child.freePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Two servers of different cells have only the fleet file's seeds, and no controller. */
class SeededCellsTest {
  @TempDir Path directory;
  private final Resources running = new Resources();
  private HttpServer service;
  private volatile String value = "old";

  @BeforeEach
  void startBackend() throws IOException {
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = value.getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    service.start();
    running.own(() -> service.stop(0));
  }

  @AfterEach
  void stop() {
    running.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one: [%d], two: [%d] | --cell one --zone a | --cell two --zone b
          one: [%d], two: [%d] | --cell one --zone a | --cell two --zone a
          one: [%d], b: [%d]   | --cell one          | --zone b
          default: [%d, %d]    | --zone a            | --zone b
          a: [%d], b: [%d]     | --zone a            | --zone b
          """)
  void aDropReachesTheOtherCell(String cells, String firstFlags, String secondFlags)
      throws IOException {
    int firstPort = freePort();
    int secondPort = freePort();
    Path file = directory.resolve("fleet.yaml");
    Files.writeString(
        file,
        """
        cache: 16MB
        deadline: 1.5s
        cells: {%s}
        backends:
          - {name: a, type: http, feed: immutable, source: {url: 'http://127.0.0.1:%d/{key}'}}
        """
            .formatted(cells.formatted(firstPort, secondPort), service.getAddress().getPort()));
    RawClient first = start(file, firstPort, firstFlags);
    RawClient second = start(file, secondPort, secondFlags);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> String.valueOf(second.call("INFO")).matches("(?s).*peer_bytes_sent:\\d{3}.*"));
    await().until(() -> "old".equals(first.call("GET", "a:1")));

    value = "new";
    assertThat(second.call("TB.DROP", "a:1")).isEqualTo("+OK");

    await().atMost(Duration.ofSeconds(4)).until(() -> "new".equals(first.call("GET", "a:1")));
  }

  private RawClient start(Path file, int peerPort, String flags) throws IOException {
    String all =
        "%s --id node%d --threads 1 --listen 0 --shared-memory off --peer-listen %d %s"
            .formatted(file, peerPort, peerPort, flags);
    ServerCommand command = new ServerCommand();
    Main.configure(new CommandLine(command)).parseArgs(all.split(" "));
    return running.own(new RawClient(running.own(command.open()).address().port()));
  }
}
