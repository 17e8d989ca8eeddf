package io.tailblame.sources.timing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/** An HTTP service. Its usual client is Apache's, with Jackson. */
final class TimedHttp {
  private static final ObjectMapper JSON = new ObjectMapper();

  record JsonText(String id, String text) {}

  private TimedHttp() {}

  static TimedBackend single(Corpus corpus) {
    String url = "http://" + TimedBackend.serve(TimedHttp.class, corpus) + "/";
    return new TimedBackend(
        "http",
        Map.of("url", url + "{key}"),
        () -> {
          var client = HttpClients.createDefault();
          return keys -> {
            List<String> texts = new ArrayList<>();
            for (String key : keys) {
              byte[] body =
                  client.execute(
                      new HttpGet(url + key), reply -> EntityUtils.toByteArray(reply.getEntity()));
              texts.add(new String(body, UTF_8));
            }
            return texts;
          };
        });
  }

  static TimedBackend batch(Corpus corpus) {
    String url = "http://" + TimedBackend.serve(TimedHttp.class, corpus) + "/?ids=";
    return new TimedBackend(
        "http",
        Map.of("url", url + "{key...}", "key_field", "id"),
        () -> {
          var client = HttpClients.createDefault();
          return keys -> {
            JsonText[] items =
                client.execute(
                    new HttpGet(url + String.join(",", keys)),
                    reply -> JSON.readValue(reply.getEntity().getContent(), JsonText[].class));
            return Stream.of(items).map(JsonText::text).toList();
          };
        },
        TimedHttp::textOf);
  }

  private static String textOf(byte[] item) {
    try {
      return JSON.readValue(item, JsonText.class).text();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void main(String[] args) throws IOException {
    Corpus corpus = Corpus.valueOf(args[1]);
    System.setProperty("sun.net.httpserver.nodelay", "true");
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0]));
    HttpServer server = HttpServer.create(address, 1024);
    server.createContext("/", exchange -> answer(exchange, corpus));
    server.start();
  }

  private static void answer(HttpExchange exchange, Corpus corpus) throws IOException {
    String query = exchange.getRequestURI().getQuery();
    byte[] body =
        query == null
            ? corpus.text(exchange.getRequestURI().getPath().substring(1)).getBytes(UTF_8)
            : JSON.writeValueAsBytes(
                Stream.of(query.substring("ids=".length()).split(","))
                    .map(id -> new JsonText(id, corpus.text(id)))
                    .toList());
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
