package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Use;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * One Jedis connection, which is dialled again after it breaks, or once the audit has replaced the
 * process that it led to. Any other broken connection is the server's doing. For one thread.
 */
public final class Client implements PageReader {
  /** Longer than any pause, so that a write is never both given up and applied later. */
  static final int TIMEOUT_MS = 20_000;

  private static final Pattern USE = Pattern.compile("backend_(\\w+):(.*)");

  /** Connections speak RESP2 and RESP3 by turns. */
  private static final AtomicInteger ALL_DIALS = new AtomicInteger();

  private final String name;
  private final int port;
  private final Supplier<Access> access;
  private final IntSupplier starts;
  private @Nullable Connection connection;
  private int dials;
  private int startsAtDial;
  private int dialsAtAsking;
  private boolean inPlace = true;

  /** {@code starts} counts the processes that have had that port. */
  public Client(String name, int port, Supplier<Access> access, IntSupplier starts) {
    this.starts = starts;
    this.name = name;
    this.port = port;
    this.access = access;
  }

  public static boolean answers(int port, Supplier<Access> access, String command) {
    try (var client = new Client("", port, access, () -> 0)) {
      return client.call(command).isPresent();
    }
  }

  /** Empty if the connection broke, or the reply was an error. */
  public Optional<Object> call(String command, byte[]... arguments) {
    try {
      Connection open = open();
      open.sendCommand(() -> command.getBytes(UTF_8), arguments);
      return Optional.ofNullable(open.getOne());
    } catch (JedisConnectionException | JedisDataException e) {
      close();
      return Optional.empty();
    }
  }

  /** Writes to a Redis, and says whether that was acknowledged. Any thread may call this one. */
  public synchronized boolean store(Key key, int version) {
    byte[] name = key.toString().getBytes(UTF_8);
    return (key.isAbsent(version) ? call("DEL", name) : call("SET", name, key.value(version)))
        .isPresent();
  }

  /** Makes it take the default, where one error is the whole reply. Call it before any read. */
  public Client withWholeErrors() {
    inPlace = false;
    return this;
  }

  @Override
  public Page read(Read read, Kind kind, List<Key> keys) {
    return send(read, kind, List.of(keys)).get(0);
  }

  /** Sends all the pages, and only then reads their replies. */
  public List<Page> read(Read read, List<List<Key>> pages) {
    return send(read, Kind.UNNAMED, pages);
  }

  private List<Page> send(Read read, Kind kind, List<List<Key>> pages) {
    List<Page> replies = new ArrayList<>();
    double sent = History.now();
    try {
      Connection open = openForPages();
      sent = History.now();
      for (List<Key> keys : pages) {
        List<String> words = new ArrayList<>(keys.stream().map(Key::toString).toList());
        if (kind != Kind.UNNAMED) {
          words.add(0, "@" + kind.label);
        }
        String command = read == Read.SKIPPING ? "TB.FRESH" : words.size() == 1 ? "GET" : "MGET";
        open.sendCommand(() -> command.getBytes(UTF_8), words.toArray(String[]::new));
      }
      for (List<Key> keys : pages) {
        Object reply = open.getMany(1).get(0);
        replies.add(
            new Page(name, read, kind, sent, () -> RespReplies.read(kind, keys, reply, inPlace)));
      }
    } catch (JedisConnectionException | JedisDataException e) {
      close();
      int version = e instanceof JedisDataException ? Answer.REFUSED : Answer.LOST;
      List<Key> first = pages.get(0).subList(0, 1);
      replies.add(
          new Page(name, read, kind, sent, () -> Reply.ofAll(first, version, e.toString())));
    }
    return replies;
  }

  /** Errors in place let each key be judged alone. */
  private Connection openForPages() {
    Connection open = open();
    if (inPlace && dialsAtAsking != dials) {
      dialsAtAsking = dials;
      open.sendCommand(() -> "TB.ERRORS".getBytes(UTF_8), "IN-PLACE");
      open.getMany(1);
    }
    return open;
  }

  public Optional<Info> info() {
    return call("INFO").map(reply -> parse(new String((byte[]) reply, UTF_8)));
  }

  private Info parse(String info) {
    Map<String, Use> uses = new TreeMap<>();
    for (Matcher line = USE.matcher(info); line.find(); ) {
      Function<String, Long> count = field -> Long.valueOf(field(line.group(2), field));
      uses.put(
          line.group(1),
          new Use(
              count.apply("target_bytes"),
              count.apply("held_bytes"),
              count.apply("hits"),
              count.apply("fetches")));
    }
    long capacityBytes = Long.parseLong(field(info, "capacity_bytes"));
    // A release that is being upgraded from may not count them.
    long shedPages = info.contains("shed_pages") ? Long.parseLong(field(info, "shed_pages")) : 0;
    return new Info(
        name, History.now(), field(info, "policy_version"), capacityBytes, shedPages, uses);
  }

  private static String field(String text, String name) {
    Matcher matcher = Pattern.compile("\\b" + name + "[:=]([^,\\s]*)").matcher(text);
    if (!matcher.find()) {
      throw new IllegalStateException("INFO has no " + name + ": " + text);
    }
    return matcher.group(1);
  }

  int dials() {
    return dials;
  }

  private Connection open() {
    int started = starts.getAsInt();
    if (started != startsAtDial) {
      close();
    }
    if (connection == null) {
      dials++;
      startsAtDial = started;
      Access now = access.get();
      var config =
          DefaultJedisClientConfig.builder().password(now.secret()).timeoutMillis(TIMEOUT_MS);
      config.protocol(
          ALL_DIALS.getAndIncrement() % 2 == 0 ? RedisProtocol.RESP2 : RedisProtocol.RESP3);
      connection =
          now.tls()
              ? new Connection(this::dialTls, config.build())
              : new Connection(new HostAndPort("127.0.0.1", port), config.build());
    }
    return connection;
  }

  /** Jedis's own TLS would load the trusted certificates again for each connection. */
  private Socket dialTls() {
    try {
      Socket socket = SSLSocketFactory.getDefault().createSocket("127.0.0.1", port);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MS);
      return socket;
    } catch (IOException e) {
      throw new JedisConnectionException(e);
    }
  }

  @Override
  public void close() {
    try (Connection old = connection) {
      connection = null;
    } catch (JedisConnectionException expected) {
      // Closing flushes, which fails on a broken socket. It is closed all the same.
    }
  }
}
