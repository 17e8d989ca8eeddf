package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.MethodDescriptor;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.KeyList;
import io.tailblame.sources.templates.OpenRequests;
import io.tailblame.sources.templates.Reply;
import io.tailblame.sources.templates.Verdict;
import io.tailblame.sources.templates.WantedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Fetches by calling one method, for each key or for each batch. Any thread may call it. */
@SuppressWarnings("FutureReturnValueIgnored") // Each chain ends by answering its keys.
final class GrpcSource implements OpenSource {
  private final GrpcChannel channel;
  private final MethodShape shape;
  private final MethodDescriptor<byte[], byte[]> method;
  private final Binding binding;
  private final ItemMatcher matcher;
  private final ReplyReader reader;
  private final CallLimit limit;
  private final Concurrency concurrency;
  private final String dataset;

  GrpcSource(
      GrpcChannel channel,
      MethodShape shape,
      Binding binding,
      Concurrency concurrency,
      String dataset) {
    this.channel = channel;
    this.shape = shape;
    this.method = UnaryCall.method(shape.method());
    this.binding = binding;
    this.reader = new ReplyReader(binding, new Allowance());
    this.matcher =
        new ItemMatcher(
            shape.places(),
            shape.rules(),
            shape.layout(),
            keys -> keys.size() <= concurrency.keysPerBatch());
    this.concurrency = concurrency;
    this.limit = new CallLimit(concurrency.batches(), channel.loop());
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

  /** New descriptors change the JSON of keys that no feed names. */
  @Override
  public long settledNanos() {
    return binding.changedNanos();
  }

  @Override
  public void close() {
    channel.close();
    reader.close();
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
      for (List<WantedKey> alike : shape.places().alike(keys)) {
        matcher.begin(alike, open, this::send);
      }
      open.ended();
    }

    private void send(KeyList list) {
      List<WantedKey> keys = list.sent();
      try {
        byte[] request = bound.request(keys);
        TraceParent span = keys.get(0).item().batch().traceParent();
        open.began();
        limit
            .run(() -> channel.call(method, request, job.remainingMillis(), span))
            .whenComplete((reply, failure) -> end(list, reply, failure));
      } catch (Refusal e) {
        if (list.keys().size() < 2) {
          fail(list, e);
        } else { // One key that is out of range must not fail the others.
          matcher.noteRefused(list);
          list.halves().forEach(this::send);
        }
      }
    }

    private void end(KeyList list, Instance.Reply reply, @Nullable Throwable failure) {
      if (failure != null) {
        endWith(
            list,
            failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure);
        return;
      }
      try {
        boolean keptWhole = bound.splitter() == null && bound.printer() == null;
        reader.run(keptWhole ? 0 : reply.message().length, () -> read(list, reply));
      } catch (Refusal e) {
        endWith(list, e);
      }
    }

    private void endWith(KeyList list, Throwable failure) {
      if (failure instanceof Refusal refusal) {
        fail(list, refusal);
      } else if (failure instanceof UnaryCall.Rejected rejected) {
        List<KeyList> halves = matcher.afterRejection(list, rejected.cause);
        halves.forEach(this::send);
        if (halves.isEmpty()) {
          fail(list, rejected.refusal);
        }
      } else if (!(failure instanceof UnaryCall.NoSuchKey)) {
        open.noteLoss(String.valueOf(failure.getMessage()));
      } else if (bound.splitter() == null) {
        give(list.keys().get(0), Value.NOT_FOUND, Dating.CURRENT.doubted());
      } else {
        readNotFound(list);
      }
      open.ended();
    }

    private void readNotFound(KeyList list) {
      String reason =
          "the service answered NOT_FOUND for a whole batch; use a method that leaves missing items out";
      try {
        matcher
            .match(list, Reply.withNoBody(reason, /* mayLeaveKeysOut= */ true), this::give)
            .forEach(this::send);
      } catch (Refusal e) {
        fail(list, e);
      }
    }

    private void read(KeyList list, Instance.Reply reply) {
      ProtoSplitter splitter = bound.splitter();
      ItemMatcher.Answers answers = this::give;
      boolean looksWell = false;
      try {
        if (splitter == null) {
          Verdict verdict = bound.judgeWhole(reply.message());
          looksWell = verdict != Verdict.FAILED;
          answers.give(list.keys().get(0), Value.wrap(reply.message()), verdict);
        } else {
          Reply items = splitter.split(reply.message());
          looksWell = matcher.looksWell(list, items);
          matcher.match(list, items, answers).forEach(this::send);
        }
      } catch (Refusal e) {
        fail(list, e);
      }
      reply.sender().noteReply(looksWell);
      open.ended();
    }

    private void give(WantedKey key, Value message, Dating dating) {
      reader.give(bound, key.item(), message, dating);
    }

    private void fail(KeyList list, Refusal refusal) {
      matcher.noteRefused(list);
      list.keys().forEach(key -> key.item().fail(refusal));
    }
  }
}
