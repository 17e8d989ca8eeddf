package io.tailblame.shop.estate;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A JSON service. Takes its port. */
final class PriceService {
  private static final Pattern READ = Pattern.compile("GET /prices\\?ids=([^&]*).*");
  private static final Pattern WRITE = Pattern.compile("PUT /prices/(\\w+)/cents/(\\d{1,9})");
  private static final ObjectMapper JSON = new ObjectMapper();

  record Quote(String id, int cents) {}

  private final PublishedNumbers cents;

  private PriceService(PublishedNumbers cents) {
    this.cents = cents;
  }

  public static void main(String[] args) throws Exception {
    var cents = new PublishedNumbers("price-events", Map.of("1", 2400, "2", 900, "3", 1500));
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0])), 0);
    server.createContext("/", new PriceService(cents)::serve);
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    Matcher read = READ.matcher(request);
    Matcher write = WRITE.matcher(request);
    try (exchange) {
      if (read.matches()) {
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(200, 0);
        JSON.writeValue(exchange.getResponseBody(), Map.of("prices", quotes(read.group(1))));
      } else if (write.matches()) {
        cents.set(write.group(1), Integer.parseInt(write.group(2)));
        exchange.sendResponseHeaders(204, -1);
      } else {
        exchange.sendResponseHeaders(400, -1);
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("Kafka did not take the event", e);
    }
  }

  private List<Quote> quotes(String ids) {
    return Stream.of(ids.split(","))
        .flatMap(id -> cents.get(id).map(price -> new Quote(id, price)).stream())
        .toList();
  }
}
