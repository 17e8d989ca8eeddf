package io.tailblame.shop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.Tailblame;
import io.tailblame.engine.Engine;
import io.tailblame.server.Main;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;

/** Runs the shop's own schema and fleet file, with a real database, relay and controller. */
@Timeout(120)
class ShopTest {
  private final HttpClient client = HttpClient.newHttpClient();
  private final ScratchPostgres postgres = new ScratchPostgres();
  private final Child relay = new Child();
  private final Child controller = new Child();
  private final List<ConfigurableApplicationContext> shops = new ArrayList<>();
  private Path fleet;

  @BeforeEach
  void startTheRestOfTheFleet(@TempDir Path directory) throws Exception {
    postgres.sql(Files.readString(Path.of("schema.sql")));
    fleet =
        Files.writeString(
            directory.resolve("fleet.yaml"),
            Files.readString(Path.of("fleet.yaml"))
                .replace("[7400]", "[" + controller.port() + "]")
                .replace("[7500]", "[" + relay.port() + "]")
                .replace("${DATABASE_URL}", postgres.url()));
    start(relay, "relay");
    start(controller, "controller");
  }

  @AfterEach
  void stopEverything() {
    shops.forEach(ConfigurableApplicationContext::close);
    List.of(controller, relay, postgres).forEach(Child::close);
  }

  @Test
  void servesEachRequestAsOnePageAndTakesAControllersPolicy() throws Exception {
    ConfigurableApplicationContext shop = startShop();
    Engine engine = shop.getBean(Tailblame.class).engine();
    cacheProductOne(shop);
    long pagesBefore = engine.measure().pages().sum();

    assertThat(send(shop, "GET", "/products/1").body())
        .isEqualTo("{\"name\":\"Trowel\",\"cents\":\"2400\",\"related\":[\"Twine\",\"Gloves\"]}");
    assertThat(send(shop, "GET", "/products/9").statusCode()).isEqualTo(404);
    send(shop, "PUT", "/products/1/cents/2000");
    assertThat(send(shop, "GET", "/products/1").body()).contains("2000");
    assertThat(send(shop, "GET", "/checkout/1").body()).isEqualTo("2000");

    while (engine.policy().allocation().shares().isEmpty()
        || engine.measure().pages().sum() < pagesBefore + 4) {
      Thread.sleep(50);
    }
    assertThat(engine.policy().allocation().shares())
        .containsOnlyKeys("names", "prices", "related");
    assertThat(engine.measure().pages().sum() - pagesBefore)
        .as("the write made no lookup")
        .isEqualTo(4);
  }

  @Test
  void threeInstancesKeepAPriceUntilAnyOfThemChangesIt() throws Exception {
    for (int i = 0; i < 3; i++) {
      cacheProductOne(startShop());
    }
    // A fetch would now wait for the lock, so only entries that the feed renews can answer.
    try (var database = postgres.connect();
        var statement = database.createStatement()) {
      database.setAutoCommit(false);
      statement.execute("LOCK TABLE prices");
      assertPriceAfterTwoSeconds(2400);
    }

    int cents = 2000;
    for (ConfigurableApplicationContext writer : shops) {
      send(writer, "PUT", "/products/1/cents/" + ++cents);
      assertPriceAfterTwoSeconds(cents);
    }
    postgres.sql("UPDATE prices SET cents = 1999");
    assertPriceAfterTwoSeconds(1999);
  }

  private void assertPriceAfterTwoSeconds(int cents) throws Exception {
    SECONDS.sleep(2);
    for (ConfigurableApplicationContext shop : shops) {
      assertThat(send(shop, "GET", "/products/1").body()).contains("\"" + cents + "\"");
    }
  }

  /** Reads it for long enough that it has been fetched with every feed under way. */
  private void cacheProductOne(ConfigurableApplicationContext shop) throws Exception {
    Engine engine = shop.getBean(Tailblame.class).engine();
    for (int good = 0; good < 16; Thread.sleep(250)) {
      boolean fed =
          engine.backends().stream().allMatch(each -> each.feedAgeNanos() < SECONDS.toNanos(1));
      good = send(shop, "GET", "/products/1").statusCode() == 200 && fed ? good + 1 : 0;
    }
  }

  private void start(Child child, String command) {
    List<String> line = new ArrayList<>(Child.java(Main.class));
    line.addAll(List.of(command, fleet.toString(), "--listen=" + child.port(), "--http=0"));
    child.start(line);
  }

  private ConfigurableApplicationContext startShop() {
    ConfigurableApplicationContext shop =
        SpringApplication.run(
            Shop.class,
            "--server.port=" + Child.freePort(),
            "--DATABASE_URL=" + postgres.url(),
            "--tailblame.fleet-file=file:" + fleet);
    shops.add(shop);
    return shop;
  }

  private HttpResponse<String> send(ConfigurableApplicationContext shop, String method, String path)
      throws Exception {
    String port = shop.getEnvironment().getProperty("local.server.port");
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
