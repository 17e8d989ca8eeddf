package io.tailblame;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.engine.LookupException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Lookups that wait on threads of the common pool. The JDK uses it from three cores up. */
@Timeout(60)
class CommonPoolTest {
  @AutoClose private final Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();

  private final BackendCache<String> prices =
      cache
          .backend("prices", Codec.utf8())
          .buildBulk(
              keys -> {
                MILLISECONDS.sleep(200);
                return Map.of();
              });

  @AutoClose("shutdownNow")
  private final ForkJoinPool small = poolOfEight();

  @Test
  void aWaitForALookupRunsNoOtherTask() {
    assertThat(runsAnotherTask(() -> prices.get("k"))).isFalse();
  }

  @Test
  void aWaitForAStageOfALookupRunsNoOtherTask() {
    assertThat(runsAnotherTask(() -> prices.getAsync("k").thenApply(it -> it).join())).isFalse();
  }

  @Test
  void aWaitForAMissThatFollowsAHitRunsNoOtherTask() {
    CompletableFuture<?> hit;
    do {
      hit = prices.getAsync("hit");
    } while (hit instanceof MissFuture && hit.handle((value, failure) -> true).join());
    CompletableFuture<?> first = hit;

    assertThat(runsAnotherTask(() -> first.thenCompose(it -> prices.getAsync("k")).join()))
        .isFalse();
  }

  /** Releases of Java differ in when a waiter runs other tasks. */
  @ParameterizedTest
  @MethodSource("installedJavas")
  void aWaitRunsNoOtherTaskOnAnyJavaThatIsInstalled(Path home, @TempDir Path folder)
      throws Exception {
    Path output = folder.resolve("output");
    Process app =
        new ProcessBuilder(
                home.resolve("bin/java").toString(),
                "-Djava.util.concurrent.ForkJoinPool.common.parallelism=2",
                "-cp",
                System.getProperty("java.class.path"),
                CommonPoolTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(app.waitFor()).as(Files.readString(output)).isZero();
    } finally {
      app.destroyForcibly();
    }
  }

  /** Returns this one, and those beside it that are as new. */
  static List<Path> installedJavas() throws IOException {
    try (Stream<Path> homes = Files.list(Path.of(System.getProperty("java.home")).getParent())) {
      return homes.filter(CommonPoolTest::isAsNew).toList();
    }
  }

  private static boolean isAsNew(Path home) {
    Properties release = new Properties();
    try (Reader file = Files.newBufferedReader(home.resolve("release"))) {
      release.load(file);
    } catch (IOException notJava) {
      return false;
    }
    String feature = release.getProperty("JAVA_VERSION", "\"0\"").split("\\D", -1)[1];
    return !Files.isSymbolicLink(home) && Integer.parseInt(feature) >= Runtime.version().feature();
  }

  public static void main(String[] args) {
    CommonPoolTest test = new CommonPoolTest();
    try {
      test.aWaitForALookupRunsNoOtherTask();
      test.aWaitForAStageOfALookupRunsNoOtherTask();
      test.aWaitForAMissThatFollowsAHitRunsNoOtherTask();
    } finally {
      test.cache.close();
    }
  }

  @Test
  void aWaitThatTimesOutLeavesNothingBehind() {
    CompletableFuture<?> never = prices.getAsync("k").newIncompleteFuture();

    assertThatThrownBy(() -> never.get(5, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(never.getNumberOfDependents()).isZero();
  }

  @Test
  void moreLookupsMayWaitThanThePoolHasSpareThreads() {
    List<CompletableFuture<Void>> lookups =
        supplyAsync(
                () ->
                    IntStream.range(0, 600)
                        .mapToObj(key -> runAsync(() -> evenIfLate(() -> prices.get("k" + key))))
                        .toList())
            .join();

    assertThat(lookups).allMatch(lookup -> lookup.handle((none, e) -> e == null).join());
  }

  @Test
  void thoseThatWaitForStagesOnThePoolItselfAllEnd() {
    ForkJoinPool pool = poolOfEight();
    try {
      CompletableFuture<?>[] lookups =
          IntStream.range(0, 50)
              .mapToObj(
                  key ->
                      runAsync(
                          () -> prices.getAsync("k" + key).handleAsync((v, e) -> v, pool).join(),
                          pool))
              .toArray(CompletableFuture[]::new);

      assertThat(CompletableFuture.allOf(lookups).exceptionally(refused -> null))
          .succeedsWithin(20, SECONDS);
    } finally {
      pool.shutdownNow();
    }
  }

  @Test
  void moreMayWaitForStagesThatNeedNoPool() {
    assertThat(
            fanOut(
                lookup ->
                    lookup
                        .thenApply(it -> it)
                        .whenComplete((value, failure) -> {})
                        .thenAccept(it -> {})
                        .thenRun(() -> {})
                        .handle((none, failure) -> true)
                        .exceptionally(failure -> null)))
        .succeedsWithin(50, SECONDS);
  }

  @Test
  @ExpectedToFail("a composed stage might need the pool, so its waiter is refused")
  void moreTasksMayWaitForComposedStages() {
    assertThat(fanOut(lookup -> lookup.thenCompose(CompletableFuture::completedFuture)))
        .succeedsWithin(50, SECONDS);
  }

  @Test
  void aStageThatWaitsForTheFullPoolAfterAllDoesNotDeadlockIt() {
    CompletableFuture<?> lookups =
        fanOut(lookup -> lookup.handle((value, failure) -> runAsync(() -> {}, small).join()));

    assertThat(lookups.exceptionally(refused -> null)).succeedsWithin(50, SECONDS);
  }

  @Test
  void stagesThatWaitForTheFullPoolDoNotEachWaitTheirTurnToBeRefused() {
    CompletableFuture<?> lookups =
        fanOut(100, lookup -> lookup.handle((value, failure) -> runAsync(() -> {}, small).join()));

    assertThat(lookups.exceptionally(refused -> null)).succeedsWithin(50, SECONDS);
  }

  private CompletableFuture<?> fanOut(Function<CompletableFuture<?>, CompletableFuture<?>> stage) {
    return fanOut(10, stage);
  }

  /** Joins a stage of a lookup in more tasks than the pool has threads, all waiting at once. */
  private CompletableFuture<?> fanOut(
      int count, Function<CompletableFuture<?>, CompletableFuture<?>> stage) {
    CompletableFuture<Map<String, String>> answer = new CompletableFuture<>();
    BackendCache<String> held =
        cache
            .backend("held", Codec.utf8())
            .deadline(Duration.ofMillis(1500))
            .buildAsync(keys -> answer.copy());
    CompletableFuture<?>[] tasks =
        IntStream.range(0, count)
            .mapToObj(
                key ->
                    runAsync(
                        () -> evenIfLate(() -> stage.apply(held.getAsync("k" + key)).join()),
                        small))
            .toArray(CompletableFuture[]::new);
    while (small.getPoolSize() < 8 && !CompletableFuture.allOf(tasks).isDone()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
    }
    answer.completeOnTimeout(Map.of(), 1, SECONDS);
    return CompletableFuture.allOf(tasks);
  }

  static ForkJoinPool poolOfEight() {
    return new ForkJoinPool(
        2, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, false, 2, 8, 1, null, 1, SECONDS);
  }

  /** Leaves more tasks in the waiter's queue than the other threads can take. */
  private static boolean runsAnotherTask(Runnable lookup) {
    AtomicBoolean ranInside = new AtomicBoolean();
    Semaphore over = new Semaphore(0);
    int tasks = 2 * ForkJoinPool.getCommonPoolParallelism() + 300;
    try {
      return supplyAsync(
              () -> {
                Thread waiter = Thread.currentThread();
                for (int i = 0; i < tasks; i++) {
                  var unused =
                      runAsync(
                          () -> {
                            if (waiter.equals(Thread.currentThread())) {
                              ranInside.set(true);
                            } else {
                              over.acquireUninterruptibly();
                            }
                          });
                }
                evenIfLate(lookup);
                return ranInside.get();
              })
          .join();
    } finally {
      over.release(tasks);
    }
  }

  private static void evenIfLate(Runnable lookup) {
    try {
      lookup.run();
    } catch (LookupException busyMachine) {
      // It has waited all the same.
    } catch (CompletionException e) {
      assertThat(e).hasCauseInstanceOf(LookupException.class);
    }
  }
}
