package io.tailblame.shop.estate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.tailblame.server.Main;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts the backends, a relay, a controller and three instances of the shop, each a process on a
 * free loopback port. They end with this JVM. Takes the shop's directory and its jar.
 */
final class Estate implements AutoCloseable {
  final ScratchPostgres database = new ScratchPostgres();
  final Child kafka = new Child();
  final Child prices = new Child();
  final Child stock = new Child();
  final Child relay = new Child();
  final Child controller = new Child();
  final List<Child> shops = List.of(new Child(), new Child(), new Child());
  final int dashboardPort = Child.freePort();

  Estate(Path directory, Path jar) throws IOException {
    database.sql(Files.readString(directory.resolve("schema.sql")));
    start(kafka, Child.java(Broker.class), kafka.port(), Child.freePort());
    start(prices, Child.java(PriceService.class), prices.port());
    start(stock, Child.java(StockService.class), stock.port());

    Path fleet = directory.resolve("fleet.yaml").toAbsolutePath();
    List<String> tailblame = Child.java(Main.class);
    start(relay, tailblame, "relay", fleet, "--listen", relay.port());
    start(
        controller,
        tailblame,
        "controller",
        fleet,
        "--listen",
        controller.port(),
        "--http",
        dashboardPort);
    List<String> app =
        List.of(
            tailblame.get(0),
            "-Xmx256m",
            "-jar",
            jar.toAbsolutePath().toString(),
            "--tailblame.fleet-file=" + fleet.toUri());
    shops.parallelStream().forEach(shop -> start(shop, app, "--server.port=" + shop.port()));
    // A new JVM can be too slow for the deadline of its first lookups.
    for (Child shop : shops) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> !read(shop.port(), "/products/1").isEmpty());
    }
  }

  public static void main(String[] args) throws Exception {
    Estate estate = new Estate(Path.of(args[0]), Path.of(args[1]));
    System.out.printf(
        """
        ready. Read a page from each instance:
          curl 127.0.0.1:%1$d/products/1
          curl 127.0.0.1:%2$d/products/1
          curl 127.0.0.1:%3$d/products/1
        Write, and all three show it within 2 s:
          curl -X PUT 127.0.0.1:%1$d/products/1/name/Spade
          curl -X PUT 127.0.0.1:%4$d/prices/1/cents/2000
          grpcurl -plaintext -d '{"id": "1", "units": 7}' 127.0.0.1:%5$d shop.Stock/Set
        The dashboard is at http://127.0.0.1:%6$d/. Ctrl-C stops it all and deletes the data.
        """,
        estate.shops.get(0).port(),
        estate.shops.get(1).port(),
        estate.shops.get(2).port(),
        estate.prices.port(),
        estate.stock.port(),
        estate.dashboardPort);
    Thread.currentThread().join();
  }

  private void start(Child process, List<String> program, Object... arguments) {
    List<String> line =
        new ArrayList<>(
            List.of(
                "env",
                "DATABASE_URL=" + database.url(),
                "KAFKA=127.0.0.1:" + kafka.port(),
                "PRICES=127.0.0.1:" + prices.port(),
                "STOCK=127.0.0.1:" + stock.port(),
                "RELAY=127.0.0.1:" + relay.port(),
                "CONTROLLER=127.0.0.1:" + controller.port(),
                // So that eight JVMs start quickly on one machine, and leave nothing behind.
                "JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1",
                "TAILBLAME_WARM_UP=0s",
                "TAILBLAME_SHARED_MEMORY=off"));
    line.addAll(program);
    Stream.of(arguments).map(String::valueOf).forEach(line::add);
    process.start(line);
  }

  static String read(int port, String path) throws IOException {
    try (InputStream body = URI.create("http://127.0.0.1:" + port + path).toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  @Override
  public void close() {
    shops.forEach(Child::close);
    List.of(controller, relay, stock, prices, kafka, database).forEach(Child::close);
  }
}
