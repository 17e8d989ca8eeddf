package io.tailblame.server;

import static io.tailblame.sources.testkit.Child.freePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.tailblame.server.Daemon.Running;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** Staging has production's secret, cell and source, and takes over one of its addresses. */
class TwoFleetsTest {
  private static final String REFUSED = "the other end is of another fleet";

  @TempDir Path directory;
  private final Resources running = new Resources();
  private final CapturedLog log = running.own(new CapturedLog());
  private final int taken = freePort();

  /** The backend's fields, with a place for the fleet's name. */
  private String backend;

  private int started;
  private int nextKey;

  /** Every value is the name of the fleet that fetched it. */
  @BeforeEach
  void startBackend() throws IOException {
    HttpServer service =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] value = exchange.getRequestHeaders().getFirst("Authorization").getBytes(UTF_8);
            exchange.sendResponseHeaders(200, value.length);
            exchange.getResponseBody().write(value);
          }
        });
    service.start();
    running.own(() -> service.stop(0));
    backend =
        "type: http, source: {url: 'http://127.0.0.1:"
            + service.getAddress().getPort()
            + "/{key}', headers: {Authorization: %s, Tailblame-Dataset: shop}}";
  }

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void aServerThatTheControllerNamedIsReplacedByStagings() throws IOException {
    String production = withController("production");
    String staging = withController("staging");
    RawClient client = client(server("production", production, 0));
    Running stopped = server("production", production, taken);
    awaitReadsThroughAPeer(client);
    stopped.close();

    server("staging", staging, taken);
    assertKeptApart(client);
  }

  @Test
  void aSeedIsReplacedByStagings() throws IOException {
    int own = freePort();
    server("staging", "cells: {default: [" + taken + "]}", taken);
    assertKeptApart(
        client(server("production", "cells: {default: [%d, %d]}".formatted(own, taken), own)));
  }

  @Test
  void fleetsWhoseFilesDifferOnlyInTheirNames() throws IOException {
    String cell = "\ncells: {default: [" + taken + "]}";
    server("staging", "fleet: staging" + cell, taken);
    assertKeptApart(client(server("production", "fleet: production" + cell, 0)));
  }

  @Test
  void aServerWithNoSeedsHoldsTheAddressOfStagingsSeed() throws IOException {
    RawClient production = client(server("production", "cells: {default: []}", taken));
    server("staging", "cells: {default: [" + taken + "]}", 0);
    assertKeptApart(production);
  }

  @Test
  void onlyOneOfTwoFleetsWithTheSameSeedsHasAName() throws IOException {
    String cell = "\ncells: {default: [" + taken + "]}";
    server("staging", cell, taken);
    assertKeptApart(client(server("production", "fleet: production" + cell, 0)));
  }

  @Test
  @ExpectedToFail("by all that their servers can see, they are one fleet")
  void unnamedFleetsWhoseFilesListTheSameMachines() throws IOException {
    String cell = "cells: {default: [" + taken + "]}";
    server("staging", cell, taken);
    assertKeptApart(client(server("production", cell, 0)));
  }

  @Test
  void aControllerIsReplacedByStagings() throws IOException {
    start(new ControllerCommand(), "staging", "controllers: [" + taken + "]", "--http 0", taken);
    RawClient client =
        client(server("production", "controllers: [%d, %d]".formatted(freePort(), taken), 0));

    eventually(() -> log.text().matches("(?s).*control link to \\S+: " + REFUSED + ".*"));
    assertThat(log.text()).doesNotContain("Reporting to controller");
    assertThat(info(client)).contains("policy_version:0/");
  }

  @Test
  void aRelayIsReplacedByStagings() throws IOException {
    String relays = "]\nrelays: [" + taken + "]";
    start(new RelayCommand(), "staging", "controllers: [" + freePort() + relays, "", taken);
    server("production", "controllers: [" + freePort() + relays, 0);

    eventually(() -> log.text().matches("(?s).*changes link to \\S+: " + REFUSED + ".*"));
  }

  @Test
  void serversOfOneCellThatLogInAsOtherTenantsGetTheirOwnRows() throws IOException {
    ScratchPostgres db = running.own(new ScratchPostgres());
    db.sql(
        """
        CREATE ROLE staging LOGIN; CREATE ROLE production LOGIN;
        CREATE TABLE p AS SELECT id, tenant FROM generate_series(0, 20000) id, unnest('{staging,production}'::text[]) tenant;
        CREATE INDEX ON p (id); GRANT SELECT ON p TO PUBLIC;
        ALTER TABLE p ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON p USING (tenant = current_user)
        """);
    backend =
        "type: postgres, source: {url: '"
            + db.url()
            + "', user: %s, query: 'SELECT id, tenant FROM p WHERE id = ANY(?)'}";
    String cell = "cells: {default: [" + taken + "]}";
    server("staging", cell, taken);
    RawClient client = client(server("production", cell, 0));

    awaitReadsThroughAPeer(client);
    readsOnly("production", client);
  }

  private void awaitReadsThroughAPeer(RawClient production) {
    eventually(
        () ->
            readsOnly("production", production)
                && info(production).matches("(?s).*peer_bytes_sent:\\d{3}.*"));
  }

  private void assertKeptApart(RawClient production) {
    eventually(() -> readsOnly("production", production) && log.text().contains(REFUSED));
    readsOnly("production", production);
  }

  private boolean readsOnly(String value, RawClient client) {
    for (int i = 0; i < 20; i++) {
      try {
        assertThat(client.call("GET", "a:" + nextKey++)).isEqualTo(value);
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
    return true;
  }

  private static String info(RawClient client) throws IOException {
    return String.valueOf(client.call("INFO"));
  }

  /** Starts a controller, and returns the line that lists it. */
  private String withController(String fleet) throws IOException {
    int port = freePort();
    String line = "controllers: [" + port + "]";
    start(new ControllerCommand(), fleet, line, "--http 0", port);
    return line;
  }

  private Running server(String fleet, String fields, int peerPort) throws IOException {
    return start(
        new ServerCommand(), fleet, fields, "--shared-memory off --peer-listen " + peerPort, 0);
  }

  private RawClient client(Running server) throws IOException {
    RawClient client = running.own(new RawClient(server.address().port()));
    client.call("AUTH", "0123456789abcdef");
    return client;
  }

  private Running start(Daemon command, String fleet, String fields, String flags, int port)
      throws IOException {
    Path file = directory.resolve("fleet" + ++started + ".yaml");
    Files.writeString(
        file,
        """
        cache: 16MB
        secret: 0123456789abcdef
        deadline: 1.5s
        %s
        backends:
          - {name: a, %s}
        """
            .formatted(fields, backend.formatted(fleet)));
    String all = "%s --id node%d --threads 1 --listen %d %s".formatted(file, started, port, flags);
    Main.configure(new CommandLine(command)).parseArgs(all.strip().split(" "));
    return running.own(command.open());
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
