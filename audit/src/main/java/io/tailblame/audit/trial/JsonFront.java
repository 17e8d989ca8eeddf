package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.Key;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * A JSON service in front of the database. It answers {@code /items?ids=1,2}, and {@code /item/1}
 * with a version.
 */
final class JsonFront implements Piece {
  private final Stage stage;
  private final SqlPair database;
  private final boolean batches;
  private final int port = FreePorts.next();
  private final Circuit circuit;
  private final Executor threads = Executors.newFixedThreadPool(SqlPair.SERVICE_THREADS);
  private HttpServer server;

  /** If it is not empty, a batch's reply has half of its items, and this member beside them. */
  private volatile String excuse = "";

  JsonFront(Stage stage, SqlPair database, boolean batches) throws IOException {
    this.stage = stage;
    this.database = database;
    this.batches = batches;
    circuit = stage.fleet.circuitTo(port);
    server = open();
  }

  @Override
  public String setting() {
    String rest = batches ? "items?ids={key...}', items: items, key_field: id" : "item/{key}'";
    return "type: http\nsource: {url: 'http://%s/%s}".formatted(circuit.address(), rest);
  }

  @Override
  public List<Task> faults() {
    List<Task> faults =
        new ArrayList<>(stage.serviceFaults(circuit, () -> server.stop(0), () -> server = open()));
    if (batches) {
      for (String member : List.of(",\"errors\":[\"a shard is down\"]", ",\"has_more\":true")) {
        faults.add(
            stage.misbehave("leaves out items" + member, () -> excuse = member, () -> excuse = ""));
      }
    }
    return faults;
  }

  private HttpServer open() throws IOException {
    var opened =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1024);
    opened.setExecutor(threads);
    opened.createContext(
        "/",
        exchange -> {
          try (exchange) {
            answer(exchange);
          }
        });
    opened.start();
    return opened;
  }

  private void answer(HttpExchange exchange) throws IOException {
    URI uri = exchange.getRequestURI();
    String ranks =
        batches
            ? uri.getQuery().substring("ids=".length())
            : uri.getPath().substring("/item/".length());
    List<Key> keys =
        Stream.of(ranks.split(","))
            .map(rank -> new Key(stage.backend, Integer.parseInt(rank)))
            .toList();
    Map<Key, byte[]> values;
    try {
      values = database.read(keys);
    } catch (SQLException down) {
      send(exchange, 500, "{}");
      return;
    }
    List<String> items = values.values().stream().map(value -> new String(value, UTF_8)).toList();
    if (batches) {
      String member = excuse;
      List<String> sent = member.isEmpty() ? items : items.subList(0, items.size() / 2);
      send(exchange, 200, "{\"items\":[" + String.join(",", sent) + "]" + member + "}");
    } else if (items.isEmpty()) {
      send(exchange, 404, "{}");
    } else {
      int version = keys.get(0).versionOf(items.get(0).getBytes(UTF_8));
      exchange.getResponseHeaders().set("Tailblame-Version", Integer.toString(version));
      send(exchange, 200, items.get(0));
    }
  }

  private static void send(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
