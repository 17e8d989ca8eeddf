package io.tailblame.server.status;

import io.tailblame.disk.DiskUsage;
import io.tailblame.engine.Engine;
import org.jspecify.annotations.Nullable;

/** Finds what has gone wrong with a server's disk since it last looked. */
public final class DiskWatch implements ConditionWatch.Probe {
  /** What a server with peers and no disk costs a fleet that has disks. */
  public static final String MISSING =
      "its fleet file gives one, and a power cut of the whole fleet would now empty every disk";

  /** A busy machine makes the odd read late, so a few of them are no trouble. */
  private static final double FAILED_READS_RATIO = 0.1;

  private static final int LEAST_FAILED_READS = 10;

  private final Engine engine;
  private @Nullable DiskUsage before;

  public DiskWatch(Engine engine) {
    this.engine = engine;
  }

  @Override
  public @Nullable String trouble() {
    DiskUsage now = engine.diskUsage().orElse(null);
    String trouble = now == null ? null : trouble(before == null ? now : before, now);
    before = now;
    return trouble;
  }

  static @Nullable String trouble(DiskUsage before, DiskUsage now) {
    if (now.health() == DiskUsage.Health.FAILING || now.discards() > before.discards()) {
      return "the disk cannot be written, so its values are lost; see the server's log";
    }
    if (now.health() == DiskUsage.Health.SLOW) {
      return "the disk is too slow, or has hung";
    }
    long failed = now.failedReads() - before.failedReads();
    return failed >= LEAST_FAILED_READS
            && failed > FAILED_READS_RATIO * (now.reads() - before.reads())
        ? "many reads of the disk are late or damaged"
        : null;
  }
}
