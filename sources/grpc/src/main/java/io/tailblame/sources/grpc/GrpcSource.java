package io.tailblame.sources.grpc;

import io.grpc.MethodDescriptor;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.OpenRequests;
import io.tailblame.sources.templates.ReplySigns;
import io.tailblame.sources.templates.WantedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches by calling one method, for each key or for each batch. Any thread may call it. */
@SuppressWarnings("FutureReturnValueIgnored") // Each chain ends by answering its keys.
final class GrpcSource implements OpenSource {
  private final GrpcChannel channel;
  private final MethodShape shape;
  private final MethodDescriptor<byte[], byte[]> method;
  private final Supplier<CompletableFuture<BoundMethod>> binding;
  private final ItemMatcher matcher;
  private final Concurrency concurrency;
  private final String dataset;

  /** Takes what gives the method once its descriptors are known, or else a {@link Refusal}. */
  GrpcSource(
      GrpcChannel channel,
      MethodShape shape,
      Supplier<CompletableFuture<BoundMethod>> binding,
      Concurrency concurrency,
      String dataset) {
    this.channel = channel;
    this.shape = shape;
    this.method = UnaryCall.method(shape.method());
    this.binding = binding;
    this.matcher = new ItemMatcher(shape.places());
    this.concurrency = concurrency;
    this.dataset = dataset;
  }

  @Override
  public void fetch(Batch batch) {
    Job job = Job.of(batch);
    binding
        .get()
        .whenComplete(
            (bound, failure) -> {
              if (failure == null) {
                new Calls(batch, job, bound).begin();
              } else {
                job.failAll(new Refusal(Fault.UNREACHED, Refusal.reasonFor(failure)));
              }
            });
  }

  @Override
  public Concurrency concurrency() {
    return concurrency;
  }

  @Override
  public String dataset() {
    return dataset;
  }

  @Override
  public void close() {
    channel.close();
  }

  /** One batch's calls. */
  private final class Calls {
    private final Job job;
    private final BoundMethod bound;
    private final OpenRequests open;

    Calls(Batch batch, Job job, BoundMethod bound) {
      this.job = job;
      this.bound = bound;
      this.open = new OpenRequests(batch);
    }

    void begin() {
      List<WantedKey> keys = new ArrayList<>();
      for (Item item : job.items()) {
        try {
          WantedKey key = shape.places().read(item);
          shape.request().check(key);
          keys.add(key);
        } catch (Refusal e) {
          item.fail(e);
        }
      }
      shape.places().alike(keys).forEach(this::send);
      open.ended();
    }

    private void send(List<WantedKey> keys) {
      try {
        CompletableFuture<byte[]> call =
            channel.call(
                method,
                bound.request(keys),
                job.remainingMillis(),
                keys.get(0).item().batch().traceParent());
        open.began();
        call.whenComplete((reply, failure) -> end(keys, reply, failure));
      } catch (Refusal e) {
        if (keys.size() == 1) {
          fail(keys, e);
        } else { // One key that is out of range must not fail the others.
          send(keys.subList(0, keys.size() / 2));
          send(keys.subList(keys.size() / 2, keys.size()));
        }
      }
    }

    private void end(List<WantedKey> keys, byte[] reply, @Nullable Throwable failure) {
      if (failure == null) {
        read(keys, reply);
      } else if (failure instanceof CompletionException) {
        end(keys, reply, failure.getCause());
      } else if (failure instanceof Refusal refusal) {
        fail(keys, refusal);
      } else if (!(failure instanceof UnaryCall.NoSuchKey)) {
        open.noteLoss(String.valueOf(failure.getMessage()));
      } else if (bound.splitter() == null) {
        give(keys.get(0), Value.NOT_FOUND);
      } else {
        fail(
            keys,
            new Refusal(
                "the service answered NOT_FOUND for a whole batch; use a method that leaves missing items out"));
      }
      open.ended();
    }

    private void read(List<WantedKey> keys, byte[] reply) {
      ProtoSplitter splitter = bound.splitter();
      if (splitter == null) {
        give(keys.get(0), Value.wrap(reply));
        return;
      }
      try {
        ReplySigns signs = new ReplySigns();
        List<WantedKey> doubted =
            matcher.match(keys, splitter.split(reply, signs), signs, this::give);
        if (!doubted.isEmpty()) {
          send(doubted);
        }
      } catch (Refusal e) {
        fail(keys, e);
      }
    }

    private void give(WantedKey key, Value message) {
      try {
        key.item().answer(bound.format(message));
      } catch (Refusal e) {
        key.item().fail(e);
      }
    }

    private static void fail(List<WantedKey> keys, Refusal refusal) {
      keys.forEach(key -> key.item().fail(refusal));
    }
  }
}
