package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;

/** A real HTTP server on loopback, which notes each request. */
final class Service implements AutoCloseable {
  private static final Pattern SINCE = Pattern.compile("since=([^&]*)");

  final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
  final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;

  Service() {
    this(null);
  }

  Service(SSLContext tls) {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls);
  }

  Service(InetSocketAddress address, SSLContext tls) {
    try {
      server = tls == null ? HttpServer.create(address, 256) : HttpsServer.create(address, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (server instanceof HttpsServer secure) {
      secure.setHttpsConfigurator(new HttpsConfigurator(tls));
    }
    server.setExecutor(threads);
    server.start();
  }

  /** Serves a path, and returns its URL. */
  String on(String path, HttpHandler handler) {
    server.createContext(
        path,
        exchange -> {
          requests.add(exchange);
          clientPorts.add(exchange.getRemoteAddress().getPort());
          handler.handle(exchange);
        });
    return (server instanceof HttpsServer ? "https" : "http")
        + "://127.0.0.1:"
        + server.getAddress().getPort()
        + path;
  }

  /** Serves a log's feed on a path, and returns its URL. */
  String feedOn(String path, Supplier<ChangeEndpoint> log) {
    return on(
        path,
        exchange -> {
          Matcher since = SINCE.matcher(exchange.getRequestURI().getQuery());
          reply(
              exchange,
              200,
              log.get()
                  .reply(
                      since.find() ? since.group(1) : null,
                      exchange.getRequestHeaders().getFirst(ChangeEndpoint.ACCEPT_HEADER)));
        });
  }

  /** Returns a log that names no writes of a process before it. */
  static ChangeEndpoint settledLog() {
    return new ChangeEndpoint(Clock.SYSTEM, /* hasPredecessor= */ false);
  }

  int port() {
    return server.getAddress().getPort();
  }

  static String key(HttpExchange exchange) {
    String path = exchange.getRequestURI().getPath();
    return path.substring(exchange.getHttpContext().getPath().length());
  }

  static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
