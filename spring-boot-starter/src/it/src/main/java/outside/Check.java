package outside;

import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.Policy;
import io.tailblame.server.EmbeddedServer;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.ScratchRedis;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ApplicationContext;
import redis.clients.jedis.Jedis;

/** Runs {@link App} in a fleet of real processes, and throws unless every part of it works. */
public final class Check {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final int PORT = Child.freePort();
  private static final String FLEET =
      """
      cache: 16MB
      deadline: 1.5s
      controllers: [%d]
      relays: [%d]
      backends:
        - name: catalog
          type: postgres
          source:
            url: %s
            user: postgres
            query: SELECT id, name FROM products WHERE id = ANY(?)
            watch: {products: id}
        - {name: stock, type: redis, feed: direct, source: {url: "%s"}}
        - name: reviews
          type: http
          feed: direct
          source:
            url: http://127.0.0.1:%5$d/reviews/{key}
            feed_url: http://127.0.0.1:%5$d/changes
      """;

  private Check() {}

  /** Takes the path of the {@code tailblame} command. */
  public static void main(String[] args) throws Exception {
    try (ScratchPostgres postgres = new ScratchPostgres();
        ScratchRedis redis = new ScratchRedis();
        Child controller = new Child();
        Child relay = new Child();
        Jedis stock = new Jedis("127.0.0.1", redis.port())) {
      postgres.sql(
          """
          CREATE TABLE products (id bigint PRIMARY KEY, name text);
          CREATE TABLE notes (note text);
          CREATE PUBLICATION tailblame FOR TABLE products;
          INSERT INTO products VALUES (1, 'old');
          INSERT INTO notes VALUES ('old')""");
      stock.set("1", "old");
      Path file =
          Files.writeString(
              relay.directory().resolve("fleet.yaml"),
              FLEET.formatted(controller.port(), relay.port(), postgres.url(), redis.url(), PORT));
      start(controller, args[0], "controller", file, "--http=0");
      start(relay, args[0], "relay", file);

      try (EmbeddedServer peer = EmbeddedServer.builder(file, "peer").open();
          var context =
              SpringApplication.run(
                  App.class,
                  "--server.address=127.0.0.1",
                  "--server.port=" + PORT,
                  "--spring.datasource.url=" + postgres.url(),
                  "--spring.datasource.username=postgres",
                  "--tailblame.name=app",
                  "--tailblame.cacheable.enabled=true",
                  "--tailblame.cacheable.change-table=evictions",
                  "--tailblame.fleet-file=" + file)) {
        Engine engine = context.getBean(EmbeddedServer.class).cache().engine();
        eventually("a page", () -> get("/page").equals("old old old old"));
        eventually("a policy", () -> !engine.policy().equals(Policy.INITIAL));
        eventually(
            "a lookup through a peer",
            () -> get("/missing").equals("{}") && count(engine, "stock", Counter.PEER_ASKS) > 0);
        eventually("every feed", () -> hitsOutliveTheirFetch(engine));
        require("the metrics", get("/actuator/health").contains("UP") && hasMeters(context));

        App app = context.getBean(App.class);
        eventually("an annotated entry that lasts", () -> outlivesItsLoad(app));
        app.writeNote("new", Check::readAfterThePollOfTheFeed);
        app.writeReview("new");
        stock.set("1", "new");
        postgres.sql("UPDATE products SET name = 'new'");
        Thread.sleep(2000);
        String page = get("/page");
        require("every write, in " + page, page.equals("new new new new"));
        require("the annotated note", app.note().text().equals("new"));
        String rows =
            "SELECT count(*) FROM notes n JOIN tailblame.evictions e ON e.xid::xid = n.xmin";
        require("the eviction in the write's transaction", postgres.sql(rows).equals("1"));
      }
    }
  }

  private static boolean outlivesItsLoad(App app) throws InterruptedException {
    App.Note first = app.note();
    Thread.sleep(2100);
    return app.note().equals(first);
  }

  private static boolean hasMeters(ApplicationContext context) {
    var registry = context.getBean(MeterRegistry.class);
    return !registry.find("cache.gets").tag("cache", "catalog").meters().isEmpty();
  }

  private static boolean hitsOutliveTheirFetch(Engine engine) throws InterruptedException {
    get("/page");
    Thread.sleep(2100);
    List<String> names = List.of("catalog", "stock", "reviews", "notes");
    List<Long> hits = names.stream().map(name -> count(engine, name, Counter.HITS) + 1).toList();
    get("/page");
    Thread.sleep(100); // A page is counted after its response is sent.
    return hits.equals(names.stream().map(name -> count(engine, name, Counter.HITS)).toList());
  }

  private static void readAfterThePollOfTheFeed() {
    LockSupport.parkNanos(Duration.ofMillis(600).toNanos());
    require("the old note before the commit", get("/page").endsWith("old"));
  }

  private static long count(Engine engine, String backend, Counter counter) {
    return engine.measure().backends().get(backend).count(counter);
  }

  private static void start(Child child, String command, String role, Path file, String... flags) {
    List<String> line = new ArrayList<>(List.of(command, role, file.toString(), "--id=" + role));
    line.add("--listen=" + child.port());
    line.addAll(List.of(flags));
    child.start(line);
  }

  private static String get(String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + PORT + path)).build();
    return CLIENT.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
  }

  private static void eventually(String what, Callable<Boolean> condition) {
    await(what).atMost(Duration.ofMinutes(1)).until(condition);
  }

  private static void require(String what, boolean holds) {
    if (!holds) {
      throw new AssertionError("expected " + what);
    }
  }
}
