package io.tailblame.sources.support.sql;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;

/**
 * A row of this process's own, in which it keeps writing the time to a primary. Any thread may call
 * it.
 *
 * <p>A replica commits in its primary's order. So if the replica shows a time, it has every write
 * that reads of the primary could see by then. That needs no other machine's clock, and a replica
 * of another primary, or of a history that was undone, shows no new time.
 */
public final class Heartbeat {
  /** The time of a replica that shows none. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  private static final long EVERY_NANOS = MILLISECONDS.toNanos(200);
  private static final Shared<Heartbeat> ALL = new Shared<>();

  /** One database's way to write the row. */
  public interface Writer {
    /** Returns its connection, which is to the primary. */
    Connection connection();

    /** Throws if that is no longer the primary. Returns the next {@link #note}. */
    String write(long id, long nanos) throws SQLException, Refusal, InterruptedException;
  }

  private final long id = new SecureRandom().nextLong() >>> 1;
  private final StatementLoop writes;
  private volatile String note = "";

  private Heartbeat(String primary) {
    writes = new StatementLoop("write the heartbeat for the replicas of " + primary, EVERY_NANOS);
  }

  /** Returns the one that all backends with this address and user share. The name goes in logs. */
  public static Heartbeat of(Object addressAndUser, String primary) {
    return ALL.get(addressAndUser, () -> new Heartbeat(primary));
  }

  /** Returns the row's id. */
  public long id() {
    return id;
  }

  /** Returns what the primary said at the last write. */
  public String note() {
    return note;
  }

  void want(Callable<Writer> writers) {
    writes.want(
        () -> {
          Writer writer = writers.call();
          return new StatementLoop.Opened(
              writer.connection(), () -> note = writer.write(id, Clock.SYSTEM.nanos()));
        });
  }

  void rest() {
    writes.rest();
  }
}
