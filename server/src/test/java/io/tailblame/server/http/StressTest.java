package io.tailblame.server.http;

import static io.tailblame.server.RawClient.frame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.server.Programs;
import io.tailblame.server.RawClient;
import io.tailblame.server.http.PageClient.Answer;
import io.tailblame.server.http.PageClient.Version;
import io.tailblame.server.sidecar.Rig;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/**
 * New connections ask a sidecar with four loops for hits and misses in their first bytes. Each
 * value is made from its key, so every byte of every reply is checked.
 */
class StressTest {
  private static final int CONNECTIONS = 24;
  private static final int PAGES = 4;
  private static final int KEYS = 6;
  private static final Queue<String> LEAKS = new ConcurrentLinkedQueue<>();

  enum Protocol {
    REDIS,
    HTTP_1,
    HTTP_2
  }

  private static Tls serverTls;
  private static JdkSslContext clientTls;

  private final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeAll
  static void prepare(@TempDir Path directory) throws Exception {
    ByteBufUtil.setLeakListener((type, records) -> LEAKS.add(records));
    serverTls = Programs.certifiedTls(directory);
    clientTls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
  }

  /** Netty reports a collected buffer that was never released when it next allocates one. */
  @AfterAll
  static void checkThatNoBufferLeaked() {
    for (int i = 0; i < 3; i++) {
      System.gc();
      ByteBufAllocator.DEFAULT.buffer().release();
    }
    assertThat(LEAKS).isEmpty();
  }

  @CartesianTest
  void everyByteOfEveryPageIsRight(
      @CartesianTest.Enum Protocol protocol,
      @Values(booleans = {false, true}) boolean tls,
      @Values(booleans = {false, true}) boolean calm)
      throws Exception {
    try (Rig rig = new Rig(tls ? Security.NONE.withTls(serverTls) : Security.NONE, Rig.LIMITS, 4)) {
      rig.engine.addBackend(
          BackendSettings.of("item", this::fetch)
              .withFeed(ChangeFeed.immutable())
              .withMaxFetches(10_000));
      rig.time.advance(Duration.ofSeconds(1));
      List<Future<?>> visits = new ArrayList<>();
      for (int seed = 0; seed < CONNECTIONS; seed++) {
        Visit visit = new Visit(rig, protocol, tls, calm, new Random(seed));
        visits.add(threads.submit(visit));
        if (calm) {
          visits.get(seed).get(60, SECONDS);
        }
      }
      for (Future<?> visit : visits) {
        visit.get(120, SECONDS);
      }
      await().until(() -> rig.server.clients().connections() == 0);
      await().until(() -> rig.server.clients().heldBytes() == 0);
      assertThat(rig.server.clients().dropped()).isZero();
    }
  }

  private void fetch(Batch batch) {
    for (int i = 0; i < batch.keys().size(); i++) {
      int index = i;
      String value = valueOf(batch.keys().get(i).toString());
      threads.execute(() -> batch.answer(index, Value.wrap(value.getBytes(UTF_8))));
    }
  }

  /** A key starts with the number of times that its value repeats it. */
  private static String valueOf(String key) {
    return '"' + key.repeat(Integer.parseInt(key.split("-", -1)[0])) + '"';
  }

  /** One connection's pages. */
  private record Visit(Rig rig, Protocol protocol, boolean tls, boolean calm, Random random)
      implements Callable<Void> {
    @Override
    public Void call() throws Exception {
      List<List<String>> pages = IntStream.range(0, PAGES).mapToObj(i -> keys()).toList();
      if (protocol == Protocol.REDIS) {
        overRedis(pages);
      } else {
        overHttp(pages);
      }
      return null;
    }

    /** Half are likely to be cached, and a few outgrow a window of HTTP/2. */
    private List<String> keys() {
      return IntStream.range(0, KEYS)
          .mapToObj(
              i ->
                  (random.nextInt(12) == 0 ? 9000 : 1 + 40 * random.nextInt(3))
                      + "-"
                      + (i % 2 == 0 ? i : random.nextInt(1 << 30)))
          .toList();
    }

    /** Lets all the requests arrive before the server reads any, where that needs no handshake. */
    private Closeable firstBytes() {
      return calm && !tls ? rig.holdLoops() : () -> {};
    }

    private void overRedis(List<List<String>> pages) throws Exception {
      try (RawClient client =
          tls
              ? new RawClient(
                  clientTls.context().getSocketFactory().createSocket("127.0.0.1", rig.port()))
              : new RawClient(rig.port())) {
        try (var unused = firstBytes()) {
          for (List<String> keys : pages) {
            client.send(frame(("MGET item:" + String.join(" item:", keys)).split(" ")));
          }
        }
        for (List<String> keys : pages) {
          assertThat(client.read()).isEqualTo(keys.stream().map(StressTest::valueOf).toList());
        }
      }
    }

    private void overHttp(List<List<String>> pages) throws Exception {
      PageClient opened;
      List<Answer> answers = new ArrayList<>();
      try (var unused = firstBytes()) {
        opened =
            new PageClient(Version.valueOf(protocol.name()), rig.port(), tls ? clientTls : null);
        for (int i = 0; i < PAGES; i++) {
          String keys = String.join("','item:", pages.get(i));
          answers.add(opened.post("{'keys':['item:%s'],'stream':%s}".formatted(keys, streams(i))));
        }
        opened.socket.eventLoop().submit(() -> {}).sync();
      }
      try (PageClient unused = opened) {
        for (int i = 0; i < PAGES; i++) {
          if (streams(i)) {
            checkLines(pages.get(i), answers.get(i).body());
          } else {
            checkDocument(pages.get(i), answers.get(i).body());
          }
        }
      }
    }

    private static boolean streams(int page) {
      return page % 2 == 0;
    }

    private static void checkLines(List<String> keys, String body) {
      List<String> lines = new ArrayList<>(List.of("{\"page\":\"whole\"}"));
      for (int i = 0; i < KEYS; i++) {
        lines.add("{\"index\":" + i + "," + found(keys.get(i)) + "}");
      }
      assertThat(body).endsWith(lines.get(0) + "\n");
      assertThat(body.lines()).containsExactlyInAnyOrderElementsOf(lines);
    }

    private static void checkDocument(List<String> keys, String body) {
      String results = keys.stream().map(key -> "{" + found(key) + "}").collect(joining(","));
      assertThat(body).isEqualTo("{\"results\":[" + results + "],\"page\":\"whole\"}\n");
    }

    private static String found(String key) {
      return "\"outcome\":\"found\",\"value\":" + valueOf(key);
    }
  }
}
