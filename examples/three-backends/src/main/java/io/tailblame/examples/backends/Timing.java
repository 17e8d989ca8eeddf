package io.tailblame.examples.backends;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailblame.source.Position;
import io.tailblame.sources.http.HttpBackend;
import io.tailblame.sources.mysql.MysqlBackend;
import io.tailblame.sources.postgres.PostgresBackend;
import io.tailblame.sources.redis.RedisBackend;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.ScratchRedis;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/**
 * Times each source, with the checks that a feed needs, beside a bare client with none. Each bare
 * caller has a connection to itself; the source has its default number.
 */
final class Timing {
  private static final int KEYS = 1000;
  private static final long RUN_NANOS = 1_500_000_000;
  private static final ExecutorService CALLERS = Executors.newFixedThreadPool(16);
  private static final Position POSITION = new Position(1, 1);
  private static final String QUERY = "SELECT id, v FROM t WHERE id = ANY(?)";

  /** Fetches keys, and returns how many bytes came back. */
  private interface Fetcher {
    long fetch(String[] keys) throws Exception;
  }

  private record Caller(Fetcher fetcher, AutoCloseable connection) {}

  private Timing() {}

  /** Times the backends with these names, or all if there is none. */
  static void run(List<String> only) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.out.println(
        "| backend | value | keys | callers | source, keys/s | bare, keys/s | source, CPU µs/key | bare, CPU µs/key |");
    for (int sizeBytes : new int[] {100, 100_000}) {
      byte[] value = new byte[sizeBytes];
      new Random(1).nextBytes(value);
      for (String name : only.isEmpty() ? List.of("redis", "postgres", "mysql", "http") : only) {
        switch (name) {
          case "redis" -> timeRedis(value);
          case "postgres" -> timePostgres(value);
          case "mysql" -> timeMariaDb(value);
          case "http" -> timeHttp(value);
          default -> throw new IllegalArgumentException("there is no backend " + name);
        }
      }
    }
  }

  private static void timeRedis(byte[] value) throws Exception {
    try (ScratchRedis server = new ScratchRedis();
        Jedis loader = Writer.connect(server.port())) {
      for (int key = 0; key < KEYS; key++) {
        loader.set(("" + key).getBytes(UTF_8), value);
      }
      Callable<Caller> bare =
          () -> {
            Jedis redis = Writer.connect(server.port());
            return new Caller(
                keys -> {
                  byte[][] names =
                      Stream.of(keys).map(k -> k.getBytes(UTF_8)).toArray(byte[][]::new);
                  return redis.mget(names).stream().mapToLong(bytes -> bytes.length).sum();
                },
                redis);
          };
      compare("Redis", value.length, RedisBackend.at(server.url()).openSource(), bare);
    }
  }

  private static void timePostgres(byte[] value) throws Exception {
    try (ScratchPostgres server = new ScratchPostgres();
        Connection loader = server.connect()) {
      server.sql("CREATE TABLE t (id int PRIMARY KEY, v bytea)");
      String fill = "INSERT INTO t SELECT i, ? FROM generate_series(0, " + KEYS + ") i";
      PreparedStatement insert = loader.prepareStatement(fill);
      insert.setBytes(1, value);
      insert.execute();
      server.sql("VACUUM ANALYZE");
      Callable<Caller> bare =
          () -> {
            Connection connection = server.connect();
            PreparedStatement query = connection.prepareStatement(QUERY);
            return new Caller(
                keys -> {
                  query.setArray(1, connection.createArrayOf("int4", keys));
                  return bytesFrom(query);
                },
                connection);
          };
      PostgresBackend backend = PostgresBackend.at(server.url()).user(ScratchPostgres.USER);
      compare("PostgreSQL", value.length, backend.query(QUERY).openSource(), bare);
    }
  }

  private static void timeMariaDb(byte[] value) throws Exception {
    try (ScratchMysql server = new ScratchMysql(ScratchMysql.Flavour.MARIADB);
        Connection loader = server.connect()) {
      server.sql("CREATE TABLE t (id INT PRIMARY KEY, v LONGBLOB)");
      PreparedStatement insert =
          loader.prepareStatement("INSERT INTO t SELECT seq, ? FROM seq_0_to_" + KEYS);
      insert.setBytes(1, value);
      insert.execute();
      server.sql("ANALYZE TABLE t");
      Callable<Caller> bare =
          () -> {
            Connection connection = server.connect();
            return new Caller(keys -> selectIn(connection, keys), connection);
          };
      MysqlBackend backend = MysqlBackend.at(server.url()).user(ScratchMysql.USER);
      compare(
          "MariaDB",
          value.length,
          backend.table(TableColumns.column("t", "id", "v")).openSource(),
          bare);
    }
  }

  private static long selectIn(Connection connection, String[] keys) throws SQLException {
    String sql = "SELECT id, v FROM t WHERE id IN (?" + ",?".repeat(keys.length - 1) + ")";
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (int i = 0; i < keys.length; i++) {
        query.setString(i + 1, keys[i]);
      }
      return bytesFrom(query);
    }
  }

  private static long bytesFrom(PreparedStatement query) throws SQLException {
    long bytes = 0;
    for (ResultSet rows = query.executeQuery(); rows.next(); ) {
      bytes += rows.getBytes(2).length;
    }
    return bytes;
  }

  private static void timeHttp(byte[] value) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.setExecutor(Executors.newFixedThreadPool(2));
    server.createContext("/", exchange -> serve(exchange, value));
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    Fetcher bare =
        keys -> {
          HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + keys[0]));
          if (keys.length > 1) {
            request.POST(HttpRequest.BodyPublishers.ofString("\n" + String.join("\n", keys)));
          }
          try {
            return client.send(request.build(), BodyHandlers.ofByteArray()).body().length;
          } catch (IOException e) {
            // Java 17's pool now and then closes a connection that it has just handed out.
            return client.send(request.build(), BodyHandlers.ofByteArray()).body().length;
          }
        };
    OpenSource source = HttpBackend.at(url + "{key}").batchUrl(url).openSource();
    compare("HTTP", value.length, source, () -> new Caller(bare, () -> {}));
    server.stop(0);
  }

  private static void serve(HttpExchange exchange, byte[] value) throws IOException {
    byte[] body = value;
    if (exchange.getRequestMethod().equals("POST")) {
      List<String> lines =
          new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().toList();
      ByteArrayOutputStream batch = new ByteArrayOutputStream(lines.size() * (value.length + 32));
      batch.write("tailblame-batch/1\n".getBytes(UTF_8));
      for (String key : lines.subList(1, lines.size())) {
        batch.write(("200 " + value.length + " " + key + "\n").getBytes(UTF_8));
        batch.write(value);
        batch.write('\n');
      }
      body = batch.toByteArray();
    }
    try (exchange) {
      exchange.getResponseHeaders().set("Tailblame-Position", "1:1");
      exchange
          .getResponseHeaders()
          .set("Tailblame-Key", exchange.getRequestURI().getPath().substring(1));
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static void compare(String name, int sizeBytes, OpenSource source, Callable<Caller> bare)
      throws Exception {
    try (source) {
      Fetcher fetcher = keys -> Outcomes.of(keys).after(POSITION).bytesFrom(source);
      Callable<Caller> ours = () -> new Caller(fetcher, () -> {});
      for (int[] shape : new int[][] {{1, 16}, {16, 16}, {1, 1}}) {
        double[] rates = new double[2];
        double[] micros = new double[2];
        for (int pass = 0; pass < 6; pass++) { // All but the last two passes warm up.
          long beforeNanos = processorNanos();
          rates[pass % 2] =
              keysPerSecond(pass % 2 == 0 ? ours : bare, shape[0], shape[1], sizeBytes);
          micros[pass % 2] = 1e6 * (processorNanos() - beforeNanos) / RUN_NANOS / rates[pass % 2];
        }
        System.out.printf(
            "| %s | %,d B | %d | %d | %,.0f | %,.0f | %.1f | %.1f |%n",
            name, sizeBytes, shape[0], shape[1], rates[0], rates[1], micros[0], micros[1]);
      }
    }
  }

  /**
   * Counts this process's threads, and so leaves out the compiler, the collector and the backend.
   */
  private static long processorNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return LongStream.of(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static double keysPerSecond(Callable<Caller> callers, int batch, int count, int sizeBytes)
      throws Exception {
    Callable<Double> loop =
        () -> {
          Caller caller = callers.call();
          try (AutoCloseable connection = caller.connection()) {
            long startNanos = System.nanoTime();
            long fetched = 0;
            for (; System.nanoTime() - startNanos < RUN_NANOS; fetched += batch) {
              String[] keys =
                  ThreadLocalRandom.current()
                      .ints(0, KEYS)
                      .distinct()
                      .limit(batch)
                      .mapToObj(String::valueOf)
                      .toArray(String[]::new);
              if (caller.fetcher().fetch(keys) < (long) batch * sizeBytes) {
                throw new IllegalStateException("a fetch came back short");
              }
            }
            return fetched * 1e9 / (System.nanoTime() - startNanos);
          }
        };
    double total = 0;
    for (Future<Double> rate : CALLERS.invokeAll(Collections.nCopies(count, loop))) {
      total += rate.get();
    }
    return total;
  }
}
