package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.OperatingSystemMXBean;
import io.tailblame.data.Key;
import io.tailblame.engine.LookupException;
import io.tailblame.internal.stats.Condition;
import io.tailblame.source.ChangeLog;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

/**
 * Whatever the app's code throws, blocks on or looks up, it hurts only its own lookup. Code that
 * blocks here does so until the test ends, so a lookup that waited for it would never return.
 */
@Timeout(value = 30, threadMode = ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("FutureReturnValueIgnored")
class AppCodeCasesTest {
  /** Not a future, since a fork-join pool would see that wait and add a thread. */
  private final Semaphore testEnded = new Semaphore(0);

  private final Semaphore blocked = new Semaphore(0);
  private final int threadsAtFirst = systemThreads();
  private Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build();

  /** While thousands of threads are ending, the next test could start none within a deadline. */
  @AfterEach
  @Timeout(60)
  void close() throws InterruptedException {
    testEnded.release(Integer.MAX_VALUE);
    cache.close();
    int mostHelpers = 16 + 3 * Runtime.getRuntime().availableProcessors();
    while (systemThreads() > threadsAtFirst + mostHelpers) {
      Thread.sleep(10);
    }
  }

  /** Includes the JVM's helpers, and the threads that have been joined but have yet to end. */
  private static int systemThreads() {
    String[] threads = new File("/proc/self/task").list();
    return threads == null ? 0 : threads.length;
  }

  @Test
  void anErrorFromALoaderFailsOneLookupWithItsCause() {
    Error error = new NoClassDefFoundError("Review");
    Runnable once = throwingOnce(error);
    BackendCache<String> flaky =
        backend("flaky")
            .buildAsync(
                keys -> {
                  once.run();
                  return completedFuture(echo(keys));
                });
    BackendCache<String> healthy = healthy();

    try (Page page = cache.openPage()) {
      var failed = page.get(flaky, "a");
      var sibling = page.get(healthy, "b");
      assertThatThrownBy(failed::join).cause().isInstanceOf(LookupException.class).hasCause(error);
      assertThat(sibling.join()).contains("b");
    }
    assertThat(flaky.get("a")).contains("a");
  }

  @Test
  void anErrorFromAnEncoderFailsItsKeyAlone() {
    Error error = new StackOverflowError();
    Runnable once = throwingOnce(error);
    BackendCache<String> flaky =
        backend("flaky", codec(text -> after(once, text), text -> text))
            .buildBulk(keys -> echo(keys));

    assertThatThrownBy(() -> flaky.get("a")).isInstanceOf(LookupException.class).hasCause(error);
    assertThat(flaky.get("a")).contains("a");
  }

  @Test
  void aCheckedExceptionFromADecoderFailsItsLookup() {
    Exception checked = new Exception("as Kotlin or Lombok may throw");
    Runnable once = throwingOnce(checked);
    BackendCache<String> flaky =
        backend("flaky", codec(text -> text, text -> after(once, text))).build(key -> key);

    assertThatThrownBy(() -> flaky.getAsync("a").thenApply(Optional::isPresent).join())
        .cause()
        .isInstanceOf(LookupException.class)
        .hasCause(checked);
    assertThat(flaky.get("a")).contains("a");
  }

  @Test
  void aValueThatCannotBeDecodedFailsAsAnyLookupDoes() {
    BackendCache<String> numbers =
        backend("numbers", codec(text -> text, text -> Integer.valueOf(text).toString()))
            .build(key -> "n/a");
    List<ThrowingCallable> missHitBulkAndFresh =
        List.of(
            () -> numbers.get("a"),
            () -> numbers.get("a"),
            () -> numbers.getAll(List.of("a")),
            () -> numbers.getFresh("a"));

    for (ThrowingCallable lookup : missHitBulkAndFresh) {
      assertThatThrownBy(lookup)
          .isInstanceOf(LookupException.class)
          .hasCauseInstanceOf(NumberFormatException.class);
    }
  }

  @Test
  void aLoaderThatAnswersNullFailsAtOnce() {
    for (var broken :
        List.of(
            backend("map").buildBulk(keys -> null), backend("future").buildAsync(keys -> null))) {
      assertThatThrownBy(() -> broken.get("a")).hasCauseInstanceOf(NullPointerException.class);
    }
  }

  @Test
  void blockedCallbacksHoldUpNoOtherLookup() throws Exception {
    BackendCache<String> slow = healthy("slow");
    blockCallbacks(slow, 100);

    assertServed(slow);
    assertServed(healthy());
  }

  @Test
  void aBackendWithManyBlockedCallbacksStillServesCallersThatWait() throws Exception {
    BackendCache<String> slow = healthy("slow");
    blockCallbacks(slow, 256);

    assertThat(slow.get("waited for")).contains("waited for");
    assertServed(healthy());
  }

  @Test
  void noCallbackWaitsForOthersThatAreBlocked() throws Exception {
    BackendCache<String> slow = healthy("slow");
    blockCallbacks(slow, 300);

    assertThat(afterMiss(slow)).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(true);
  }

  @Test
  void pastTheLimitOfBlockedCallbacksAFutureFailsAndACallerThatWaitsIsServed() throws Exception {
    BackendCache<String> slow = healthy("slow");
    blockCallbacks(slow, Callbacks.MAX_BLOCKED_FOR_STAGES);

    assertThat(afterMiss(cache.existingBackend("slow", Codec.utf8())))
        .failsWithin(Duration.ofSeconds(20))
        .withThrowableThat()
        .withMessageContaining("callbacks are blocked");
    assertThat(slow.get("waited for")).contains("waited for");
    assertServed(healthy());
  }

  @Test
  void pastTheLimitOfBlockedCallbacksAPageStillBecomesReady() throws Exception {
    BackendCache<String> slow = healthy("slow");
    blockCallbacks(slow, Callbacks.MAX_BLOCKED_FOR_STAGES);

    assertBecomesReady(slow);
  }

  @Test
  void aPageBecomesReadyWhenTheAppsExecutorIsFull() {
    useAFullExecutor();

    assertBecomesReady(healthy());
  }

  private void assertBecomesReady(BackendCache<String> from) {
    for (String key : keys(100)) {
      try (Page page = cache.openPage()) {
        page.get(from, key);
        assertThat(page.ready().thenApply(page::equals)).succeedsWithin(Duration.ofSeconds(20));
      }
    }
  }

  private void useAFullExecutor() {
    cache.close();
    Executor full =
        task -> {
          throw new RejectedExecutionException();
        };
    cache = Tailblame.builder().capacityBytes(16 << 20).executor(full).build();
  }

  @Test
  void handlersThatWereAddedAtOnceAndWaitForLookupsOfTheirOwnAllEnd() {
    CompletableFuture<Boolean> added = new CompletableFuture<>();
    BackendCache<String> slow = answeringAfter(added);
    List<CompletableFuture<?>> stages = new ArrayList<>();
    for (String key : keys(4 * Callbacks.MAX_BLOCKED_FOR_STAGES)) {
      stages.add(
          slow.getAsync(key)
              .handle(
                  (value, failure) ->
                      CompletableFuture.allOf(slow.getAsync("never " + key)).join()));
    }
    added.complete(true);

    assertAllEnd(stages);
  }

  @Test
  void handlersOfFailureThatWaitForAStageQueuedBehindThemAllEnd() {
    CompletableFuture<Boolean> added = new CompletableFuture<>();
    BackendCache<String> slow = answeringAfter(added);
    CompletableFuture<Boolean> queued = new CompletableFuture<>();
    List<CompletableFuture<?>> stages = new ArrayList<>();
    for (String key : keys(3 * Callbacks.MAX_BLOCKED_FOR_STAGES)) {
      stages.add(slow.getAsync(key).handle((value, failure) -> queued.join()));
    }
    slow.getAsync("never a").whenComplete((value, failure) -> queued.complete(true));
    added.complete(true);

    assertAllEnd(stages);
  }

  @Test
  void callbacksThatAllOfAddsTakeNoThreadsPastTheLimitOfMisses() throws InterruptedException {
    CompletableFuture<Boolean> added = new CompletableFuture<>();
    BackendCache<String> slow = answeringAfter(added);
    CompletableFuture<Boolean> downstream = new CompletableFuture<>();
    CountDownLatch blocked = new CountDownLatch(Callbacks.MAX_BLOCKED_FOR_MISSES);
    for (String key : keys(Callbacks.MAX_BLOCKED_FOR_MISSES)) {
      CompletableFuture.allOf(slow.getAsync(key))
          .whenComplete(
              (none, failure) -> {
                blocked.countDown();
                downstream.join();
              });
    }
    added.complete(true);
    try {
      assertThat(blocked.await(30, SECONDS)).isTrue();

      assertThat(CompletableFuture.allOf(slow.getAsync("one more")))
          .isCompletedExceptionally()
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .withMessageContaining("callbacks are blocked");
    } finally {
      downstream.complete(true);
    }
  }

  @Test
  void callbacksThatWaitForAStageQueuedBehindThemAllEnd() {
    CompletableFuture<Boolean> added = new CompletableFuture<>();
    BackendCache<String> slow = answeringAfter(added);
    CompletableFuture<Boolean> queued = new CompletableFuture<>();
    List<CompletableFuture<?>> stages = new ArrayList<>();
    for (String key : keys(3 * Callbacks.MAX_BLOCKED_FOR_STAGES)) {
      stages.add(slow.getAsync(key).thenRun(queued::join));
    }
    slow.getAsync("never a").whenComplete((value, failure) -> queued.complete(true));
    added.complete(true);

    assertAllEnd(stages);
  }

  private BackendCache<String> answeringAfter(CompletableFuture<?> start) {
    return backend("slow")
        .deadline(Duration.ofMillis(1500))
        .maxFetches(4096)
        .buildAsync(
            keys ->
                keys.stream().anyMatch(key -> key.startsWith("never "))
                    ? new CompletableFuture<>()
                    : start.thenApply(started -> echo(keys)));
  }

  private static void assertAllEnd(List<CompletableFuture<?>> stages) {
    var all = CompletableFuture.allOf(stages.toArray(CompletableFuture[]::new));
    assertThat(all.exceptionally(refused -> null)).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void handlersOfFailureThatBlockTakeNoThreadsPastTheLimit() throws Exception {
    BackendCache<String> slow = healthy("slow");
    blockCallbacks(slow, Callbacks.MAX_BLOCKED_FOR_STAGES);
    Thread caller = Thread.currentThread();
    Set<Thread> handlers = ConcurrentHashMap.newKeySet();

    for (String key : keys(100)) {
      slow.getAsync(key).handle((value, failure) -> handlers.add(Thread.currentThread())).join();
    }

    assertThat(handlers).containsOnly(caller);
  }

  @Test
  void oneBackendsBacklogOfCallbacksIsNotInAnothersWay() throws InterruptedException {
    Semaphore mayStartThreads = new Semaphore(0);
    AtomicBoolean first = new AtomicBoolean(true);
    AppThreads threads =
        new AppThreads(
            worker -> {
              boolean slowToStart = first.getAndSet(false);
              return new Thread(
                  () -> {
                    if (slowToStart) {
                      mayStartThreads.acquireUninterruptibly();
                    }
                    worker.run();
                  });
            });
    CountDownLatch ran = new CountDownLatch(1);
    try {
      new Callbacks(threads).execute(() -> {});
      new Callbacks(threads).execute(ran::countDown);

      assertThat(ran.await(20, SECONDS)).isTrue();
    } finally {
      mayStartThreads.release();
      threads.retire(System.nanoTime());
    }
  }

  /** Returns a stage that was added before its lookup ended. */
  private CompletableFuture<Boolean> afterMiss(BackendCache<String> from) {
    for (int i = 0; ; i++) {
      Thread caller = Thread.currentThread();
      CompletableFuture<Boolean> elsewhere =
          from.getAsync("staged " + i).thenApply(value -> !Thread.currentThread().equals(caller));
      if (!elsewhere.isDone() || elsewhere.isCompletedExceptionally() || elsewhere.join()) {
        return elsewhere;
      }
    }
  }

  @Test
  void aTimeLimitOnOneWaitForThePageEndsNoOther() {
    CompletableFuture<Map<String, String>> answer = new CompletableFuture<>();
    BackendCache<String> slow = backend("slow").buildAsync(keys -> answer);
    try (Page page = cache.openPage()) {
      var lookup = page.get(slow, "a");
      page.ready().completeExceptionally(new TimeoutException());
      CompletableFuture<Page> second = page.ready();
      assertThat(!second.isDone() || lookup.isDone()).isTrue();

      answer.complete(Map.of("a", "a"));
      assertThat(second.join()).isSameAs(page);
    }
  }

  @Test
  void aCallbackThatBlocksOnADirectExecutorHoldsUpNoOtherLookup() throws Exception {
    cache.close();
    cache = Tailblame.builder().capacityBytes(16 << 20).executor(Runnable::run).build();
    BackendCache<String> hung = backend("hung").buildAsync(keys -> new CompletableFuture<>());
    hung.getAsync("a").whenComplete((value, failure) -> block());
    blocked.acquire();

    assertServed(healthy());
    assertFailsAtDeadline(hung);
  }

  @Test
  void aFullExecutorFailsNoLookupThatHasNoCallback() {
    useAFullExecutor();
    CompletableFuture<Optional<String>> value = healthy().getAsync("a");
    while (value.toString().contains("Not completed")) { // Any other question would complete it.
      Thread.onSpinWait();
    }

    assertThat(value.join()).contains("a");
  }

  @Test
  void anAsyncLoaderThatBlocksHoldsUpNoOtherBackend() {
    assertHurtsOnlyItself(
        backend("stuck").buildAsync(keys -> completedFuture(after(this::block, echo(keys)))));
  }

  @Test
  void aSourceThatBlocksHoldsUpNoOtherBackend() {
    assertHurtsOnlyItself(backend("stuck").buildOn(batch -> block()));
  }

  @Test
  void anEncoderThatBlocksHoldsUpNoOtherBackend() {
    assertHurtsOnlyItself(
        backend("stuck", codec(text -> after(this::block, text), text -> text))
            .buildAsync(keys -> completedFuture(echo(keys))));
  }

  @Test
  void aDecoderThatBlocksHoldsUpNoSibling() throws Exception {
    BackendCache<String> stuck =
        backend("stuck", codec(text -> text, text -> after(this::block, text))).build(key -> key);
    BackendCache<String> healthy = healthy();

    try (Page page = cache.openPage()) {
      keys(100).forEach(key -> page.get(stuck, key));
      assertThat(page.get(healthy, "a").join()).contains("a");
    }
    blocked.acquire(100);
    assertServed(healthy);
  }

  @Test
  void aFeedThatBlocksStopsNoTimer() throws Exception {
    backend("stuck").feed(since -> after(this::block, new CompletableFuture<>())).build(key -> key);
    blocked.acquire(2);

    assertFailsAtDeadline(backend("hung").buildAsync(keys -> new CompletableFuture<>()));
  }

  @Test
  void codeThatBlocksWhenAFetchIsCancelledStopsNoTimer() throws Exception {
    CompletableFuture<Map<String, String>> load = new CompletableFuture<>();
    load.whenComplete((values, failure) -> block());
    Duration brief = Duration.ofMillis(10);
    backend("loader").fetchLifetime(brief).buildAsync(keys -> load).getAsync("a");
    backend("source")
        .fetchLifetime(brief)
        .buildOn(batch -> batch.onExpiry(this::block))
        .getAsync("a");
    blocked.acquire(2);

    assertFailsAtDeadline(backend("hung").buildAsync(keys -> new CompletableFuture<>()));
  }

  @Test
  void anAppThatLocksItsPageStillGetsItsLookups() {
    BackendCache<String> healthy = healthy();
    try (Page page = cache.openPage()) {
      synchronized (page) {
        assertThat(CompletableFuture.anyOf(page.get(healthy, "a")).join())
            .isEqualTo(Optional.of("a"));
      }
    }
  }

  @Test
  void appCodeHasTheAppsClassLoaderWhoeverLooksUp() throws Exception {
    Set<ClassLoader> seen = ConcurrentHashMap.newKeySet();
    Runnable note = () -> seen.add(Thread.currentThread().getContextClassLoader());
    ClassLoader own = Thread.currentThread().getContextClassLoader();
    try (URLClassLoader apps = new URLClassLoader(new URL[0])) {
      cache.close();
      Thread.currentThread().setContextClassLoader(apps);
      cache = Tailblame.builder().capacityBytes(16 << 20).build();
      Thread.currentThread().setContextClassLoader(own);
      CompletableFuture<Map<String, String>> load = new CompletableFuture<>();
      CountDownLatch loading = new CountDownLatch(1);
      BackendCache<String> rows =
          backend("rows", codec(text -> after(note, text), text -> after(note, text)))
              .buildAsync(keys -> after(loading::countDown, after(note, load)));

      CountDownLatch called = new CountDownLatch(1);
      rows.getAsync("a").thenRun(note).thenRun(called::countDown);
      loading.await();
      load.complete(Map.of("a", "1"));
      called.await();

      assertThat(seen).containsExactly(apps);
    }
  }

  @Test
  void aLoaderSeesNoCallersTenant() {
    InheritableThreadLocal<String> tenant = new InheritableThreadLocal<>();
    BackendCache<String> blocking = backend("blocking").build(key -> String.valueOf(tenant.get()));
    BackendCache<String> async =
        backend("async")
            .buildAsync(keys -> completedFuture(Map.of(keys.iterator().next(), "" + tenant.get())));

    for (String key : keys(100)) {
      tenant.set(key);
      assertThat(List.of(blocking.get(key), async.get(key))).containsOnly(Optional.of("null"));
    }
  }

  @Test
  void aLoaderThatInterruptsItselfDisturbsNoLaterOne() {
    BackendCache<String> rows =
        backend("rows")
            .build(key -> after(Thread.currentThread()::interrupt, "" + Thread.interrupted()));

    assertThat(rows.getAll(keys(200)).values()).containsOnly("false");
  }

  @Test
  void aLoaderThatReadsTheCacheIsRefusedByName() {
    BackendCache<String> prices = healthy("prices");
    prices.get("0");
    Function<String, String> swallowing =
        key -> {
          try {
            return prices.get(key).orElseThrow();
          } catch (RuntimeException e) {
            return "price unknown";
          }
        };
    for (var cards :
        List.of(
            backend("plain").build(key -> prices.get(key).orElseThrow()),
            backend("async").buildAsync(prices::getAllAsync),
            backend("swallowing").build(swallowing::apply),
            backend("encoder", codec(swallowing::apply, text -> text)).build(key -> key))) {
      assertThatThrownBy(() -> cards.getAll(keys(100)))
          .isInstanceOf(LookupException.class)
          .hasMessageContainingAll(cards.name(), "a loader looked up backend prices");
    }
    assertServed(prices);
  }

  /** No lookup can be tied to the loader that asked another thread for it. */
  @Test
  void aLoaderThatReadsTheCacheOnAnotherThreadIsCaughtBySpotChecks() throws Exception {
    AtomicReference<String> price = new AtomicReference<>("old");
    ChangeLog priceChanges = ChangeLog.origin();
    BackendCache<String> prices = backend("prices").feed(priceChanges).build(key -> price.get());
    BackendCache<String> cards =
        backend("cards")
            .buildAsync(
                keys ->
                    CompletableFuture.supplyAsync(() -> prices.get("all").orElseThrow())
                        .thenApply(text -> keys.stream().collect(toMap(key -> key, key -> text))));
    SECONDS.sleep(1); // An entry is renewed only if the feed had begun before it was fetched.
    assertThat(cards.getAll(keys(1000)).values()).containsOnly("old");

    priceChanges.write("all", () -> price.set("new"));

    while (cards.getAll(keys(1000)).containsValue("old")) {
      MILLISECONDS.sleep(100);
    }
    assertThat(cache.engine().measure().backends().get("cards").conditions())
        .containsKey(Condition.FEED_NOT_BELIEVED);
  }

  @Test
  void aChangeThatIsAnnouncedBeforeAnUnseenCommitIsAnnouncedAgain() throws Exception {
    Map<String, String> committed = new ConcurrentHashMap<>(Map.of("quick", "old", "slow", "old"));
    ChangeLog changes = ChangeLog.origin(1, 1 << 20);
    BackendCache<String> rows = backend("rows").feed(changes).build(committed::get);
    SECONDS.sleep(1);
    committed.keySet().forEach(key -> changes.append(Key.of(key)));
    MILLISECONDS.sleep(600);
    assertThat(rows.getAll(committed.keySet()).values()).containsOnly("old");

    committed.put("quick", "new");
    SECONDS.sleep(2);
    assertThat(rows.getAll(committed.keySet())).isEqualTo(Map.of("quick", "new", "slow", "old"));

    committed.put("slow", "new");
    SECONDS.sleep(10);
    assertThat(rows.get("slow")).contains("new");
  }

  @Test
  void aFreshReadThatHadToSitOutAnotherFetchSaysSo() throws Exception {
    BackendCache<String> slow = backend("slow").build(key -> after(this::block, key));
    slow.getAsync("a");
    blocked.acquire();

    assertThatThrownBy(() -> slow.getFresh("a"))
        .hasMessageContaining("one fetch of a key at a time");
  }

  @Test
  void aCallbackMayWaitForAnotherLookup() {
    BackendCache<String> rows = healthy();
    List<CompletableFuture<Optional<String>>> results = new ArrayList<>();
    for (String key : keys(100)) {
      results.add(rows.getAsync(key).thenApply(first -> rows.get("then " + key)));
    }

    assertThat(results).allSatisfy(result -> assertThat(result.join()).isPresent());
  }

  @Test
  void removingABackendInterruptsItsLoaders() throws Exception {
    CountDownLatch interrupted = new CountDownLatch(1);
    backend("hung")
        .fetchLifetime(Duration.ofHours(1))
        .build(
            key -> {
              try {
                blocked.release();
                testEnded.acquire();
                return key;
              } finally {
                interrupted.countDown();
              }
            })
        .getAsync("a");
    blocked.acquire();

    cache.removeBackend("hung");

    assertThat(interrupted.await(20, SECONDS)).isTrue();
  }

  @Test
  void aCacheThatFitsOnlyWithoutTheHeapIsRefused() {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    var builder =
        Tailblame.builder().capacityBytes(totalBytes - Runtime.getRuntime().maxMemory() / 2);

    assertThatThrownBy(builder::build).hasMessageContainingAll("does not fit", "heap", "-Xmx");
  }

  /** A callback that is attached too late runs on this thread, and does not count. */
  private void blockCallbacks(BackendCache<String> from, int count) throws Exception {
    for (int i = 0; blocked.availablePermits() < count; i++) {
      Thread caller = Thread.currentThread();
      CompletableFuture<Boolean> ran = new CompletableFuture<>();
      from.getAsync("blocked " + i)
          .thenRun(
              () -> {
                boolean elsewhere = !Thread.currentThread().equals(caller);
                blocked.release(elsewhere ? 1 : 0);
                ran.complete(true);
                if (elsewhere) {
                  testEnded.acquireUninterruptibly();
                }
              })
          .handle((none, failure) -> failure != null && ran.completeExceptionally(failure));
      ran.get();
    }
  }

  private void assertHurtsOnlyItself(BackendCache<String> stuck) {
    BackendCache<String> healthy = healthy();
    try (Page page = cache.openPage()) {
      var own = page.get(stuck, "a");
      assertThat(page.get(healthy, "a").join()).contains("a");
      assertThatThrownBy(own::join).hasMessageContaining("deadline");
    }
    assertServed(healthy);
  }

  private static void assertServed(BackendCache<String> from) {
    assertThat(from.get("waited for")).contains("waited for");
    assertThat(from.getAsync("called back").thenApply(Optional::orElseThrow).join())
        .isEqualTo("called back");
  }

  private static void assertFailsAtDeadline(BackendCache<String> hung) {
    assertThatThrownBy(() -> hung.get("another")).hasMessageContaining("deadline");
  }

  private void block() {
    blocked.release();
    testEnded.acquireUninterruptibly();
  }

  private BackendBuilder<String> backend(String name) {
    return backend(name, Codec.utf8());
  }

  private BackendBuilder<String> backend(String name, Codec<String> codec) {
    return cache
        .backend(name, codec)
        .feed(ChangeLog.origin(1, 1024))
        .deadline(Duration.ofSeconds(1));
  }

  private BackendCache<String> healthy() {
    return healthy("healthy");
  }

  private BackendCache<String> healthy(String name) {
    return backend(name).build(key -> key);
  }

  private static Codec<String> codec(UnaryOperator<String> encode, UnaryOperator<String> decode) {
    return Codec.of(
        text -> encode.apply(text).getBytes(UTF_8),
        bytes -> decode.apply(new String(bytes, UTF_8)));
  }

  private static Map<String, String> echo(Set<String> keys) {
    return keys.stream().collect(toMap(key -> key, key -> key));
  }

  private static List<String> keys(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).toList();
  }

  private static <T> T after(Runnable step, T result) {
    step.run();
    return result;
  }

  private static Runnable throwingOnce(Throwable thrown) {
    AtomicBoolean first = new AtomicBoolean(true);
    return () -> {
      if (first.getAndSet(false)) {
        AppCodeCasesTest.<RuntimeException>throwUnchecked(thrown);
      }
    };
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwUnchecked(Throwable thrown) throws T {
    throw (T) thrown;
  }
}
