package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.time.Clock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Finds whether a server has lately refused a page for its kind. No kind's figures count those. */
public final class UnknownKindWatch implements ConditionWatch.Probe {
  private static final long SHOWN_NANOS = MINUTES.toNanos(1);

  private final LongSupplier refusals;
  private final Clock clock;
  private long seen;
  private long seenNanos;

  /** Takes what counts such pages. */
  public UnknownKindWatch(LongSupplier refusals, Clock clock) {
    this.refusals = refusals;
    this.clock = clock;
  }

  @Override
  public @Nullable String trouble() {
    long count = refusals.getAsLong();
    if (count > seen) {
      seen = count;
      seenNanos = clock.nanos();
    }
    return seen > 0 && clock.nanos() - seenNanos < SHOWN_NANOS
        ? "some got NOKIND in the last minute, for naming a kind that its fleet file lacks"
        : null;
  }
}
