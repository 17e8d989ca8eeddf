package io.tailblame.sources.timing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.testkit.Child;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;

/**
 * A real server that holds a {@link Corpus}, in processes that end with this JVM.
 *
 * @param type as in the fleet file
 * @param source the fleet file's fields
 * @param usual connects the client that an app with no cache would use
 * @param decoder finds the text in a cached value
 */
record TimedBackend(
    String type,
    Map<String, Object> source,
    Callable<TimedClient> usual,
    Function<byte[], String> decoder) {
  TimedBackend(String type, Map<String, Object> source, Callable<TimedClient> usual) {
    this(type, source, usual, bytes -> new String(bytes, UTF_8));
  }

  static TimedBackend start(String name, Corpus corpus) throws SQLException {
    return switch (name) {
      case "http" -> TimedHttp.single(corpus);
      case "http-batch" -> TimedHttp.batch(corpus);
      case "grpc" -> TimedGrpc.single(corpus);
      case "grpc-batch" -> TimedGrpc.batch(corpus);
      case "postgres" -> TimedSql.postgres(corpus);
      case "mysql" -> TimedSql.mariaDb(corpus);
      case "redis" -> TimedRedis.single(corpus);
      case "redis-cluster" -> TimedRedis.cluster(corpus);
      default -> throw new IllegalArgumentException("there is no backend " + name);
    };
  }

  /** Runs a service's class, which takes its port and the corpus, and returns its address. */
  static String serve(Class<?> service, Corpus corpus) {
    Child process = new Child();
    List<String> line = new ArrayList<>(Child.java(service));
    line.addAll(List.of("" + process.port(), corpus.name()));
    process.start(line);
    return "127.0.0.1:" + process.port();
  }
}
