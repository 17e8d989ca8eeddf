package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailblame.audit.History.Fetch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An HTTP backend, as docs/http-protocol.md describes one. It reads a value first and then takes
 * its time, so that changes overtake fetches. Any thread may call it.
 */
final class HttpService {
  private static final Pattern SINCE = Pattern.compile("since=(\\d+)(?::|%3A)(\\d+)");
  private static final int MAX_CHANGES = 8192;

  volatile double delayMs = 1;
  volatile boolean failing;
  volatile boolean feedSilent;

  /** The names of the processes to which the feed is silent. */
  final Set<String> unanswered = ConcurrentHashMap.newKeySet();

  private final Backend backend;
  private final History history;
  private final HttpServer server;
  private final AtomicIntegerArray versions;
  private final List<Integer> changes = new ArrayList<>();
  private long epoch = 1;

  HttpService(Backend backend, History history) throws IOException {
    this.backend = backend;
    this.history = history;
    versions = new AtomicIntegerArray(backend.keys + 1);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/keys/", this::one);
    server.createContext("/batch", this::batch);
    server.createContext("/changes", this::feed);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  synchronized void write(Key key, int version) {
    versions.set(key.rank(), version);
    changes.add(key.rank());
  }

  /** Loses the log, as a restart would. */
  synchronized void newEpoch() {
    epoch++;
    changes.clear();
  }

  private synchronized String position() {
    return epoch + ":" + changes.size();
  }

  private void one(HttpExchange exchange) throws IOException {
    String rank = exchange.getRequestURI().getPath().substring("/keys/".length());
    var key = new Key(backend, Integer.parseInt(rank));
    exchange.getResponseHeaders().set("Tailblame-Position", position());
    exchange.getResponseHeaders().set("Tailblame-Key", rank);
    int version = versions.get(key.rank());
    answer(exchange, List.of(key), key.isAbsent(version) ? 404 : 200, key.value(version));
  }

  private void batch(HttpExchange exchange) throws IOException {
    List<Key> keys =
        new String(exchange.getRequestBody().readAllBytes(), UTF_8)
            .lines()
            .skip(1)
            .map(rank -> new Key(backend, Integer.parseInt(rank)))
            .toList();
    exchange.getResponseHeaders().set("Tailblame-Position", position());
    var body = new ByteArrayOutputStream();
    body.writeBytes("tailblame-batch/1\n".getBytes(UTF_8));
    for (Key key : keys) {
      int version = versions.get(key.rank());
      byte[] value = key.isAbsent(version) ? new byte[0] : key.value(version);
      String status = key.isAbsent(version) ? "404 " : "200 ";
      body.writeBytes((status + value.length + " " + key.rank() + "\n").getBytes(UTF_8));
      body.writeBytes(value);
      body.write('\n');
    }
    answer(exchange, keys, 200, body.toByteArray());
  }

  /** Gives a fetch up when its lifetime ends, as promise 5 assumes. */
  private void answer(HttpExchange exchange, List<Key> keys, int status, byte[] body)
      throws IOException {
    double arrived = History.now();
    String process = caller(exchange);
    int lifetimeMs =
        Integer.parseInt(exchange.getRequestHeaders().getFirst("Tailblame-Timeout-Ms"));
    double delay = delayMs;
    Threads.sleep(Math.min(delay, lifetimeMs));
    double ended = Math.min(History.now(), arrived + lifetimeMs);
    keys.forEach(key -> history.fetches.add(new Fetch(process, key, arrived, ended)));
    if (delay >= lifetimeMs) {
      exchange.close();
    } else {
      send(exchange, failing ? 500 : status, body);
    }
  }

  private void feed(HttpExchange exchange) throws IOException {
    String reply = changesSince(SINCE.matcher(exchange.getRequestURI().toString()));
    while (feedSilent || unanswered.stream().anyMatch(caller(exchange)::startsWith)) {
      Threads.sleep(5);
    }
    send(exchange, 200, ("tailblame-changes/1 " + reply).getBytes(UTF_8));
  }

  private synchronized String changesSince(Matcher since) {
    if (!since.find() || Long.parseLong(since.group(1)) != epoch) {
      return "reset " + position() + " 0\n";
    }
    int from = Integer.parseInt(since.group(2));
    int to = Math.min(changes.size(), from + MAX_CHANGES);
    var reply = new StringBuilder(to < changes.size() ? "more " : "current ");
    reply.append(epoch).append(':').append(to).append(' ').append(to - from).append('\n');
    changes.subList(from, to).forEach(rank -> reply.append(rank).append('\n'));
    return reply.toString();
  }

  private static String caller(HttpExchange exchange) {
    String credential = exchange.getRequestHeaders().getFirst("Authorization");
    return credential.substring(0, credential.indexOf(' '));
  }

  private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
