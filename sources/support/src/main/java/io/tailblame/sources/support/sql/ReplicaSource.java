package io.tailblame.sources.support.sql;

import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each batch to the least busy replica that is fresh enough for it, and otherwise to the
 * primary. The primary also gets the keys that a replica fails, or answers with too old a value.
 * Any thread may call it.
 */
public final class ReplicaSource extends ForwardingSource implements OpenSource {
  private final OpenSource primary;
  private final Heartbeat heartbeat;
  private final Callable<Heartbeat.Writer> writers;
  private final List<ReadReplica> replicas;
  private final Concurrency ofEach;
  private final AtomicInteger turn = new AtomicInteger();
  private volatile List<ReadReplica> inUse;

  /** Takes sources that each have the same concurrency. */
  public ReplicaSource(
      OpenSource primary,
      Heartbeat heartbeat,
      Callable<Heartbeat.Writer> writers,
      List<ReadReplica> replicas) {
    super(primary);
    this.primary = primary;
    this.heartbeat = heartbeat;
    this.writers = writers;
    this.replicas = List.copyOf(replicas);
    inUse = this.replicas;
    ofEach = primary.concurrency();
  }

  /** From now on, reads only the replicas at these places in the list that it was given. */
  public void useOnly(IntPredicate places) {
    inUse = IntStream.range(0, replicas.size()).filter(places).mapToObj(replicas::get).toList();
  }

  @Override
  public Concurrency concurrency() {
    return new Concurrency(ofEach.batches() * (1 + replicas.size()), ofEach.keysPerBatch());
  }

  @Override
  public boolean hasFallback() {
    return true;
  }

  @Override
  public void fetch(Batch batch) {
    long beganNanos = Clock.SYSTEM.nanos();
    heartbeat.want(writers);
    ReadReplica best = null;
    int leastBatches = ofEach.batches();
    int first = turn.getAndIncrement();
    List<ReadReplica> usable = inUse;
    for (int i = 0; i < usable.size(); i++) {
      ReadReplica replica = usable.get(Math.floorMod(first + i, usable.size()));
      int batches = replica.batches.get();
      if (willDo(batch, beganNanos, replica.expectedNanos()) && batches < leastBatches) {
        best = replica;
        leastBatches = batches;
      }
    }
    if (best == null) {
      primary.fetch(batch);
    } else {
      best.batches.incrementAndGet();
      best.source.fetch(new ReplicaBatch(batch, best, beganNanos));
    }
  }

  /**
   * A time from around a failover may be the old primary's, and one from before a suspend is older
   * than it seems.
   */
  private boolean willDo(Batch batch, long beganNanos, long asOfNanos) {
    return beganNanos - asOfNanos <= batch.maxAgeNanos()
        && !batch.hasFreshRead()
        && !batch.isRetry()
        && !primary.doubts(asOfNanos)
        && asOfNanos >= Clock.SYSTEM.wokeNanos();
  }

  @Override
  public void close() {
    heartbeat.rest();
    primary.close();
    replicas.forEach(ReadReplica::close);
  }

  /** A batch at a replica. Once each key has ended there, those with no value go to the primary. */
  private final class ReplicaBatch extends ForwardingBatch {
    private final Batch whole;
    private final ReadReplica replica;
    private final long beganNanos;
    private final BitSet open = new BitSet();
    private final List<Integer> unserved = new ArrayList<>();

    ReplicaBatch(Batch whole, ReadReplica replica, long beganNanos) {
      super(whole);
      this.whole = whole;
      this.replica = replica;
      this.beganNanos = beganNanos;
      open.set(0, whole.keys().size());
    }

    @Override
    public void answer(int index, Value value, Dating dating) {
      boolean served = willDo(whole, beganNanos, beganNanos - dating.ageNanos());
      if (end(index, served) && served) {
        super.answer(index, value, dating);
      }
    }

    @Override
    public void fail(int index, String reason) {
      end(index, false);
    }

    @Override
    public void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
      end(index, false);
    }

    @Override
    public void lose(String reason) {
      replica.noteBreak();
      failAll(reason);
    }

    /** Returns false if the key had ended already. */
    private boolean end(int index, boolean served) {
      synchronized (this) {
        if (!open.get(index)) {
          return false;
        }
        open.clear(index);
        if (!served) {
          unserved.add(index);
        }
        if (!open.isEmpty()) {
          return true;
        }
      }
      replica.batches.decrementAndGet();
      if (!unserved.isEmpty()) {
        primary.fetch(new RestOfBatch(whole, unserved, Clock.SYSTEM.nanos() - beganNanos));
      }
      return true;
    }
  }
}
