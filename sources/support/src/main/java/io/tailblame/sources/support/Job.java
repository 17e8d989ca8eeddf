package io.tailblame.sources.support;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One or more batches, to be fetched in one request. For one thread at a time. */
public final class Job {
  /** The reason given for a value that is too large. */
  public static final String TOO_LARGE = "the value is over " + (Value.MAX_BYTES >> 20) + " MB";

  /** The {@link #freshNanos} of work for which any recent check will do. */
  public static final long NO_FRESH_READ = Long.MIN_VALUE;

  /** What the longest deadline leaves of the promised 2 s. Only a fresh read needs less. */
  static final long LEAST_CHECK_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(490);

  /** When a value that is read from a primary is good as of. */
  public static final long CURRENT = Long.MAX_VALUE;

  /** One key, where its answer goes, and when its fetch began. */
  public record Item(Batch batch, int index, long beganNanos) {
    /** Makes one whose fetch begins now. */
    public Item(Batch batch, int index) {
      this(batch, index, Clock.SYSTEM.nanos());
    }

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

    /** Does the same for a value that is as fresh as if its fetch had begun at that instant. */
    public void answer(Value value, boolean renewable, long asOfNanos) {
      if (asOfNanos >= beganNanos) {
        answer(value, renewable);
      } else {
        Dating dating = Dating.behind(beganNanos - asOfNanos, null);
        batch.answer(index, value, renewable ? dating : dating.validFor(0));
      }
    }

    public void fail(String reason) {
      batch.fail(index, reason);
    }

    public void fail(Refusal refusal) {
      batch.fail(index, refusal.fault(), Refusal.reasonFor(refusal), null);
    }
  }

  /** Says that a link can go no further, and that the backend is not at work on the rest. */
  public static final class Unfinished extends Exception {
    private final Job rest = new Job();

    public Unfinished(Job job, List<Item> unanswered) {
      super(null, null, false, false);
      rest.add(job);
      rest.items.clear();
      rest.items.addAll(unanswered);
    }

    Job rest() {
      return rest;
    }
  }

  private final List<Batch> batches = new ArrayList<>();
  private final List<Item> items = new ArrayList<>();
  private long halfSpentNanos = Long.MAX_VALUE;
  private long endsNanos = Long.MAX_VALUE;
  private long freshNanos = NO_FRESH_READ;
  private long oldestNanos = Long.MIN_VALUE;

  Job() {}

  /** Returns a job for a batch whose lifetime starts now. */
  public static Job of(Batch batch) {
    Job job = new Job();
    long nowNanos = Clock.SYSTEM.nanos();
    job.batches.add(batch);
    for (int index = 0; index < batch.keys().size(); index++) {
      job.items.add(new Item(batch, index, nowNanos));
    }
    job.halfSpentNanos = nowNanos + batch.lifetimeNanos() / 2;
    job.endsNanos = nowNanos + batch.lifetimeNanos();
    job.freshNanos =
        batch.hasFreshRead()
            ? nowNanos
            : nowNanos
                - Math.max(
                    LEAST_CHECK_AGE_NANOS, Math.min(batch.checkAgeNanos(), Lookout.LASTS_NANOS));
    job.oldestNanos = batch.isRetry() ? nowNanos : nowNanos - batch.maxAgeNanos();
    return job;
  }

  void add(Job other) {
    batches.addAll(other.batches);
    items.addAll(other.items);
    halfSpentNanos = Math.min(halfSpentNanos, other.halfSpentNanos);
    endsNanos = Math.min(endsNanos, other.endsNanos);
    freshNanos = Math.max(freshNanos, other.freshNanos);
    oldestNanos = Math.max(oldestNanos, other.oldestNanos);
  }

  boolean isHalfSpent(long nowNanos) {
    return nowNanos > halfSpentNanos;
  }

  /**
   * Returns an instant after which a check for a failover must have begun: when its last
   * {@linkplain Batch#hasFreshRead fresh read} came, or what its {@linkplain Batch#checkAgeNanos
   * lookups} allow.
   */
  public long freshNanos() {
    return freshNanos;
  }

  /** Returns the earliest instant as of which every batch may be answered. */
  public long oldestNanos() {
    return oldestNanos;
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
      throw new Refusal(Fault.OVERLOAD, "the fetch's lifetime ended before it was sent");
    }
    return (int) Math.min(millis, Integer.MAX_VALUE / 2);
  }

  /** Fails every key that has no answer yet. */
  public void failAll(Refusal refusal) {
    items.forEach(item -> item.fail(refusal));
  }

  void onExpiry(Runnable cancel) {
    batches.forEach(batch -> batch.onExpiry(cancel));
  }

  void lose(String reason) {
    batches.forEach(batch -> batch.lose(reason));
  }
}
