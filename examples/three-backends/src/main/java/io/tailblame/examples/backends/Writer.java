package io.tailblame.examples.backends;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/**
 * Writes straight to one backend, with no word to the cache. For one thread.
 *
 * <p>It sets no timeout: a write given up during a pause could land after a later one.
 */
record Writer(Writer.Write action, AutoCloseable connection) implements AutoCloseable {
  private static final String UPSERT =
      "INSERT INTO products VALUES (?::bigint, ?)"
          + " ON CONFLICT (id) DO UPDATE SET details = excluded.details";

  interface Write {
    void write(String key, @Nullable String value) throws Exception;
  }

  /** Returns once the backend has acknowledged the write. A null value deletes the key. */
  void write(String key, @Nullable String value) throws Exception {
    action.write(key, value);
  }

  static Writer toPostgres(Connection connection) {
    return new Writer((key, value) -> writeRow(connection, key, value), connection);
  }

  static Writer toRedis(int port) {
    Jedis redis = connect(port);
    return new Writer(
        (key, value) -> {
          if (value == null) {
            redis.del("stock:" + key);
          } else {
            redis.set("stock:" + key, value);
          }
        },
        redis);
  }

  static Writer toHttp(int port) {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    return new Writer(
        (key, value) -> {
          HttpRequest.Builder request =
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/reviews/" + key));
          request = value == null ? request.DELETE() : request.PUT(BodyPublishers.ofString(value));
          if (client.send(request.build(), BodyHandlers.discarding()).statusCode() != 200) {
            throw new IOException("the write was refused");
          }
        },
        () -> {});
  }

  /** Connects to anything on loopback that speaks the Redis protocol. */
  static Jedis connect(int port) {
    return new Jedis(
        new HostAndPort("127.0.0.1", port),
        DefaultJedisClientConfig.builder().resp2().socketTimeoutMillis(0).build());
  }

  private static void writeRow(Connection connection, String key, @Nullable String value)
      throws SQLException {
    String sql = value == null ? "DELETE FROM products WHERE id = ?::bigint" : UPSERT;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, key);
      if (value != null) {
        statement.setString(2, value);
      }
      statement.execute();
    }
  }

  @Override
  public void close() throws Exception {
    connection.close();
  }
}
