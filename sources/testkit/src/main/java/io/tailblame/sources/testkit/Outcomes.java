package io.tailblame.sources.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A batch that notes what a source made of each key: the value as text, {@link #NOT_FOUND}, or
 * {@code failed: REASON} or {@code lost: REASON}. Any thread may answer it.
 */
public final class Outcomes implements Batch {
  public static final String NOT_FOUND = "(not found)";

  /** A "not found" that a fault could have given. */
  public static final String DOUBTED_ABSENCE = "doubtful: " + NOT_FOUND;

  /** A pattern for "not found" that a feed would not renew yet. */
  public static final String UNSETTLED_ABSENCE = "(expiring|doubtful): \\(not found\\)";

  private record Outcome(String words, @Nullable Value value, Thread answerer) {
    Outcome(String words, @Nullable Value value) {
      this(words, value, Thread.currentThread());
    }
  }

  private final List<Key> keys;
  private final List<CompletableFuture<Outcome>> outcomes;
  private final SortedMap<Integer, Fault> faults = new ConcurrentSkipListMap<>();
  private final Map<Key, Value> held = new HashMap<>();
  private Duration lifetime = Duration.ofSeconds(20);
  private @Nullable Position notBefore;
  private boolean fresh;
  private boolean renewable;
  private Duration maxAge = Duration.ZERO;

  public Outcomes(List<Key> keys) {
    this.keys = keys;
    outcomes = keys.stream().map(key -> new CompletableFuture<Outcome>()).toList();
  }

  public static Outcomes of(String... keys) {
    return new Outcomes(Stream.of(keys).map(Key::of).toList());
  }

  public Outcomes lasting(Duration newLifetime) {
    lifetime = newLifetime;
    return this;
  }

  public Outcomes after(Position position) {
    notBefore = position;
    return this;
  }

  /** Lets values be this old. One that has any age is noted as {@code behind: VALUE}. */
  public Outcomes allowing(Duration age) {
    maxAge = age;
    return this;
  }

  /** Gives the cache an entry for one of its keys. */
  public Outcomes holding(String key, Value value) {
    held.put(Key.of(key), value);
    return this;
  }

  @Override
  public @Nullable Value held(int index) {
    return held.get(keys.get(index));
  }

  /** Makes it the batch of a lookup that skips the cache. */
  public Outcomes fresh() {
    fresh = true;
    return this;
  }

  /** Makes it the batch of a backend whose feed is not the source's own. */
  public Outcomes renewable() {
    renewable = true;
    return this;
  }

  @Override
  public boolean mayBeRenewed() {
    return renewable || Batch.super.mayBeRenewed();
  }

  /** Fetches the keys, and waits for them all. */
  public List<String> from(Source source) {
    source.fetch(this);
    return await();
  }

  public List<String> await() {
    return outcomes.stream()
        .map(outcome -> outcome.orTimeout(60, SECONDS).join())
        .map(outcome -> outcome.words() + (outcome.value() == null ? "" : text(outcome.value())))
        .toList();
  }

  /** Fetches the keys, and returns the fault of each that fails. */
  public List<Fault> faultsFrom(Source source) {
    List<String> words = from(source);
    return faults.entrySet().stream()
        .filter(fault -> words.get(fault.getKey()).startsWith("failed: "))
        .map(Map.Entry::getValue)
        .toList();
  }

  public boolean ended() {
    return outcomes.stream().allMatch(CompletableFuture::isDone);
  }

  /** Waits for every key, and returns the thread that ended each. */
  public List<Thread> answerers() {
    return outcomes.stream().map(outcome -> outcome.join().answerer()).toList();
  }

  /** Fetches the keys, and returns the total size of the values without looking at them. */
  public long bytesFrom(Source source) {
    source.fetch(this);
    long bytes = 0;
    for (CompletableFuture<Outcome> outcome : outcomes) {
      Value value = outcome.join().value();
      bytes += value == null ? 0 : value.sizeBytes();
    }
    return bytes;
  }

  static String text(Value value) {
    return value.found() ? new String(value.bytes(), UTF_8) : NOT_FOUND;
  }

  @Override
  public List<Key> keys() {
    return keys;
  }

  @Override
  public long lifetimeNanos() {
    return lifetime.toNanos();
  }

  @Override
  public @Nullable Position notBefore() {
    return notBefore;
  }

  @Override
  public boolean hasFreshRead() {
    return fresh;
  }

  @Override
  public void answer(int index, Value value) {
    outcomes.get(index).complete(new Outcome("", value));
  }

  @Override
  public void answer(int index, Value value, Dating dating) {
    if (dating.doubtful() && dating.ageNanos() == 0 && dating.validForNanos() > 0) {
      outcomes.get(index).complete(new Outcome("doubtful: ", value));
    } else if (dating.ageNanos() == 0 || dating.ageNanos() > maxAgeNanos()) {
      Batch.super.answer(index, value, dating);
    } else {
      String expiring = dating.validForNanos() == Long.MAX_VALUE ? "" : "expiring: ";
      outcomes.get(index).complete(new Outcome(expiring + "behind: ", value));
    }
  }

  @Override
  public long maxAgeNanos() {
    return maxAge.toNanos();
  }

  @Override
  public void answerExpiring(int index, Value value, long validForNanos) {
    outcomes.get(index).complete(new Outcome("expiring: ", value));
  }

  @Override
  public void fail(int index, String reason) {
    fail(index, Fault.KEY, reason, null);
  }

  @Override
  public void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
    faults.putIfAbsent(index, fault);
    outcomes.get(index).complete(new Outcome("failed: " + reason, null));
  }

  @Override
  public void lose(String reason) {
    outcomes.forEach(outcome -> outcome.complete(new Outcome("lost: " + reason, null)));
  }

  @Override
  public void onExpiry(Runnable cancel) {
    CompletableFuture.delayedExecutor(lifetime.toMillis(), MILLISECONDS).execute(cancel);
  }
}
