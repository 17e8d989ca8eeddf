package io.tailblame.sources.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A batch that notes what a source made of each key: the value as text, {@link #NOT_FOUND}, or
 * {@code failed: REASON} or {@code lost: REASON}. Any thread may answer it.
 */
public final class Outcomes implements Batch {
  public static final String NOT_FOUND = "(not found)";

  private final List<Key> keys;
  private final List<CompletableFuture<String>> outcomes;
  private Duration lifetime = Duration.ofSeconds(20);
  private @Nullable Position notBefore;

  public Outcomes(List<Key> keys) {
    this.keys = keys;
    outcomes = keys.stream().map(key -> new CompletableFuture<String>()).toList();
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

  /** Fetches the keys, and waits for them all. */
  public List<String> from(Source source) {
    source.fetch(this);
    return await();
  }

  public List<String> await() {
    return outcomes.stream().map(outcome -> outcome.orTimeout(60, SECONDS).join()).toList();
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
  public void answer(int index, Value value) {
    outcomes.get(index).complete(text(value));
  }

  @Override
  public void answerExpiring(int index, Value value, long validForNanos) {
    outcomes.get(index).complete("expiring: " + text(value));
  }

  @Override
  public void fail(int index, String reason) {
    outcomes.get(index).complete("failed: " + reason);
  }

  @Override
  public void lose(String reason) {
    outcomes.forEach(outcome -> outcome.complete("lost: " + reason));
  }

  @Override
  public void onExpiry(Runnable cancel) {
    CompletableFuture.delayedExecutor(lifetime.toMillis(), MILLISECONDS).execute(cancel);
  }
}
