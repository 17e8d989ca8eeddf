package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A method whose descriptors come from its server. Any thread may call it.
 *
 * <p>It asks every second until it has them, and then every minute, so that it follows a new
 * release. The last descriptors that fitted stay in use.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each answer schedules the next request.
final class ReflectedMethod implements Supplier<CompletableFuture<BoundMethod>> {
  private final GrpcChannel channel;
  private final MethodShape shape;
  private volatile CompletableFuture<BoundMethod> latest = new CompletableFuture<>();

  ReflectedMethod(GrpcChannel channel, MethodShape shape) {
    this.channel = channel;
    this.shape = shape;
    channel.upkeep().execute(this::ask);
  }

  @Override
  public CompletableFuture<BoundMethod> get() {
    return latest;
  }

  private void ask() {
    ServerReflection.describe(channel, shape.service())
        .thenApplyAsync(files -> new BoundMethod(shape, files), channel.upkeep())
        .whenComplete(this::take);
  }

  private void take(BoundMethod bound, @Nullable Throwable failure) {
    if (failure == null) {
      latest.complete(bound);
      latest = completedFuture(bound);
    } else if (!latest.isDone() || latest.isCompletedExceptionally()) {
      Refusal refusal = explain(requireNonNullElse(failure.getCause(), failure));
      latest.completeExceptionally(refusal);
      latest = failedFuture(refusal);
    }
    channel.upkeep().schedule(this::ask, latest.isCompletedExceptionally() ? 1 : 60, SECONDS);
  }

  private static Refusal explain(Throwable cause) {
    return new Refusal(
        cause instanceof IllegalArgumentException
            ? String.valueOf(cause.getMessage())
            : "there is no descriptor_set, and reflection failed: " + cause.getMessage());
  }
}
