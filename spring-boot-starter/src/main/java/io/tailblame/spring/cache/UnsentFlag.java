package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.source.Changes;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells all instances that one has evictions which it cannot insert. That one holds a named lock in
 * the database, which takes no right and blocks nobody. Thread-safe.
 *
 * <p>The lock leaves no trace, so each instance must show that it has missed none. A writer holds
 * it for over a second before its write commits. An instance that sees it, or has not looked for a
 * second, renews nothing until it has been down for 3 s, and then drops all its entries. A write
 * that has yet to commit by then is one of the {@link Stragglers}.
 */
final class UnsentFlag implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UnsentFlag.class);
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(200);
  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(1000);
  private static final long HOLD_NANOS = MILLISECONDS.toNanos(1050);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(20);

  /** How long after a hold a write may go ahead. The doubt must outlast this. */
  private static final long SHOWN_NANOS = MILLISECONDS.toNanos(1200);

  private static final long DOUBT_NANOS = MILLISECONDS.toNanos(3000);

  /** No evidence counts until these have been looked at. */
  final Stragglers stragglers = new Stragglers();

  private final AppDatabase database;
  private final OwnConnections connections;
  private final String table;
  private volatile Runnable dropAll = () -> {};
  private volatile boolean closed;

  /** When a whole hold last ended. */
  private volatile long shownNanos = Clock.SYSTEM.nanos() - SHOWN_NANOS;

  /** No write from before this instant lacks its eviction, unless all was dropped since. */
  private volatile long clearNanos = Clock.SYSTEM.nanos() - DOUBT_NANOS;

  // Only the flag's own thread touches these.
  private long seenDownNanos = clearNanos;
  private long doubtedNanos;
  private boolean isInDoubt;
  private boolean hasExplained;

  UnsentFlag(AppDatabase database, OwnConnections connections, String table) {
    this.database = database;
    this.connections = connections;
    this.table = table;
  }

  void start(BooleanSupplier hasUnsent) {
    Tasks.daemons("tailblame-unsent").newThread(() -> run(hasUnsent)).start();
  }

  void afterDoubt(Runnable dropAll) {
    this.dropAll = dropAll;
  }

  private void run(BooleanSupplier hasUnsent) {
    while (!closed) {
      long beganNanos = Clock.SYSTEM.nanos();
      boolean raises = hasUnsent.getAsBoolean();
      try (Connection connection = raises ? connections.spare() : connections.spareOrAny()) {
        if (raises) {
          connection.setAutoCommit(false);
          hold(connection, () -> false);
        } else {
          look(connection);
        }
      } catch (SQLException unreachable) {
        // The next look finds the gap.
      }
      pause(beganNanos + LOOK_NANOS - Clock.SYSTEM.nanos());
    }
  }

  private void look(Connection connection) throws SQLException {
    long askedNanos = Clock.SYSTEM.nanos();
    if (database.isFlagHeld(connection, table)) {
      seenDownNanos = askedNanos - LONGEST_GAP_NANOS;
      return;
    }
    long nowNanos = Clock.SYSTEM.nanos();
    if (nowNanos - seenDownNanos >= LONGEST_GAP_NANOS) {
      doubtedNanos = nowNanos;
      isInDoubt = true;
    } else if (isInDoubt && askedNanos - doubtedNanos >= DOUBT_NANOS) {
      stragglers.follow(() -> dropAll.run());
      isInDoubt = false;
    }
    seenDownNanos = askedNanos;
    if (!isInDoubt) {
      stragglers.look(() -> workUnderWay(connection));
      clearNanos = askedNanos;
    }
  }

  private Set<String> workUnderWay(Connection connection) throws SQLException {
    try {
      return database.workUnderWay(connection);
    } catch (SQLException e) {
      if (!hasExplained) {
        hasExplained = true;
        LOG.warn("Values last under 2 s until the database lists its sessions: {}", e.toString());
      }
      throw e;
    }
  }

  /** Returns an answer of the feed, with only the evidence that the flag allows. */
  Changes limit(Changes answer) {
    return answer.withAgeNanos(Math.max(answer.ageNanos(), Clock.SYSTEM.nanos() - clearNanos));
  }

  /** Returns once no instance can miss the flag. The connection must be in a transaction. */
  void show(Connection connection) throws SQLException {
    hold(connection, this::isShown);
  }

  /** Gives this instance's own thread the time to show the flag, for a writer that cannot. */
  void awaitShown() {
    long untilNanos = Clock.SYSTEM.nanos() + LOOK_NANOS + HOLD_NANOS;
    while (!isShown() && Clock.SYSTEM.nanos() < untilNanos) {
      pause(RETRY_NANOS);
    }
  }

  private boolean isShown() {
    return Clock.SYSTEM.nanos() - shownNanos < SHOWN_NANOS;
  }

  /** If other sessions keep the lock for that whole time, they have shown the flag. */
  private void hold(Connection connection, BooleanSupplier isNeedless) throws SQLException {
    long untilNanos = Clock.SYSTEM.nanos() + HOLD_NANOS;
    while (!isNeedless.getAsBoolean()) {
      if (database.holdFlag(connection, table, () -> pause(HOLD_NANOS))
          || Clock.SYSTEM.nanos() > untilNanos) {
        shownNanos = Clock.SYSTEM.nanos();
        return;
      }
      pause(RETRY_NANOS);
    }
  }

  /** No interrupt cuts it short. */
  private static void pause(long nanos) {
    new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, NANOSECONDS).join();
  }

  @Override
  public void close() {
    closed = true;
  }
}
