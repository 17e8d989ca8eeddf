package io.tailblame.server;

import static io.tailblame.server.VersionedService.GROUPS;
import static io.tailblame.server.VersionedService.KEYS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real servers that get SIGKILL at random instants, alone and all at once, while they are read,
 * written and sent drops. Every reply is checked. For a long run, pass {@code -Dkills=300}, and
 * {@code -Dseed.first=N} for another seed.
 */
@EnabledOnOs(OS.LINUX)
class KilledServersTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final int KEYS_A_PAGE = 20;
  private static final Pattern DISK_HITS = Pattern.compile("disk_hits_total\\{.*} (\\d+)");

  /** A write that a lookup must see, if it is sent at this instant or later. */
  private record Due(long nanos, int key, int version) {}

  @TempDir(factory = ReattachTest.InSharedMemory.class)
  Path place;

  @TempDir Path disks;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed.first", 1));
  private final List<Server> servers = Stream.of("a", "b", "c").map(Server::new).toList();
  private final VersionedService service = new VersionedService();
  private final ExecutorService clients = Executors.newCachedThreadPool();
  private final Queue<Due> due = new ConcurrentLinkedQueue<>();
  private final AtomicIntegerArray leastVersions = new AtomicIntegerArray(KEYS);
  private final Queue<String> wrong = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  KilledServersTest() throws IOException {}

  private final class Server {
    final String id;
    final int port = Child.freePort();
    final int peerPort = Child.freePort();
    final int httpPort = Child.freePort();
    Process process;

    Server(String id) {
      this.id = id + "-" + port; // A namesake in a test beside this one would end its cache.
    }

    void start() throws IOException {
      List<String> command = new ArrayList<>(Child.java(Main.class));
      command.addAll(List.of("server", "fleet.yaml", "--id=" + id, "--listen=" + port));
      command.addAll(List.of("--peer-listen=127.0.0.1:" + peerPort, "--shared-memory=" + memory()));
      command.addAll(List.of("--disk=" + disks.resolve(id), "--http=127.0.0.1:" + httpPort));
      command.add("--state=" + place.resolve(id + ".state"));
      ProcessBuilder builder = new ProcessBuilder(command).directory(place.toFile());
      process =
          builder.redirectErrorStream(true).redirectOutput(place.resolve(id).toFile()).start();
    }

    Path memory() throws IOException {
      return Files.createDirectories(place.resolve(id + ".memory"));
    }

    /** Leaves it as a reboot would. */
    void loseMemory() throws IOException {
      try (Stream<Path> files = Files.walk(memory())) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.delete(file);
        }
      }
    }

    /** Returns how many misses this process has answered from its disk. */
    long diskHits() throws IOException {
      try (InputStream in =
          URI.create("http://127.0.0.1:" + httpPort + "/metrics").toURL().openStream()) {
        Matcher hits = DISK_HITS.matcher(new String(in.readAllBytes(), ISO_8859_1));
        return hits.find() ? Long.parseLong(hits.group(1)) : 0;
      }
    }

    String log() throws IOException {
      return Files.readString(place.resolve(id), ISO_8859_1);
    }

    void awaitReady() throws IOException {
      await().atMost(LONG).until(() -> log().contains("ready on") || !process.isAlive());
      assertThat(log()).contains("ready on").doesNotContain("damaged", "cannot be trusted");
      count("recoveries", log().contains("after a crash") ? 1 : 0);
      count("crash loops", log().contains("soon crashed") ? 1 : 0);
    }
  }

  @AfterEach
  void stop() throws InterruptedException {
    clients.shutdownNow();
    kill(servers.stream().filter(server -> server.process != null).toList());
    assertThat(clients.awaitTermination(LONG.toSeconds(), SECONDS)).isTrue();
    service.close();
  }

  @Test
  void noKillBringsBackAnOldValueOrATornOne() throws Exception {
    killAgainAndAgain("");

    assertThat(counts.get("recoveries")).isGreaterThan(counts.get("kills") / 3);
  }

  @Test
  void norDoesAKillThatLeavesAServerOnlyItsDisk() throws Exception {
    killAgainAndAgain("disk: 32MB, disk_writes: 32MB, disk_key: '0123456789abcdef', ");

    assertThat(counts.get("disks that outlasted memory")).isPositive();
    assertThat(counts.get("disk hits")).isPositive();
  }

  private void killAgainAndAgain(String diskSettings) throws Exception {
    String seeds =
        servers.stream().map(it -> "'127.0.0.1:" + it.peerPort + "'").collect(joining(","));
    Files.writeString(
        place.resolve("fleet.yaml"),
        "{cache: 8MB, %scells: {default: [%s]}, backends: [{name: a, type: http, source: %s}]}"
            .formatted(diskSettings, seeds, service.source()));
    start(servers);
    for (Server server : servers) {
      keepCalling(server, this::readPage);
      keepCalling(server, this::writeAndDrop);
    }
    SplittableRandom writes = random.split();
    clients.execute(() -> keepWriting(writes));
    await().atMost(LONG).until(() -> counts.getOrDefault("values checked", 0L) > 2 * KEYS);

    for (int round = 0; counts.getOrDefault("kills", 0L) < Long.getLong("kills", 4); round++) {
      Thread.sleep(random.nextLong(1000, 3000));
      List<Server> victims = round % 2 == 0 ? servers : List.of(servers.get(random.nextInt(3)));
      for (Server victim : victims) {
        count("disk hits", victim.diskHits());
      }
      kill(victims);
      boolean reboots = !diskSettings.isEmpty() && round % 3 < 2;
      for (Server victim : reboots ? victims : List.<Server>of()) {
        victim.loseMemory();
      }
      start(victims);
      for (Server victim : reboots ? victims : List.<Server>of()) {
        count(
            "disks that outlasted memory",
            victim.log().matches("(?s).* has [1-9]\\d* values.*") ? 1 : 0);
      }
      assertThat(wrong).isEmpty();
    }
    long checked = counts.get("values checked");
    Thread.sleep(2000);
    await().atMost(LONG).until(() -> counts.get("values checked") > checked + 2 * KEYS);

    System.out.println(counts);
    assertThat(wrong).isEmpty();
  }

  private void kill(List<Server> victims) throws InterruptedException {
    victims.forEach(server -> server.process.destroyForcibly());
    for (Server server : victims) {
      server.process.waitFor();
      count("kills", 1);
    }
  }

  /** Now and then a server is killed again before it is ready. */
  private void start(List<Server> dead) throws Exception {
    for (Server server : dead) {
      server.start();
    }
    if (counts.getOrDefault("kills", 0L) > 4 && random.nextInt(4) == 0) {
      Thread.sleep(random.nextLong(2500));
      Server again = dead.get(random.nextInt(dead.size()));
      kill(List.of(again));
      again.start();
    }
    for (Server server : dead) {
      server.awaitReady();
    }
  }

  private void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  private interface Call {
    void make(RawClient client, SplittableRandom random) throws IOException;
  }

  private void keepCalling(Server server, Call call) {
    SplittableRandom own = random.split();
    clients.execute(
        () -> {
          while (pause(5)) {
            try (RawClient client = new RawClient(server.port)) {
              while (pause(1)) {
                call.make(client, own);
              }
            } catch (IOException e) {
              // Its server is away.
            } catch (RuntimeException e) {
              wrong.add(server.id + ": " + e);
            }
          }
        });
  }

  /** Returns whether the test is still going. */
  private static boolean pause(long millis) {
    LockSupport.parkNanos(millis * 1_000_000);
    return !Thread.currentThread().isInterrupted();
  }

  private void readPage(RawClient client, SplittableRandom own) throws IOException {
    int[] keys = own.ints(KEYS_A_PAGE, 1, KEYS + 1).map(own::nextInt).toArray();
    raiseLeastVersions();
    int[] least = IntStream.of(keys).map(leastVersions::get).toArray();
    Stream<String> names = IntStream.of(keys).mapToObj(key -> "a:" + VersionedService.key(key));
    Object reply = client.call(Stream.concat(Stream.of("MGET"), names).toArray(String[]::new));
    for (int i = 0; reply instanceof List<?> values && i < keys.length; i++) {
      if (values.get(i) instanceof String value && !value.startsWith("-")) {
        int version = VersionedService.versionOf(value);
        if (version < least[i] || !value.equals(VersionedService.value(keys[i], version))) {
          wrong.add(
              "key %d, at version %d or later, was %.20s".formatted(keys[i], least[i], value));
        }
        count("values checked", 1);
      }
    }
  }

  private synchronized void raiseLeastVersions() {
    while (!due.isEmpty() && due.element().nanos() <= System.nanoTime()) {
      Due write = due.remove();
      leastVersions.accumulateAndGet(write.key(), write.version(), Math::max);
    }
  }

  /** A write of one key, or of a whole group, that nobody has been told of. */
  private final class Write {
    final String name;
    private final Map<Integer, Integer> versions = new ConcurrentHashMap<>();

    Write(SplittableRandom own) {
      int first = own.nextInt(KEYS);
      boolean group = own.nextInt(10) == 0;
      name = group ? VersionedService.groupOf(first) : VersionedService.key(first);
      IntStream.range(0, KEYS)
          .filter(key -> group ? key % GROUPS == first % GROUPS : key == first)
          .forEach(key -> versions.put(key, service.write(key)));
    }

    void acknowledge() {
      long nanos = System.nanoTime() + SECONDS.toNanos(2);
      versions.forEach((key, version) -> due.add(new Due(nanos, key, version)));
    }
  }

  private void keepWriting(SplittableRandom own) {
    while (pause(20)) {
      Write write = new Write(own);
      service.announce(write.name);
      write.acknowledge();
    }
  }

  /** The feed names the write only if the drop is not confirmed. */
  private void writeAndDrop(RawClient client, SplittableRandom own) throws IOException {
    pause(own.nextInt(20));
    Write write = new Write(own);
    boolean confirmed = false;
    try {
      confirmed = String.valueOf(client.call("TB.DROP", "a:" + write.name)).matches("[+:].*");
    } finally {
      count(confirmed ? "drops confirmed" : "drops cut short", 1);
      if (!confirmed) {
        service.announce(write.name);
      }
      write.acknowledge();
    }
  }
}
