package io.tailblame.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** An HTTP service with a feed. Each value follows from its key's number and its version. */
final class VersionedService implements AutoCloseable {
  static final int KEYS = 2000;
  static final int GROUPS = 200;
  private static final int MOST_CHANGES = 8192;

  private final AtomicIntegerArray versions = new AtomicIntegerArray(KEYS);
  private final List<String> log = new ArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(4);
  private final HttpServer server;

  VersionedService() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.createContext("/values/", this::fetch);
    server.createContext("/changes", this::changes);
    server.setExecutor(threads);
    server.start();
  }

  /** Returns a backend's {@code source}, as the fleet file has it. */
  String source() {
    return "{url: 'http://%1$s/values/{key}', feed_url: 'http://%1$s/changes'}"
        .formatted("127.0.0.1:" + server.getAddress().getPort());
  }

  static String key(int number) {
    return "{" + number % GROUPS + "}" + number;
  }

  static String groupOf(int number) {
    return "{" + number % GROUPS + "}*";
  }

  /** Values have up to 128 KB, and those of even keys are worth packing. */
  static String value(int number, int version) {
    SplittableRandom random = new SplittableRandom((long) number << 32 | version);
    byte[] padding = new byte[random.nextInt(1 << random.nextInt(5, 18))];
    if (number % 2 == 1) {
      random.nextBytes(padding);
    }
    return version + " of " + number + " " + new String(padding, ISO_8859_1);
  }

  static int versionOf(String value) {
    return Integer.parseInt(value.substring(0, value.indexOf(' ')));
  }

  /** Returns the key's new version. The feed does not name it. */
  int write(int number) {
    return versions.incrementAndGet(number);
  }

  synchronized void announce(String change) {
    log.add(URLEncoder.encode(change, UTF_8) + "\n");
  }

  private synchronized int offset() {
    return log.size();
  }

  private void fetch(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    int number = Integer.parseInt(path.substring(path.indexOf('}') + 1));
    exchange.getResponseHeaders().add("Tailblame-Position", "1:" + offset());
    exchange.getResponseHeaders().add("Tailblame-Key", URLEncoder.encode(key(number), UTF_8));
    reply(exchange, value(number, versions.get(number)));
  }

  private void changes(HttpExchange exchange) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    reply(
        exchange,
        query.contains("since=")
            ? changesSince(Integer.parseInt(query.replaceAll(".*since=1:(\\d+).*", "$1")))
            : "tailblame-changes/1 reset 1:" + offset() + " 0\n");
  }

  private synchronized String changesSince(int from) {
    int to = Math.min(log.size(), from + MOST_CHANGES);
    return "tailblame-changes/1 %s 1:%d %d\n%s"
        .formatted(
            to < log.size() ? "more" : "current",
            to,
            to - from,
            String.join("", log.subList(from, to)));
  }

  private static void reply(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length());
      exchange.getResponseBody().write(body.getBytes(ISO_8859_1));
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
