package io.tailblame.examples.backends;

import io.tailblame.server.Main;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.ScratchRedis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The three backends, a relay, a controller and two pooled servers, each a process on loopback. */
final class Stack implements AutoCloseable {
  static final List<String> BACKENDS = List.of("catalog", "stock", "reviews");

  final ScratchPostgres postgres = new ScratchPostgres();
  final ScratchRedis redis = new ScratchRedis("--appendonly", "yes", "--appendfsync", "always");
  final Child reviews = new Child();
  final Child relay = new Child();
  final Child controller = new Child();
  final List<Child> servers = List.of(new Child(), new Child());
  final List<Integer> statusPorts = List.of(Child.freePort(), Child.freePort());
  final int dashboardPort = Child.freePort();

  Stack() throws IOException {
    postgres.sql(Files.readString(Path.of("schema.sql")));
    reviews.start(List.of("python3", here("reviews.py"), "" + reviews.port(), "reviews.db"));
    startTailblame(relay, "relay");
    startTailblame(controller, "controller", "--http", "" + dashboardPort);
    for (int i = 0; i < servers.size(); i++) {
      startTailblame(
          servers.get(i),
          "server",
          "--shared-memory",
          "off",
          "--peer-listen",
          "0",
          "--http",
          "" + statusPorts.get(i));
    }
  }

  /** Connects straight to a backend, as the app that owns it would. */
  Writer writer(String backend) throws SQLException {
    return switch (backend) {
      case "catalog" -> Writer.toPostgres(postgres.connect());
      case "stock" -> Writer.toRedis(redis.port());
      default -> Writer.toHttp(reviews.port());
    };
  }

  /** Does what {@code ./tailblame COMMAND fleet.yaml --listen PORT} does. */
  private void startTailblame(Child child, String command, String... flags) {
    List<String> line =
        new ArrayList<>(
            List.of(
                "env",
                "POSTGRES_PORT=" + postgres.port(),
                "REDIS_PORT=" + redis.port(),
                "REVIEWS_PORT=" + reviews.port(),
                "RELAY_PORT=" + relay.port(),
                "CONTROLLER_PORT=" + controller.port()));
    line.addAll(Child.java(Main.class));
    line.addAll(List.of(command, here("fleet.yaml"), "--threads", "1"));
    line.addAll(List.of("--listen", "" + child.port()));
    line.addAll(List.of(flags));
    child.start(line);
  }

  private static String here(String file) {
    return Path.of(file).toAbsolutePath().toString();
  }

  @Override
  public void close() {
    Stream.concat(servers.stream(), Stream.of(controller, relay, reviews, redis, postgres))
        .forEach(Child::close);
  }
}
