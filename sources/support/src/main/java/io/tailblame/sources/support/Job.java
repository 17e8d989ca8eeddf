package io.tailblame.sources.support;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One or more batches, to be fetched in one request. For one thread at a time. */
public final class Job {
  /** The reason given for a value that is too large. */
  public static final String TOO_LARGE = "the value is over " + (Value.MAX_BYTES >> 20) + " MB";

  /** One key, and where its answer goes. */
  public record Item(Batch batch, int index) {
    public Key key() {
      return batch.keys().get(index);
    }

    public void answer(Value value) {
      batch.answer(index, value);
    }

    /** Gives a value, which the feed may keep alive only if it is {@code renewable}. */
    public void answer(Value value, boolean renewable) {
      if (renewable) {
        answer(value);
      } else {
        batch.answerExpiring(index, value, 0);
      }
    }

    public void fail(String reason) {
      batch.fail(index, reason);
    }
  }

  private final List<Batch> batches = new ArrayList<>();
  private final List<Item> items = new ArrayList<>();
  private long endsNanos = Long.MAX_VALUE;

  Job() {}

  /** Returns a job for a batch whose lifetime starts now. */
  public static Job of(Batch batch) {
    Job job = new Job();
    job.add(batch, Clock.SYSTEM.nanos());
    return job;
  }

  void add(Batch batch, long startedNanos) {
    batches.add(batch);
    for (int index = 0; index < batch.keys().size(); index++) {
      items.add(new Item(batch, index));
    }
    endsNanos = Math.min(endsNanos, startedNanos + batch.lifetimeNanos());
  }

  public List<Item> items() {
    return items;
  }

  /**
   * Returns how long the backend may still work. It is at least 1, since most timeouts take 0 to
   * mean for ever.
   */
  public int remainingMillis() throws Refusal {
    long millis = TimeUnit.NANOSECONDS.toMillis(endsNanos - Clock.SYSTEM.nanos());
    if (millis < 1) {
      throw new Refusal("the fetch's lifetime ended before it was sent");
    }
    return (int) Math.min(millis, Integer.MAX_VALUE / 2);
  }

  void failAll(String reason) {
    batches.forEach(batch -> batch.failAll(reason));
  }

  void lose(String reason) {
    batches.forEach(batch -> batch.lose(reason));
  }
}
