package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Lag;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An HTTP backend, as docs/http-protocol.md describes one. It reads a value first and then takes
 * its time, so that changes overtake fetches. Even when well it uses what the protocol allows:
 * chunks, records in any order, and closing after an answer. Any thread may call it.
 */
public final class HttpService implements Origin {
  private static final Pattern SINCE = Pattern.compile("since=(\\d+)(?::|%3A)(\\d+)");
  private static final int MAX_CHANGES = 8192;
  private static final int MAX_CARRIED_BYTES = 16 * 1024;
  private static final int STALL_MS = 200;
  private static final int SLICE_BYTES = 64 * 1024;

  /** An answer may come this long after its fetch's lifetime. Any slower, and none comes. */
  private static final int OVERRUN_MS = 500;

  /** When the server noticed the request that this thread serves. */
  private static final ThreadLocal<Double> NOTICED = ThreadLocal.withInitial(History::now);

  /** How it answers a fetch. */
  public enum Manner {
    WELL,
    /** With status 500. */
    FAILING,
    /** With a pause half way through the body. */
    STALLING,
    /** With half of the body, and then it closes the connection. */
    CUT_SHORT,
    /** Not at all: it closes the connection at once, and works on for the fetch's lifetime. */
    DROPPING
  }

  /** A line of the log. One with version 0 carries no value. */
  private record Change(int rank, int version) {}

  public volatile double delayMs = 1;
  public volatile double keysPerSecond = Double.POSITIVE_INFINITY;
  public volatile Manner manner = Manner.WELL;
  public volatile boolean feedSilent;
  public volatile Predicate<Key> omits = key -> false;
  public volatile boolean carriesValues;

  /** The names of the processes to which the feed is silent. */
  public final Set<String> unanswered = ConcurrentHashMap.newKeySet();

  /** The processes that have asked for changes since this was last cleared. */
  public final Set<String> feedReaders = ConcurrentHashMap.newKeySet();

  private final Backend backend;
  private final History history;
  private final int port;
  private final Executor threads = Executors.newCachedThreadPool();
  private final AtomicIntegerArray versions;
  private final List<Change> changes = new ArrayList<>();
  private long epoch = 1;
  private double busyUntil;
  private volatile HttpServer server;

  public HttpService(Backend backend, int port, History history) throws IOException {
    this.backend = backend;
    this.port = port;
    this.history = history;
    versions = new AtomicIntegerArray(backend.keys + 1);
    server = open();
  }

  public String url() {
    return "http://127.0.0.1:" + port;
  }

  /** Drops every connection and refuses new ones, but keeps the log and goes on taking writes. */
  public void close() {
    server.stop(0);
  }

  public void listen() throws IOException {
    server = open();
  }

  @Override
  public synchronized boolean store(Key key, int version) {
    versions.set(key.rank(), version);
    if (!omits.test(key)) {
      changes.add(new Change(key.rank(), version));
    }
    return true;
  }

  public synchronized void announce(IntStream ranks) {
    ranks.forEach(rank -> changes.add(new Change(rank, 0)));
  }

  /** Logs all its changes again, newest first, as a publisher's retries might. */
  public synchronized void repeatChanges() {
    for (int at = changes.size() - 1; at >= 0; at--) {
      changes.add(changes.get(at));
    }
  }

  /** Loses the log, as a restart would. */
  public synchronized void newEpoch() {
    epoch++;
    changes.clear();
  }

  private HttpServer open() throws IOException {
    var opened =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1024);
    opened.setExecutor(this::dispatch);
    opened.createContext("/keys/", this::one);
    opened.createContext("/batch", this::batch);
    opened.createContext("/changes", this::feed);
    opened.start();
    return opened;
  }

  private void dispatch(Runnable request) {
    double noticed = History.now();
    threads.execute(
        () -> {
          NOTICED.set(noticed);
          request.run();
        });
  }

  private synchronized String position() {
    return epoch + ":" + changes.size();
  }

  /** A server may fetch ahead the keys that a storm names. */
  private int version(Key key) {
    return key.isUnread() ? 0 : versions.get(key.rank());
  }

  private void one(HttpExchange exchange) throws IOException {
    String rank = exchange.getRequestURI().getPath().substring("/keys/".length());
    var key = new Key(backend, Integer.parseInt(rank));
    exchange.getResponseHeaders().set("Tailblame-Position", position());
    exchange.getResponseHeaders().set("Tailblame-Key", rank);
    int version = version(key);
    if (carriesValues) {
      exchange.getResponseHeaders().set("Tailblame-Version", Integer.toString(version));
    }
    boolean absent = key.isAbsent(version);
    byte[] body = absent ? "not found".getBytes(UTF_8) : key.value(version);
    answer(exchange, List.of(key), absent ? 404 : 200, body);
  }

  private void batch(HttpExchange exchange) throws IOException {
    List<Key> keys =
        new String(exchange.getRequestBody().readAllBytes(), UTF_8)
            .lines()
            .skip(1)
            .map(rank -> new Key(backend, Integer.parseInt(rank)))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(keys, ThreadLocalRandom.current());
    exchange.getResponseHeaders().set("Tailblame-Position", position());
    var body = new ByteArrayOutputStream();
    body.writeBytes("tailblame-batch/1\n".getBytes(UTF_8));
    for (Key key : keys) {
      int version = version(key);
      byte[] value = key.isAbsent(version) ? new byte[0] : key.value(version);
      String status = key.isAbsent(version) ? "404 " : "200 ";
      String versioned = wantsValues(exchange) ? " v=" + version : "";
      body.writeBytes(
          (status + value.length + " " + key.rank() + versioned + "\n").getBytes(UTF_8));
      body.writeBytes(value);
      body.write('\n');
    }
    answer(exchange, keys, 200, body.toByteArray());
  }

  /** A fetch is outstanding until its answer begins or its lifetime ends. */
  private void answer(HttpExchange exchange, List<Key> keys, int status, byte[] body)
      throws IOException {
    double arrived = History.now();
    history.noteLag(new Lag(backend, NOTICED.get(), arrived));
    String process = caller(exchange);
    int lifetimeMs =
        Integer.parseInt(exchange.getRequestHeaders().getFirst("Tailblame-Timeout-Ms"));
    double delay = delayMs + queue(keys.size(), lifetimeMs);
    Manner now = manner;
    boolean dropped = now == Manner.DROPPING;
    boolean hung = delay > lifetimeMs + OVERRUN_MS;
    Threads.sleep(dropped ? 0 : hung ? lifetimeMs : delay);
    double ended = dropped ? arrived + lifetimeMs : Math.min(History.now(), arrived + lifetimeMs);
    keys.forEach(key -> history.fetches.add(new Fetch(process, key, arrived, ended)));
    if (hung || dropped) {
      exchange.close();
    } else {
      send(exchange, status, body, now);
    }
  }

  /** How long those keys wait their turn. Work that could not end in its lifetime is not begun. */
  private synchronized double queue(int keys, int lifetimeMs) {
    double now = History.now();
    double waitMs = Math.max(0, busyUntil - now) + keys * 1000 / keysPerSecond;
    if (waitMs > lifetimeMs) {
      return Double.POSITIVE_INFINITY;
    }
    busyUntil = now + waitMs;
    return waitMs;
  }

  private void feed(HttpExchange exchange) throws IOException {
    feedReaders.add(caller(exchange));
    String reply =
        changesSince(SINCE.matcher(exchange.getRequestURI().toString()), wantsValues(exchange));
    while (feedSilent || unanswered.stream().anyMatch(caller(exchange)::startsWith)) {
      Threads.sleep(5);
    }
    send(exchange, 200, ("tailblame-changes/1 " + reply).getBytes(UTF_8), Manner.WELL);
  }

  private synchronized String changesSince(Matcher since, boolean withValues) {
    if (!since.find() || Long.parseLong(since.group(1)) != epoch) {
      return "reset " + position() + " 0\n";
    }
    int from = Integer.parseInt(since.group(2));
    int to = Math.min(changes.size(), from + MAX_CHANGES);
    var reply = new StringBuilder(to < changes.size() ? "more " : "current ");
    reply.append(epoch).append(':').append(to).append(' ').append(to - from).append('\n');
    for (Change change : changes.subList(from, to)) {
      reply.append(change.rank()).append(withValues ? carried(change) : "").append('\n');
    }
    return reply.toString();
  }

  private String carried(Change change) {
    var key = new Key(backend, change.rank());
    byte[] value = key.value(change.version());
    return change.version() == 0
            || key.isAbsent(change.version())
            || value.length > MAX_CARRIED_BYTES
        ? ""
        : " v=" + change.version() + " " + Base64.getEncoder().encodeToString(value);
  }

  private boolean wantsValues(HttpExchange exchange) {
    return carriesValues
        && "values".equals(exchange.getRequestHeaders().getFirst("Tailblame-Accept"));
  }

  private static String caller(HttpExchange exchange) {
    String credential = exchange.getRequestHeaders().getFirst("Authorization");
    return credential.substring(0, credential.indexOf(' ')).intern();
  }

  /** If this throws, the JDK's server drops the connection, and sends no last chunk. */
  private static void send(HttpExchange exchange, int status, byte[] body, Manner manner)
      throws IOException {
    var random = ThreadLocalRandom.current();
    if (random.nextInt(100) == 0) {
      exchange.getResponseHeaders().set("Connection", "close");
    }
    boolean chunked = random.nextInt(8) == 0;
    exchange.sendResponseHeaders(
        manner == Manner.FAILING ? 500 : status, chunked ? 0 : body.length);
    OutputStream out = exchange.getResponseBody();
    int sent = 0;
    if (manner == Manner.STALLING || manner == Manner.CUT_SHORT) {
      sent = body.length / 2;
      write(out, body, 0, sent);
      out.flush();
      if (manner == Manner.CUT_SHORT) {
        throw new IOException("cut short");
      }
      Threads.sleep(STALL_MS);
    }
    write(out, body, sent, body.length);
    exchange.close();
  }

  /** In slices, since the JDK's server keeps a buffer of twice the largest write. */
  private static void write(OutputStream out, byte[] body, int from, int to) throws IOException {
    for (int at = from; at < to; at += SLICE_BYTES) {
      out.write(body, at, Math.min(SLICE_BYTES, to - at));
    }
  }
}
