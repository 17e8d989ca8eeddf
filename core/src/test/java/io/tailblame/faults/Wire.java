package io.tailblame.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Carries messages one way. Jitter reorders them. */
final class Wire {
  private static final long HEALTHY_NANOS = Time.MS / 4;

  private final Time time;
  private final Random random;
  private final List<Runnable> held = new ArrayList<>();
  private boolean holding;
  private long delayNanos;
  private long jitterNanos;
  private double loss;

  Wire(Time time, Random random) {
    this.time = time;
    this.random = random;
  }

  void carry(Runnable delivery) {
    if (holding) {
      held.add(delivery);
    } else if (random.nextDouble() >= loss) {
      time.after(HEALTHY_NANOS + delayNanos + random.nextLong(jitterNanos + 1), delivery);
    }
  }

  /** Keeps messages until {@link #heal}. Returns them, so that a test can drop or reorder some. */
  List<Runnable> hold() {
    holding = true;
    return held;
  }

  void delay(long delayNanos, long jitterNanos) {
    this.delayNanos = delayNanos;
    this.jitterNanos = jitterNanos;
  }

  void lose(double share) {
    loss = share;
  }

  void heal() {
    holding = false;
    delay(0, 0);
    lose(0);
    held.forEach(this::carry);
    held.clear();
  }
}
