package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Round;
import io.tailblame.internal.freshness.ChangeTimes;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.ChangeFeed;
import io.tailblame.time.Scheduler;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measures, in a JVM of its own with a server's heap, what backends retain of drops and groups. */
class HeapOfManyBackendsTest {
  @ParameterizedTest(name = "{0} backends with {1} keys and groups each keep under {2} MB")
  @CsvSource({"100, 10, 8", "256, 20000, 192"})
  void theyShareOneBudget(String backends, String keys, int mostMegabytes) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseG1GC",
                "-XX:G1HeapRegionSize=8m",
                "-XX:MarkSweepDeadRatio=0",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                backends,
                keys)
            .redirectErrorStream(true)
            .start();
    List<String> lines = new String(child.getInputStream().readAllBytes(), UTF_8).lines().toList();

    assertThat(child.waitFor()).as("%s", lines).isZero();
    assertThat(Integer.parseInt(lines.get(lines.size() - 1))).isLessThan(mostMegabytes);
  }

  static final class Child implements Scheduler {
    private long nanos;

    public static void main(String[] arguments) {
      Engine engine = new Engine(new ArenaStore(16 << 20), new Child(), 1);
      use(engine, "first", 1);
      long before = usedBytes();
      List<ChangeTimes> ofAnnotatedCaches = new ArrayList<>();
      for (int number = 1; number < Integer.parseInt(arguments[0]); number++) {
        use(engine, "b" + number, Integer.parseInt(arguments[1]));
        ofAnnotatedCaches.add(new ChangeTimes());
      }
      try {
        System.out.println((usedBytes() - before) >> 20);
      } finally {
        Reference.reachabilityFence(List.of(engine, ofAnnotatedCaches));
      }
    }

    private static void use(Engine engine, String name, int keys) {
      Backend backend =
          engine.addBackend(
              BackendSettings.of(name, batch -> batch.answer(0, Value.wrap(new byte[8])))
                  .withFeed(ChangeFeed.immutable())
                  .withMaxStalenessNanos(HOURS.toNanos(1)));
      Round round = engine.openPage().round();
      var unused = round.lookup(backend, Key.of("k"), ValueSink.DISCARD);
      round.send(() -> {});
      backend.drop(Key.of("{}*"));
      for (int key = 0; key < keys; key++) {
        backend.drop(Key.of("k" + key));
        backend.drop(Key.of("{g" + key + "}*"));
      }
    }

    private static long usedBytes() {
      System.gc();
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Override
    public long nanos() {
      return ++nanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return () -> {};
    }
  }
}
