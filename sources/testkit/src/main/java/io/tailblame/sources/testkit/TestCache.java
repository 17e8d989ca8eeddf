package io.tailblame.sources.testkit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.time.SystemScheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** The real engine, in real time, in front of one backend. Any thread may call it. */
public final class TestCache implements AutoCloseable {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final Engine engine = new Engine(new ArenaStore(32 << 20), scheduler, 1);
  private final Backend backend;

  private record Reply(String text, boolean hit, boolean failed) {}

  public TestCache(Source source, ChangeFeed feed) {
    // With no refresh, a hit on an entry over 2 s old can only be the feed's doing.
    backend = engine.addBackend(BackendSettings.of("b", source).withFeed(feed).withRefresh(false));
  }

  /** Returns a wait that is long enough for a busy machine. */
  public static ConditionFactory eventually() {
    return Awaitility.await().atMost(Duration.ofSeconds(30)).pollInterval(Duration.ofMillis(20));
  }

  /**
   * Waits until the feed vouches for every write so far and each key hits, with the value given.
   */
  public void awaitCached(Map<String, String> values) {
    long calledNanos = scheduler.nanos();
    eventually().until(() -> scheduler.nanos() - calledNanos > backend.feedAgeNanos());
    values.forEach(
        (key, value) ->
            eventually().until(() -> lookUp(key), new Reply(value, true, false)::equals));
  }

  /** Lets the 2 s pass that the promise allows, from writes that have just been acknowledged. */
  public static void letTheBoundPass() {
    CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(2, SECONDS)).join();
  }

  /** Returns the first answer that is not a failure, as {@link Outcomes} would note it. */
  public String get(String key) {
    return eventually()
        .pollDelay(Duration.ZERO)
        .until(() -> lookUp(key), reply -> !reply.failed())
        .text();
  }

  /** Looks once. Returns the value, or {@code failed: REASON}. */
  public String tryGet(String key) {
    return lookUp(key).text();
  }

  /** Looks once, and returns whether that was a hit. */
  public boolean hits(String key) {
    return lookUp(key).hit();
  }

  /** Waits until the key, which nothing may change, is still a hit after its fetch's lease. */
  public void awaitRenewal(String key) {
    eventually()
        .until(
            () -> {
              get(key);
              letTheBoundPass();
              return lookUp(key).hit();
            });
  }

  private Reply lookUp(String key) {
    Page page = engine.openPage();
    try {
      HeapSink sink = new HeapSink();
      Round round = page.round();
      Miss miss = round.lookup(backend, Key.of(key), sink);
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      round.send(() -> ended.complete(true));
      ended.join();
      Value value = miss == null ? sink.value() : miss.value();
      return value == null
          ? new Reply("failed: " + requireNonNull(miss).failure(), false, true)
          : new Reply(Outcomes.text(value), miss == null, false);
    } finally {
      page.close();
    }
  }

  @Override
  public void close() {
    engine.close();
    scheduler.close();
  }
}
