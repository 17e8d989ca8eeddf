package io.tailblame.lab.baseline;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ThreadLocalRandom;

/** Seeds {@link ThreadLocalRandom}, which offers no way to. Any thread may call it. */
final class ThreadDice {
  private static final VarHandle SEED = seedField();

  private ThreadDice() {}

  private static VarHandle seedField() {
    try {
      return MethodHandles.privateLookupIn(Thread.class, MethodHandles.lookup())
          .findVarHandle(Thread.class, "threadLocalRandomSeed", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("run Java with --add-opens=java.base/java.lang=ALL-UNNAMED", e);
    }
  }

  /** Makes this thread's next draw depend on nothing but {@code seed}. */
  static void load(long seed) {
    Thread thread = Thread.currentThread();
    var random = ThreadLocalRandom.current(); // A thread's first call sets a seed of its own.
    // A draw first adds a step that differs by thread, so one is spent to measure that step.
    SEED.set(thread, 0L);
    var unused = random.nextInt();
    SEED.set(thread, seed - (long) SEED.get(thread));
  }
}
