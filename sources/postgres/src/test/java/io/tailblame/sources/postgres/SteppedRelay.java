package io.tailblame.sources.postgres;

import io.tailblame.source.ChangeLog;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.time.Clock;
import org.jspecify.annotations.Nullable;

/** A feed of the {@link Shop} that does a round only when told to, and is paused in between. */
final class SteppedRelay implements AutoCloseable {
  final ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 1 << 20);

  private final Database database;
  private final Watch watch;
  private final Progress progress;
  private @Nullable Replication session;

  SteppedRelay(String url) {
    this(url, Shop.WATCH);
  }

  SteppedRelay(String url, Watch watch) {
    this(url, watch, Pairing.OWN);
  }

  SteppedRelay(String url, Watch watch, Pairing pairing) {
    progress = new Progress(pairing);
    this.database = new Database(url, ScratchPostgres.USER, null);
    this.watch = watch;
  }

  /** Makes new connections, as after a fault, and does a round. */
  SteppedRelay connect() throws Exception {
    close();
    session = new Replication(database, watch, log, progress);
    session.start();
    return round();
  }

  SteppedRelay round() throws Exception {
    long beganNanos = Clock.SYSTEM.nanos();
    session.catchUp();
    log.confirm(Math.min(beganNanos, session.checkedNanos()));
    return this;
  }

  long epoch() {
    return log.head().epoch();
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
    }
  }
}
