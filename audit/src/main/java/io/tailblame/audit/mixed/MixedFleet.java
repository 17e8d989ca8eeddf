package io.tailblame.audit.mixed;

import io.tailblame.audit.Access;
import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.Key;
import io.tailblame.audit.Origin;
import io.tailblame.audit.Postgres;
import io.tailblame.audit.Release;
import io.tailblame.audit.ServerJudge;
import io.tailblame.audit.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import redis.clients.jedis.util.SafeEncoder;

/** Four small servers in front of seven backends: HTTP services, Redis and PostgreSQL. */
final class MixedFleet extends Fleet {
  private static final int SERVERS = 4;

  /** Those of its own backends whose values may cross between servers. */
  private static final Set<Backend> POOLED =
      Set.of(
          Backend.CATALOG,
          Backend.RATES,
          Backend.STOCK,
          Backend.PRICES,
          Backend.ORDERS,
          Backend.MEDIA);

  final Child redis;
  final Postgres postgres;

  private final Map<Backend, HttpService> services = new EnumMap<>(Backend.class);
  private final int redisPort;

  MixedFleet(Path root, Choices choices, History history, Verdict verdict) throws IOException {
    super(root, choices, POOLED, verdict);
    Key.range(Backend.MEDIA, 1, Backend.MEDIA.keys).forEach(key -> key.value(0));
    for (Backend backend : Backend.ALL) {
      if (backend.isHttp()) {
        services.put(backend, new HttpService(backend, FreePorts.next(), history));
      }
    }
    redisPort = FreePorts.next();
    Path data = root.resolve("redis");
    // It hands each write to the kernel before it replies, so a kill loses none.
    String flags = "--bind 127.0.0.1 --appendonly yes --appendfsync no --port " + redisPort;
    List<String> command = new ArrayList<>(List.of(("redis-server " + flags).split(" ")));
    command.addAll(
        List.of("--save", "", "--dir", data.toString(), "--requirepass", BACKEND_PASSWORD));
    redis =
        new Child(
            data,
            command,
            Map.of(),
            () -> Client.answers(redisPort, this::redisAccess, "DBSIZE"),
            verdict);
    postgres = new Postgres(root.resolve("postgres"), FreePorts.next(), verdict);
  }

  void start(Release release) throws Exception {
    redis.restart();
    postgres.create();
    postgres.must(Orders.SCHEMA);
    start(release, SERVERS);
  }

  @Override
  protected String backends() throws IOException {
    String backends =
        template("mixed-backends.yaml")
            .replace("@max_fetches", Integer.toString(ServerJudge.MAX_FETCHES))
            .replace("@postgres", postgres.url())
            .replace("@redis", "127.0.0.1:" + redisPort);
    for (var service : services.entrySet()) {
      backends = backends.replace("@" + service.getKey().label, service.getValue().url());
    }
    return backends;
  }

  /** The release that an upgrade starts on has no kinds. */
  @Override
  public boolean hasKinds() {
    return !choices.upgrading();
  }

  @Override
  protected long capacityMb(int server) {
    return 8 + 2L * (server % SERVERS);
  }

  /** Puts version 0 of each of a backend's keys in place, and returns the way to write more. */
  Origin fill(Backend backend) {
    if (backend.isHttp()) {
      return service(backend);
    }
    Origin origin = backend.isRedis() ? redisClient()::store : new Orders(postgres);
    Key.range(backend, 1, backend.keys).forEach(key -> origin.insist(key, 0));
    return origin;
  }

  HttpService service(Backend backend) {
    return Objects.requireNonNull(services.get(backend));
  }

  /** Has both databases keep a record of the queries that they get from now on. */
  void logQueries() throws IOException {
    redis("CONFIG SET slowlog-max-len 100000 slowlog-log-slower-than 0");
    postgres.set("log_statement", "all");
  }

  void stopLoggingQueries() throws IOException {
    redis("CONFIG SET slowlog-log-slower-than -1");
    postgres.set("log_statement", "none");
  }

  /** How many times its database has been asked for that key's value since {@link #logQueries}. */
  long queries(Key key) throws IOException {
    String queries =
        key.backend().isRedis()
            ? SafeEncoder.encodeObject(redis("SLOWLOG GET -1")).toString()
            : Files.readString(postgres.child.directory.resolve("log"));
    // The lookbehind passes over Redis's other commands, such as PTTL.
    String pattern = key.backend().isRedis() ? "(?<!PTTL, )" + key : Integer.toString(key.rank());
    return Pattern.compile(pattern).matcher(queries).results().count();
  }

  /** Runs a command, whose words hold no spaces, on a connection of its own. */
  Object redis(String command) throws IOException {
    String[] words = command.split(" ", -1);
    try (Client client = redisClient()) {
      return client
          .call(words[0], SafeEncoder.encodeMany(Arrays.copyOfRange(words, 1, words.length)))
          .orElseThrow(() -> new IOException("Redis refused " + command));
    }
  }

  private Access redisAccess() {
    return new Access(BACKEND_PASSWORD, false);
  }

  Client redisClient() {
    return new Client("redis", redisPort, this::redisAccess, redis::starts);
  }
}
