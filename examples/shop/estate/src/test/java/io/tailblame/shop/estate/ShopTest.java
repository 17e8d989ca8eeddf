package io.tailblame.shop.estate;

import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import io.tailblame.sources.testkit.Child;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the very processes that {@code examples/shop/run} starts. */
@Timeout(240)
class ShopTest {
  private static final String PAGE =
      """
      {"name":"Trowel%1$d","price":{"cents":%1$d},"inStock":%1$d,\
      "related":{"2":{"cents":900},"3":{"cents":1500}}}""";

  private static Estate estate;
  private static ManagedChannel stock;
  private static int version;

  private final HttpClient client = HttpClient.newHttpClient();

  @BeforeAll
  static void start() throws IOException {
    estate = new Estate(Path.of(".."), Path.of("../target/shop.jar"));
    stock =
        ManagedChannelBuilder.forAddress("127.0.0.1", estate.stock.port()).usePlaintext().build();
  }

  @AfterAll
  static void stop() {
    stock.shutdownNow();
    estate.close();
  }

  @BeforeEach
  void cacheThePageOnEveryInstance() throws Exception {
    writeToEveryBackend();
    awaitOnlyHits();
  }

  @Test
  void threeInstancesShowEachBackendsWriteWithinTwoSeconds() throws Exception {
    for (int round = 0; round < 3; round++) {
      writeToEveryBackend();
      assertEveryPageAfterTwoSeconds();
    }
  }

  @Test
  void threeInstancesShowAWriteThatGoesStraightToTheDatabase() throws Exception {
    estate.database.sql("UPDATE products SET name = 'Spade' WHERE id = '1'");
    letTheBoundPass();

    for (Child shop : estate.shops) {
      assertThat(Estate.read(shop.port(), "/products/1")).contains("Spade");
    }
  }

  @Test
  void threeInstancesShowAWriteWhileTheRelayIsFrozen() throws Exception {
    estate.relay.pause();
    try {
      writeToEveryBackend();
      assertEveryPageAfterTwoSeconds();
    } finally {
      estate.relay.resume();
    }
  }

  @Test
  void anUnchangedPageIsServedWhileNoBackendCanBeRead() throws Exception {
    estate.prices.pause();
    estate.stock.pause();
    try (var database = estate.database.connect();
        var statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.execute("LOCK TABLE products");

      assertEveryPageAfterTwoSeconds();
    } finally {
      estate.prices.resume();
      estate.stock.resume();
    }
  }

  @Test
  void theWriterAndACheckoutSeeAWriteAtOnce() throws Exception {
    int writer = writeToEveryBackend().port();

    assertThat(Estate.read(writer, "/products/1")).contains("Trowel" + version);
    assertThat(Estate.read(writer, "/checkout/1")).isEqualTo("{\"cents\":" + version + "}");
  }

  @Test
  void eachRequestIsOnePageAndEachInstanceHasTheControllersPolicy() throws Exception {
    readUntil(
        fleet -> {
          assertThat(fleet.policy().counter()).isPositive();
          assertThat(fleet.behind()).isEmpty();
          assertThat(fleet.backends().values()).hasSize(3).allMatch(backend -> backend.share() > 0);
          assertThat(fleet.pagesPerSecond())
              .isCloseTo(fleet.backends().get("stock").lookupsPerSecond(), withinPercentage(5));
        });
    int shop = estate.shops.get(0).port();
    assertThat(Estate.read(shop, "/products/3")).contains("\"inStock\":0");
    assertThatThrownBy(() -> Estate.read(shop, "/products/9"))
        .isInstanceOf(FileNotFoundException.class);
  }

  /** Returns the instance that wrote to the database. */
  private Child writeToEveryBackend() throws Exception {
    Child writer = estate.shops.get(++version % 3);
    var level = StockLevel.newBuilder().setId("1").setUnits(version).build();
    var stocked = StockGrpc.newFutureStub(stock).set(level);
    var priced = put(estate.prices, "/prices/1/cents/" + version);
    var renamed = put(writer, "/products/1/name/Trowel" + version);
    assertThat(stocked.get()).isEqualTo(level);
    assertThat(priced.get().statusCode()).isEqualTo(204);
    assertThat(renamed.get().statusCode()).isEqualTo(200);
    return writer;
  }

  private Future<HttpResponse<Void>> put(Child server, String path) {
    URI url = URI.create("http://127.0.0.1:" + server.port() + path);
    HttpRequest request =
        HttpRequest.newBuilder(url).PUT(HttpRequest.BodyPublishers.noBody()).build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
  }

  private static void assertEveryPageAfterTwoSeconds() throws IOException {
    letTheBoundPass();
    for (Child shop : estate.shops) {
      assertThat(Estate.read(shop.port(), "/products/1")).isEqualTo(PAGE.formatted(version));
    }
  }

  private static void awaitOnlyHits() {
    readUntil(
        fleet -> {
          assertThat(fleet.serversHeard()).isEqualTo(3);
          assertThat(fleet.backends()).containsOnlyKeys("products", "prices", "stock");
          assertThat(fleet.backends().values())
              .allMatch(backend -> backend.hitRatio() > 0.9999 && backend.feedAgeSeconds() < 1);
        });
  }

  private static void readUntil(Consumer<FleetStatus> check) {
    await()
        .atMost(Duration.ofSeconds(90))
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              for (Child shop : estate.shops) {
                assertThat(Estate.read(shop.port(), "/products/1"))
                    .isEqualTo(PAGE.formatted(version));
              }
              check.accept((FleetStatus) Json.read(Estate.read(estate.dashboardPort, "/status")));
            });
  }
}
