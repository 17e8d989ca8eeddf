package io.tailblame.audit.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailblame.metrics.CacheMetrics;
import io.tailblame.server.EmbeddedServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Opens a server as docs/java.md says, and looks up whatever its clients ask for. */
@Command(name = "app")
public final class App implements Callable<Integer> {
  @Parameters Path file = Path.of("");

  @Option(names = "--id")
  String id = "";

  @Option(names = "--listen")
  int port;

  @Option(names = "--http")
  int httpPort;

  @Option(names = "--peer-listen")
  String peerListen = "";

  @Option(names = "--advertise")
  String advertise = "";

  @Option(names = "--state")
  Path state = Path.of("");

  @Option(names = "--capacity-mb")
  long capacityMb;

  public static void main(String[] args) {
    System.exit(new CommandLine(new App()).execute(args));
  }

  /** It takes pages until it exits, so that some meet a server that is closing. */
  @Override
  public Integer call() throws IOException {
    EmbeddedServer server =
        EmbeddedServer.builder(file, id)
            .peerListen(peerListen)
            .advertise(advertise)
            .stateDirectory(state)
            .capacityBytes(capacityMb << 20)
            .open();
    Runtime.getRuntime().addShutdownHook(new Thread(server::close));
    serveHttp(server);
    try (var listener = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress())) {
      while (true) {
        new Thread(new Session(server.cache(), listener.accept())).start();
      }
    }
  }

  private void serveHttp(EmbeddedServer server) throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    new CacheMetrics(server.cache().engine()).bindTo(registry);
    var http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), httpPort), 0);
    serve(http, "/metrics", registry::scrape);
    serve(http, "/ready", () -> "ready");
    http.start();
  }

  private static void serve(HttpServer http, String path, Supplier<String> body) {
    http.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.get().getBytes(UTF_8));
          }
        });
  }
}
