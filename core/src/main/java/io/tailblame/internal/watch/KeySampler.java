package io.tailblame.internal.watch;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sample of the last half minute's uses of keys. It takes about the same number each second,
 * however many uses there are, so its cost does not grow with the load. Any thread may call it, and
 * none takes a lock.
 */
public final class KeySampler {
  public static final long WINDOW_NANOS = SECONDS.toNanos(30);

  private static final long PERIOD_NANOS = SECONDS.toNanos(1);
  private static final int SAMPLES_A_PERIOD = 256;
  private static final int SLOTS = 8192;
  private static final int MAX_STRIDE = 1 << 24;

  private record Sample(String backend, Key key, int weight, int bytes, long nanos) {}

  /** Takes a sample, and the uses a second that it stands for. */
  @FunctionalInterface
  interface Visitor {
    void visit(String backend, Key key, double perSecond, int bytes);
  }

  private final AtomicInteger taken = new AtomicInteger();
  private final AtomicInteger inPeriod = new AtomicInteger();
  private volatile AtomicReferenceArray<@Nullable Sample> ring = new AtomicReferenceArray<>(1);

  /** One use in this many is sampled. It is a power of two. */
  private volatile int stride = 1;

  private volatile long tickNanos;
  private volatile long periodNanos;

  /** Every sample from this instant on is still in the ring. */
  private volatile long wholeFromNanos;

  void keepHistory(long nowNanos) {
    ring = new AtomicReferenceArray<>(SLOTS);
    wholeFromNanos = nowNanos;
    periodNanos = nowNanos;
  }

  /**
   * Returns how many uses one use stands for, or 0 if it is not to be sampled.
   *
   * @param chance any number that differs from call to call, and says nothing of the key
   */
  public int weightOf(long chance) {
    int weight = stride;
    long mixed = (chance * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return mixed * weight < (1L << Integer.SIZE) ? weight : 0;
  }

  /** Keeps a use, with a copy of its key. */
  public void add(String backend, Key key, int weight, int bytes) {
    if (key.length() > Key.MAX_BYTES) {
      return;
    }
    AtomicReferenceArray<@Nullable Sample> slots = ring;
    Sample lost =
        slots.getAndSet(
            taken.getAndIncrement() & (slots.length() - 1),
            new Sample(backend, Key.wrap(key.toBytes()), weight, bytes, tickNanos));
    if (lost != null) {
      wholeFromNanos = lost.nanos() + 1;
    }
    if (inPeriod.incrementAndGet() % SAMPLES_A_PERIOD == 0) {
      stride = Math.min(MAX_STRIDE, 2 * weight);
    }
  }

  void tick(long nowNanos) {
    tickNanos = nowNanos;
    if (nowNanos - periodNanos >= PERIOD_NANOS) {
      periodNanos = nowNanos;
      int samples = inPeriod.getAndSet(0);
      if (samples < SAMPLES_A_PERIOD / 3) {
        stride = Math.max(1, stride / (samples == 0 ? 4 : 2));
      }
    }
  }

  void forEach(Predicate<String> backends, long nowNanos, Visitor visitor) {
    AtomicReferenceArray<@Nullable Sample> slots = ring;
    long fromNanos = Math.max(wholeFromNanos, nowNanos - WINDOW_NANOS);
    double seconds = Math.max(1, (nowNanos - fromNanos) / 1e9);
    for (int slot = 0; slot < slots.length(); slot++) {
      Sample sample = slots.get(slot);
      if (sample != null && sample.nanos() >= fromNanos && backends.test(sample.backend())) {
        visitor.visit(sample.backend(), sample.key(), sample.weight() / seconds, sample.bytes());
      }
    }
  }
}
