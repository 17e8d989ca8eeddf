package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import java.io.File;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A web app that closes its cache leaves nothing behind in a container whose threads live on. */
@Tag("undeploy")
class UndeployTest {
  @TempDir Path directory;

  /** An app that has hits, misses, callbacks and loaders that hang. */
  public static final class AloneApp implements Consumer<Path> {
    @Override
    public void accept(Path unused) {
      try (Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build()) {
        use(cache);
      }
    }

    static void use(Tailblame cache) {
      List<String> keys = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
      BackendCache<String> rows =
          cache.backend("rows", Codec.utf8()).deadline(Duration.ofMillis(1500)).build(key -> key);
      rows.getAllAsync(keys).thenRun(() -> {}).join();
      keys.forEach(rows::get);
      var unused =
          cache
              .backend("hung", Codec.utf8())
              .build(
                  key -> {
                    new CountDownLatch(1).await();
                    return key;
                  })
              .getAllAsync(keys);
    }
  }

  /** One that also has sockets: to a backend that answers, and to others that are down. */
  public static final class FleetApp implements Consumer<Path> {
    @Override
    public void accept(Path file) {
      try (EmbeddedServer server = EmbeddedServer.builder(file, "app").open()) {
        AloneApp.use(server.cache());
        BackendCache<String> web = server.cache().existingBackend("web", Codec.utf8());
        List.of("a", "b", "c").forEach(web::get);
        var unused =
            server
                .cache()
                .existingBackend("redis", Codec.utf8())
                .getAsync("a")
                .handle((value, failure) -> true)
                .join();
      }
    }
  }

  @Test
  void aCacheLeavesNoThreadAndFreesItsClassLoader() throws Exception {
    assertFreed(() -> deploy(AloneApp.class, directory));
  }

  @Test
  void anEmbeddedServerDoesTheSame() throws Exception {
    HttpServer web =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    web.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(404, -1);
          exchange.close();
        });
    web.start();
    Path file =
        Files.writeString(
            directory.resolve("fleet.yaml"),
            """
            cache: 16MB
            deadline: 1.5s
            controllers: [1]
            relays: [1]
            backends:
              - {name: web, type: http, source: {url: "http://127.0.0.1:%d/{key}"}}
              - {name: redis, type: redis, feed: direct, source: {url: "redis://127.0.0.1:1"}}
            """
                .formatted(web.getAddress().getPort()));
    try {
      assertFreed(() -> deploy(FleetApp.class, file));
    } finally {
      web.stop(0);
    }
  }

  private static void assertFreed(Callable<WeakReference<ClassLoader>> app) throws Exception {
    WeakReference<ClassLoader> loader = app.call();

    await()
        .atMost(Duration.ofSeconds(8)) // Less than the time after which idle threads end anyway.
        .untilAsserted(
            () -> {
              System.gc();
              assertThat(threadsOf(loader.get())).isEmpty();
              assertThat(loader.get() == null).as("the class loader is freed").isTrue();
            });
  }

  private static List<String> threadsOf(ClassLoader loader) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> loader != null && loader.equals(thread.getContextClassLoader()))
        .map(Thread::getName)
        .toList();
  }

  /** Runs an app on this thread, with a copy of every library in a class loader of its own. */
  @SuppressWarnings("unchecked")
  private static WeakReference<ClassLoader> deploy(Class<? extends Consumer<Path>> app, Path file)
      throws Exception {
    List<URL> jars = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      jars.add(Path.of(entry).toUri().toURL());
    }
    ClassLoader containers = Thread.currentThread().getContextClassLoader();
    try (URLClassLoader loader =
        new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Thread.currentThread().setContextClassLoader(loader);
      ((Consumer<Path>) loader.loadClass(app.getName()).getConstructor().newInstance())
          .accept(file);
      return new WeakReference<>(loader);
    } finally {
      Thread.currentThread().setContextClassLoader(containers);
    }
  }
}
