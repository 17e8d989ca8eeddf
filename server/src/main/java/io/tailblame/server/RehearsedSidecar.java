package io.tailblame.server;

import static io.tailblame.server.Rehearsal.BACKEND;
import static io.tailblame.server.Rehearsal.PAGES_A_TURN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.micrometer.core.instrument.binder.MeterBinder;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.Engine;
import io.tailblame.metrics.CacheMetrics;
import io.tailblame.server.http.HttpOpening;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.resp.MgetErrors;
import io.tailblame.server.resp.RespConversation;
import io.tailblame.server.sidecar.Balancing;
import io.tailblame.server.sidecar.Sidecar;
import io.tailblame.server.sidecar.SidecarPort;
import io.tailblame.server.status.Prometheus;
import io.tailblame.server.status.ServerStatus;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Rehearses each command that names keys, as a pool of clients would send them, and pages over
 * HTTP. Every turn replaces a connection, since a surge opens thousands.
 */
final class RehearsedSidecar implements Rehearsal.Front {
  private static final int MAX_CONNECTIONS = 400;

  /** A page may wait for a hundred methods to be compiled, on a part of a core. */
  private static final int TIMEOUT_MILLIS = 60_000;

  /**
   * HTTP's code is then compiled, and what runs for each key is optimised. Optimising the rest too
   * would lengthen every start further. See journal/pages-over-http.md.
   */
  private static final int HTTP_ONE_TURN_IN = 4;

  private record Client(Socket socket, BufferedReader in) {}

  private final Rehearsal rehearsal;
  private final Network network = new Network(Security.NONE, 1);
  private final Queue<Client> clients = new ArrayDeque<>();
  private final StringBuilder commands = new StringBuilder();
  private final Engine engine;
  private final InetSocketAddress port;
  private final RehearsedHttp http;
  private int turns;

  RehearsedSidecar(Rehearsal rehearsal) {
    this.rehearsal = rehearsal;
    engine = rehearsal.newEngine(new LoopScheduler(network.loops(), rehearsal.scheduler()));
    rehearsal.addBackends(engine);
    Sidecar sidecar = Sidecar.of(network, engine, MAX_CONNECTIONS, Balancing.NONE);
    Supplier<ServerStatus> status = () -> ServerStatus.of(BACKEND, engine, sidecar.clients(), 0, 0);
    probeAndScrape(status.get());
    var redis = RespConversation.protocol(MgetErrors.WHOLE, () -> status.get().info());
    Address address =
        new SidecarPort(network, Rehearsal.ANY_PORT, sidecar, HttpOpening.orElse(redis)).address();
    port = new InetSocketAddress(address.host(), address.port());
    http = new RehearsedHttp(network, port, TIMEOUT_MILLIS);
  }

  /** The classes that the first of each loads would otherwise undo much of the compiled code. */
  private void probeAndScrape(ServerStatus status) {
    MeterBinder figures =
        registry -> {
          status.register(registry);
          new CacheMetrics(engine).bindTo(registry);
        };
    try (Prometheus prometheus = new Prometheus();
        HttpPort admin = new HttpPort(network, Rehearsal.ANY_PORT, () -> true)) {
      admin.route("/metrics", Prometheus.CONTENT_TYPE, () -> prometheus.scrape(figures, true));
      get(admin.address(), "/ready");
      get(admin.address(), "/metrics");
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e);
    }
  }

  private static void get(Address address, String path) throws IOException {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(ISO_8859_1));
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }

  @Override
  public Engine engine() {
    return engine;
  }

  @Override
  public void sendUsualPages() throws IOException {
    if (clients.size() == PAGES_A_TURN) {
      clients.remove().socket().close();
    }
    connect();
    for (Client client : clients) {
      add("MGET", rehearsal.pageSize());
      send(client);
    }
    if (turns++ % HTTP_ONE_TURN_IN == 0) {
      http.send(Stream.generate(this::key).limit(rehearsal.pageSize()).toList());
    }
    for (Client client : clients) {
      skipReplies(client, 1);
    }
  }

  @Override
  public void sendOtherPages() throws IOException {
    commands.append("HELLO 3\r\nTB.ERRORS IN-PLACE\r\nTB.BEGIN\r\n");
    add("MGET", Rehearsal.LARGE_PAGE);
    add("GET", 1);
    add("TB.END", 0);
    add("TB.DROP", 1);
    add("TB.FRESH", 1);
    add("INFO", 0);
    send(clients.element());
    skipReplies(clients.element(), 9);
  }

  private void connect() throws IOException {
    Socket socket = new Socket(Proxy.NO_PROXY);
    socket.connect(port, TIMEOUT_MILLIS);
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    clients.add(new Client(socket, in));
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setSoLinger(true, 0); // They are too many to each hold a port after they close.
  }

  private void add(String command, int keys) {
    commands.append('*').append(1 + keys).append("\r\n");
    addWord(command);
    for (int i = 0; i < keys; i++) {
      addWord(key());
    }
  }

  private String key() {
    String key = rehearsal.key();
    return (key.hashCode() % 4 == 0 ? BACKEND : Rehearsal.USUAL_BACKEND) + ":" + key;
  }

  private void addWord(String word) {
    commands.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
  }

  private void send(Client client) throws IOException {
    client.socket().getOutputStream().write(commands.toString().getBytes(ISO_8859_1));
    commands.setLength(0);
  }

  private static void skipReplies(Client client, int count) throws IOException {
    for (int left = count; left > 0; left--) {
      int type = client.in().read();
      String rest = client.in().readLine();
      if (rest == null) {
        throw new EOFException("a rehearsed client was cut off");
      }
      switch (type) {
        case '*' -> left += Integer.parseInt(rest);
        case '%' -> left += 2 * Integer.parseInt(rest);
        case '$' -> client.in().skip(rest.equals("-1") ? 0 : Long.parseLong(rest) + 2);
        default -> {}
      }
    }
  }

  @Override
  public void close() {
    try (network;
        engine) {
      for (Client client : clients) {
        client.socket().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
