package io.tailblame.audit;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpReplies.Form;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Asks a sidecar for pages with the JDK's HTTP client, in each form of reply by turns. That client
 * speaks HTTP/2 only over TLS, where every other one does.
 */
public final class HttpPages implements PageReader {
  private static final AtomicInteger MADE = new AtomicInteger();

  private final Server server;
  private final HttpClient client;
  private int startsAtDial;
  private int pages = MADE.getAndIncrement();

  public HttpPages(Server server) {
    this.server = server;
    boolean two = server.http().access().get().tls() && pages % 2 == 0;
    client = HttpClient.newBuilder().version(two ? Version.HTTP_2 : Version.HTTP_1_1).build();
  }

  /** A page that names no kind is of the first kind, and here it asks for a shorter deadline. */
  @Override
  public Page read(Read read, Kind asked, List<Key> keys) {
    Form form = Form.ALL.get(pages++ % Form.ALL.size());
    Kind kind = asked == Kind.UNNAMED ? Kind.HURRIED : asked;
    HttpRequest request = request(read, kind, keys, form);
    String name = server.child().name;
    double sent = History.now();
    try {
      connect();
      sent = History.now();
      HttpResponse<byte[]> response = client.send(request, BodyHandlers.ofByteArray());
      return new Page(
          name,
          read,
          kind,
          sent,
          () -> HttpReplies.read(keys, form, response.statusCode(), response.body()));
    } catch (IOException e) {
      startsAtDial = 0;
      String error = "over " + client.version() + ": " + e;
      return new Page(
          name, read, kind, sent, () -> Reply.ofAll(keys.subList(0, 1), Answer.LOST, error));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A deadline does not cover a handshake, so a request that is no page opens the connection. */
  private void connect() throws IOException, InterruptedException {
    if (startsAtDial != server.child().starts()) {
      startsAtDial = server.child().starts();
      client.send(toEndpoint().GET().build(), BodyHandlers.discarding());
    }
  }

  private HttpRequest request(Read read, Kind kind, List<Key> keys, Form form) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    keys.stream().map(Key::toString).forEach(body.putArray("keys")::add);
    body.put("fresh", read == Read.SKIPPING)
        .put("values", form.values())
        .put("stream", form.stream());
    if (kind == Kind.HURRIED) {
      body.put("deadline_ms", (int) kind.deadlineMs);
    } else {
      body.put("kind", kind.label);
    }
    return toEndpoint().POST(BodyPublishers.ofString(body.toString())).build();
  }

  private HttpRequest.Builder toEndpoint() {
    Access access = server.http().access().get();
    String scheme = access.tls() ? "https" : "http";
    return HttpRequest.newBuilder(URI.create(scheme + "://127.0.0.1:" + server.port() + "/v1/page"))
        .header("Authorization", "Bearer " + access.secret())
        .timeout(Duration.ofMillis(Client.TIMEOUT_MS));
  }
}
