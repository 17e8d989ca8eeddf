package io.tailblame.sources.postgres;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.time.Clock;
import java.time.Duration;

/** A reader of a change table that is paused, except while a test has it do a round. */
final class SteppedReader implements AutoCloseable {
  final ChangeLog log = ChangeLog.mirror(Clock.SYSTEM, 64 << 20);
  private final Follower.Session session;

  SteppedReader(PostgresChangeTable changes, Allowance allowance) throws Exception {
    session = changes.sessions(allowance, Duration.ZERO).create(log);
    session.start();
    session.catchUp();
  }

  SteppedReader(PostgresChangeTable changes) throws Exception {
    this(changes, new Allowance());
  }

  /** Returns what the round added. */
  Changes round() throws Exception {
    Position before = log.head();
    session.catchUp();
    return log.read(before);
  }

  @Override
  public void close() {
    session.close();
  }
}
