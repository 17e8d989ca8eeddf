package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Tells all instances that one has evictions which it cannot insert. That one holds a named lock in
 * the database, which takes no right and blocks nobody. Those that see the lock drop all their
 * entries each second. Thread-safe.
 */
final class UnsentFlag implements AutoCloseable {
  /** How long the lock is held at a time, and how often it is looked at. */
  static final double TURN_SECONDS = 0.25;

  private static final long TURN_NANOS = (long) (TURN_SECONDS * SECONDS.toNanos(1));
  private static final long BETWEEN_DROPS_NANOS = SECONDS.toNanos(1);

  private final AppDatabase database;
  private final OwnConnections connections;
  private final String table;
  private volatile boolean closed;

  UnsentFlag(AppDatabase database, OwnConnections connections, String table) {
    this.database = database;
    this.connections = connections;
    this.table = table;
  }

  void start(BooleanSupplier hasUnsent, Runnable dropAll) {
    Tasks.daemons("tailblame-unsent").newThread(() -> run(hasUnsent, dropAll)).start();
  }

  private void run(BooleanSupplier hasUnsent, Runnable dropAll) {
    boolean owesDrop = false;
    long nextDropNanos = Clock.SYSTEM.nanos();
    while (!closed) {
      long beganNanos = Clock.SYSTEM.nanos();
      boolean isUp = takeTurn(hasUnsent.getAsBoolean());
      owesDrop |= isUp;
      if (owesDrop && beganNanos >= nextDropNanos) {
        Tasks.runLogged(dropAll);
        owesDrop = isUp; // Its holder may write once more, and then crash.
        nextDropNanos = beganNanos + BETWEEN_DROPS_NANOS;
      }
      LockSupport.parkNanos(beganNanos + TURN_NANOS - Clock.SYSTEM.nanos());
    }
  }

  /** Returns whether the flag was up. */
  private boolean takeTurn(boolean raise) {
    try (Connection connection = connections.spare()) {
      if (raise) {
        database.holdFlag(connection, table);
      }
      return raise || database.isFlagHeld(connection, table);
    } catch (SQLException unreachable) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
