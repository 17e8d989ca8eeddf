package io.tailblame.server.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.lettuce.core.RedisClient;
import io.tailblame.cluster.link.Address;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.Counter;
import io.tailblame.server.RawClient;
import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers behind a real HAProxy, and stock clients that keep their connections. */
class BalancedTierTest {
  static final String HAPROXY =
      Files.exists(Path.of("/usr/sbin/haproxy")) ? "/usr/sbin/haproxy" : "haproxy";

  private static final List<String> SORTS = List.of("http1", "http2", "ioredis", "lettuce");
  private static final int CLIENTS_A_SORT = 25;
  private static final Duration BOUND = Duration.ofSeconds(2);
  private static final Duration AGE = Duration.ofSeconds(2);

  private final Child haproxy = new Child();
  private final List<Integer> ports =
      IntStream.range(0, 4).mapToObj(i -> Child.freePort()).toList();
  private final List<Rig> servers = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    haproxy.close();
    for (Rig server : servers) {
      server.close();
    }
  }

  @Test
  void aHundredClientsSpreadOverNewAndRestartedServersWithNoFailedPage() throws Exception {
    servers.add(server(0));
    servers.add(server(1));
    startHaproxy();
    List<String> command =
        new ArrayList<>(
            List.of(
                "node", "src/test/node/tier.mjs", "" + haproxy.port(), "" + 3 * CLIENTS_A_SORT));
    command.addAll(SORTS.subList(0, 3));
    Process node = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (Lettuces lettuces = new Lettuces(haproxy.port())) {
      awaitBalance();
      servers.add(server(2));
      servers.add(server(3));
      awaitBalance();
      for (int i = 0; i < servers.size(); i++) {
        servers.get(i).close();
        Rig restarted = server(i);
        servers.set(i, restarted);
        await().until(() -> restarted.engine.measure().allPages().sum() > 0);
      }
      awaitBalance();

      node.getOutputStream().close();
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8)).isEqualTo("failed: []\n");
      assertThat(lettuces.failures).isEmpty();
    } finally {
      node.destroyForcibly();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-redis", "ioredis"})
  void aNodeClientReconnectsAfterALossThoughItsConnectionWasDueToMove(String library)
      throws Exception {
    Process node =
        new ProcessBuilder("node", "src/test/node/lost.mjs", "" + startOwnBalancer(), library)
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8)).isEqualTo("7\n");
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void lettuceReconnectsAfterALossThoughItHasBeenMoved() {
    try (RedisClient client = RedisClient.create("redis://127.0.0.1:" + startOwnBalancer())) {
      var commands = client.connect().sync();
      long firstId = commands.clientId();
      await().until(() -> commands.clientId() != firstId);
      commands.quit();
      await().ignoreExceptions().until(() -> "7".equals(commands.get("reviews:7")));
    }
  }

  @Test
  void aClientReachesNoOtherServerWithinTwoSecondsOfItsDrop() throws Exception {
    startOwnBalancer();
    Rig rig = servers.get(0);
    RawClient client = rig.connect();
    client.call("HELLO", "3");
    client.call("CLIENT", "MAINT_NOTIFICATIONS", "ON");
    client.call("TB.DROP", "reviews:7");
    client.call("CLIENT", "SETINFO", "LIB-NAME", "Lettuce");

    rig.time.advance(BOUND.minusMillis(1));
    rig.afterTimersOf(Duration.ofMillis(700), () -> 0);
    assertThat(client.call("PING")).isEqualTo("+PONG");
    rig.time.advance(Duration.ofMillis(1));
    assertThat(client.read()).asString().contains("MOVING");

    client.send("TB.DROP reviews:7\r\n");
    rig.afterTimersOf(Duration.ofMillis(200), () -> 0);
    rig.time.advance(BOUND.minusMillis(1));
    assertThat(rig.afterTimersOf(Duration.ofMillis(100), client.socket.getInputStream()::available))
        .as("the reply to a drop that crossed the notification")
        .isZero();
    rig.time.advance(BOUND);
    assertThat(client.read()).isEqualTo("+OK");
  }

  @Test
  void aClientThatFailsToMoveHasItsDropsAnsweredAtOnceAndIsAskedAgain() throws Exception {
    startOwnBalancer();
    Rig rig = servers.get(0);
    RawClient client = rig.connect();
    client.call("HELLO", "3");
    client.call("CLIENT", "MAINT_NOTIFICATIONS", "ON");
    client.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis");
    assertThat(client.read()).asString().contains("MOVING");

    try (var unused = rig.holdLoops()) {
      rig.time.advance(Duration.ofSeconds(5));
    }
    assertThat(client.read()).asString().contains("MOVING");

    client.call("CLIENT", "SETINFO", "LIB-NAME", "one that is never asked");
    rig.afterTimersOf(Duration.ofMillis(400), () -> 0);
    rig.time.advance(Duration.ofSeconds(5));
    assertThat(client.call("TB.DROP", "reviews:7")).isEqualTo("+OK");
  }

  /** Starts a server that soon moves its clients to itself, and returns its port. */
  private int startOwnBalancer() {
    int port = ports.get(0);
    var balancing = new Balancing(Duration.ofMillis(300), Address.loopback(port));
    servers.add(new Rig(balancing, port, rig -> rig.reviews.put("7", "7")));
    return port;
  }

  @Test
  void aRedisClientThatCannotBeToldToMoveIsLeftAlone() throws Exception {
    servers.add(new Rig(new Balancing(Duration.ofMillis(1), Address.loopback(1)), 0, rig -> {}));
    RawClient plain = servers.get(0).connect();
    plain.call("HELLO", "3");
    plain.call("CLIENT", "SETINFO", "LIB-NAME", "jedis");
    servers.get(0).afterTimersOf(Duration.ofMillis(100), () -> 0);
    assertThat(plain.call("PING")).isEqualTo("+PONG");
  }

  @Test
  void aClientIsNotToldToMoveInTheMiddleOfAPageOfSeveralRounds() throws Exception {
    servers.add(new Rig(new Balancing(Duration.ofHours(1), Address.loopback(1)), 0, rig -> {}));
    RawClient client = servers.get(0).connect();
    client.call("HELLO", "3");
    client.call("CLIENT", "SETINFO", "LIB-NAME", "Lettuce");
    assertThat(client.call("CLIENT", "MAINT_NOTIFICATIONS", "ON")).isEqualTo("+OK");
    client.call("TB.BEGIN");
    servers.get(0).server.drain();
    assertThat(client.call("GET", "reviews:1")).isEqualTo("one");
    assertThat(client.call("TB.END")).isEqualTo("+OK");
    assertThat(client.read()).isEqualTo(List.of("+MOVING", ":1", ":5", "+127.0.0.1:1"));
  }

  @Test
  void withNoBalancerOnlyAnHttp1ClientIsAskedToMove() throws Exception {
    servers.add(new Rig(new Balancing(Duration.ofMillis(300), null), 0, rig -> {}));
    RawClient redis = servers.get(0).connect();
    redis.call("HELLO", "3");
    redis.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis");
    assertThat(redis.call("CLIENT", "MAINT_NOTIFICATIONS", "ON")).asString().startsWith("-ERR");
    RawClient http = servers.get(0).connect();
    await()
        .pollInterval(Duration.ofMillis(20))
        .until(
            () -> {
              http.send("GET / HTTP/1.1\r\n\r\n");
              byte[] reply = new byte[4096];
              int length = http.socket.getInputStream().read(reply);
              return new String(reply, 0, length, UTF_8).contains("connection: close");
            });
    servers.get(0).afterTimersOf(Duration.ofMillis(100), () -> 0);
    assertThat(redis.call("PING")).isEqualTo("+PONG");
  }

  private Rig server(int index) {
    return new Rig(
        new Balancing(AGE, Address.loopback(haproxy.port())),
        ports.get(index),
        rig -> {
          rig.reviews.put("7", "7");
          SORTS.forEach(sort -> rig.engine.addBackend(BackendSettings.of(sort, rig.reviews)));
        });
  }

  private void startHaproxy() throws IOException {
    StringBuilder config =
        new StringBuilder(
            """
            listen cache
              bind 127.0.0.1:%d
              mode tcp
              balance roundrobin
              option redispatch 1
              timeout connect 30s
              timeout client 5m
              timeout server 5m
            """
                .formatted(haproxy.port()));
    ports.forEach(
        port -> config.append("  server s%1$d 127.0.0.1:%1$d check inter 200ms\n".formatted(port)));
    Path file = Files.writeString(haproxy.directory().resolve("haproxy.cfg"), config);
    haproxy.start(List.of(HAPROXY, "-db", "-f", file.toString()));
  }

  /**
   * Waits for a second in which each server is near the mean, having served each sort of client.
   */
  private void awaitBalance() {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              long[] before = pages();
              Thread.sleep(1000);
              long[] after = pages();
              long[] rates =
                  IntStream.range(0, after.length).mapToLong(i -> after[i] - before[i]).toArray();
              long mean = Arrays.stream(rates).sum() / rates.length;
              for (int i = 0; i < rates.length; i++) {
                assertThat(rates[i]).isCloseTo(mean, withinPercentage(20));
                var backends = servers.get(i).engine.measure().backends();
                assertThat(SORTS).allMatch(sort -> backends.get(sort).count(Counter.LOOKUPS) > 0);
              }
            });
  }

  private long[] pages() {
    return servers.stream().mapToLong(each -> each.engine.measure().allPages().sum()).toArray();
  }

  /** Lettuce clients with their default options, each asking for twenty pages a second. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static final class Lettuces implements AutoCloseable {
    final Queue<Object> failures = new ConcurrentLinkedQueue<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final RedisClient client;

    Lettuces(int port) {
      client = RedisClient.create("redis://127.0.0.1:" + port);
      for (int i = 0; i < CLIENTS_A_SORT; i++) {
        var commands = client.connect().async();
        Runnable page =
            () ->
                commands
                    .get("lettuce:7")
                    .whenComplete(
                        (value, failure) -> {
                          if (!"7".equals(value)) {
                            failures.add(failure == null ? "a wrong value" : failure);
                          }
                        });
        timer.scheduleAtFixedRate(page, i, 50, MILLISECONDS);
      }
    }

    @Override
    public void close() {
      timer.shutdownNow();
      client.shutdown();
    }
  }
}
