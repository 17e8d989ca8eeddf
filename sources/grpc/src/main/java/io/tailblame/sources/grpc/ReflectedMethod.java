package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A method whose descriptors come from its server. Any thread may call it.
 *
 * <p>It asks every second until it has them, and then every minute, so that it follows a new
 * release. It asks sooner while replies have fields that it does not know. The last descriptors
 * that fitted stay in use.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a request that upkeep makes.
final class ReflectedMethod implements Binding {
  private static final int USUAL_SECONDS = 60;

  private final GrpcChannel channel;
  private final MethodShape shape;

  /** The types that were found in an {@code Any}, and the first request that looked for each. */
  private final Map<String, CompletableFuture<?>> extraTypes = new ConcurrentHashMap<>();

  private volatile CompletableFuture<BoundMethod> latest = new CompletableFuture<>();
  private volatile boolean sawUnknownField;
  private volatile long changedNanos = Long.MIN_VALUE;
  private CompletableFuture<?> lastRequest = completedFuture(true);
  private int waitedSeconds;

  /** How long to wait after an unknown field. It doubles, since asking may never help. */
  private int patienceSeconds = 1;

  ReflectedMethod(GrpcChannel channel, MethodShape shape) {
    this.channel = channel;
    this.shape = shape;
    askNext();
    channel.upkeep().scheduleWithFixedDelay(this::tick, 1, 1, SECONDS);
  }

  @Override
  public CompletableFuture<BoundMethod> get() {
    return latest;
  }

  @Override
  public boolean mayChange() {
    return true;
  }

  @Override
  public long changedNanos() {
    return changedNanos;
  }

  @Override
  public void noteUnknownField() {
    sawUnknownField = true;
  }

  @Override
  public synchronized CompletableFuture<BoundMethod> withTypes(Set<String> names) {
    if (extraTypes.size() < MAX_EXTRA_TYPES && !extraTypes.keySet().containsAll(names)) {
      CompletableFuture<Boolean> sought = new CompletableFuture<>();
      names.forEach(name -> extraTypes.putIfAbsent(name, sought));
      askNext();
      lastRequest.thenRun(() -> sought.complete(true));
    }
    return CompletableFuture.allOf(
            names.stream()
                .map(extraTypes::get)
                .filter(Objects::nonNull)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(done -> latest);
  }

  private synchronized void tick() {
    int dueSeconds =
        latest.isCompletedExceptionally() ? 1 : sawUnknownField ? patienceSeconds : USUAL_SECONDS;
    if (lastRequest.isDone() && ++waitedSeconds >= dueSeconds) {
      patienceSeconds = sawUnknownField ? Math.min(USUAL_SECONDS, 2 * patienceSeconds) : 1;
      sawUnknownField = false;
      waitedSeconds = 0;
      askNext();
    }
  }

  /** Asks once the request before has ended. */
  private synchronized void askNext() {
    lastRequest =
        lastRequest
            .thenComposeAsync(
                done ->
                    ServerReflection.describe(
                        channel, shape.service(), List.copyOf(extraTypes.keySet())),
                channel.upkeep())
            .thenApplyAsync(files -> new BoundMethod(shape, files), channel.upkeep())
            .whenComplete(this::take)
            .handle((bound, failure) -> true);
  }

  private void take(BoundMethod bound, @Nullable Throwable failure) {
    CompletableFuture<BoundMethod> awaited = latest;
    if (failure == null) {
      latest = completedFuture(bound);
      awaited.complete(bound);
      if (!awaited.isCompletedExceptionally() && !bound.printsAs(awaited.join())) {
        changedNanos = Clock.SYSTEM.nanos();
      }
    } else if (!awaited.isDone() || awaited.isCompletedExceptionally()) {
      Refusal refusal = explain(requireNonNullElse(failure.getCause(), failure));
      latest = failedFuture(refusal);
      awaited.completeExceptionally(refusal);
    }
  }

  private static Refusal explain(Throwable cause) {
    return new Refusal(
        cause instanceof IllegalArgumentException
            ? String.valueOf(cause.getMessage())
            : "there is no descriptor_set, and reflection failed: " + cause.getMessage());
  }
}
