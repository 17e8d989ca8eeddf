package io.tailblame.lab.baseline;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Seeds {@link ThreadLocalRandom}, which offers no way to, and whose sequence differs from thread
 * to thread. Any thread may call it.
 */
final class ThreadDice {
  private static final VarHandle SEED = seedField();
  private static final ThreadLocal<ThreadDice> OWN = ThreadLocal.withInitial(ThreadDice::new);

  /** What a draw adds to this thread's seed before using it. */
  private final long step;

  private long roll;

  private ThreadDice() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    SEED.set(Thread.currentThread(), 0L);
    var unused = random.nextInt();
    step = (long) SEED.get(Thread.currentThread());
  }

  private static VarHandle seedField() {
    try {
      return MethodHandles.privateLookupIn(Thread.class, MethodHandles.lookup())
          .findVarHandle(Thread.class, "threadLocalRandomSeed", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("run Java with --add-opens=java.base/java.lang=ALL-UNNAMED", e);
    }
  }

  /** Starts this thread on the series of rolls with this number. */
  static void load(long series) {
    OWN.get().roll = series << 24;
  }

  /** Makes this thread's next draw the next roll of its series. */
  static void shake() {
    ThreadDice dice = OWN.get();
    SEED.set(Thread.currentThread(), ++dice.roll - dice.step);
  }
}
