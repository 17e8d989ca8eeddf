package io.tailblame.sources.support.sql;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;

/** One backend's way to a read replica. Any thread may call it. */
public final class ReadReplica {
  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(100);
  private static final long CHECK_EVERY_NANOS = MILLISECONDS.toNanos(1000);

  /** A replica that has not answered for this long is sent nothing, however fresh it was. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(400);

  private static final Shared<Lag> LAGS = new Shared<>();

  /** Throws if a replica's heartbeat no longer proves anything about its other rows. */
  @FunctionalInterface
  public interface Check {
    void run(Connection replica) throws SQLException, Refusal;
  }

  /** What the replica last showed, which a process's backends share. */
  private static final class Lag {
    final StatementLoop looks;
    volatile long beatNanos = Heartbeat.NEVER;
    volatile long heardNanos = Heartbeat.NEVER;

    /** Only the loop touches it. */
    long checkDueNanos = Long.MIN_VALUE;

    Lag(String name) {
      looks = new StatementLoop("tell how fresh the replica " + name + " is", LOOK_EVERY_NANOS);
    }
  }

  final OpenSource source;

  /** The batches that it is at work on. */
  final AtomicInteger batches = new AtomicInteger();

  private final Callable<Connection> connector;
  private final String beatSql;
  private final Check check;
  private final Lag lag;

  /** Describes one that needs no {@link Check}. */
  public ReadReplica(
      String name, OpenSource source, Callable<Connection> connector, String beatSql) {
    this(name, source, connector, beatSql, replica -> {});
  }

  /**
   * Describes one whose source dates each value by the {@link Heartbeat} that it reads with it.
   *
   * @param name its address, for logs
   * @param beatSql the query for that heartbeat's time
   * @param check what is too dear for that query, and is run once a second
   */
  public ReadReplica(
      String name, OpenSource source, Callable<Connection> connector, String beatSql, Check check) {
    this.source = source;
    this.connector = connector;
    this.beatSql = beatSql;
    this.check = check;
    lag = LAGS.get(List.of(name, beatSql), () -> new Lag(name));
  }

  /**
   * Returns the time that it is expected to show. That only guides a choice, and proves nothing.
   */
  long expectedNanos() {
    lag.looks.want(this::open);
    return Clock.SYSTEM.nanos() - lag.heardNanos < SILENT_NANOS ? lag.beatNanos : Heartbeat.NEVER;
  }

  /** Has it sent nothing until it answers again, since a proxy may hold each new login for long. */
  void noteBreak() {
    lag.heardNanos = Heartbeat.NEVER;
  }

  private StatementLoop.Opened open() throws Exception {
    Connection connection = connector.call();
    return new StatementLoop.Opened(
        connection,
        () -> {
          List<List<String>> rows;
          try {
            if (Clock.SYSTEM.nanos() >= lag.checkDueNanos) {
              lag.checkDueNanos = Clock.SYSTEM.nanos() + CHECK_EVERY_NANOS;
              check.run(connection);
            }
            rows = Jdbc.rows(connection, beatSql);
          } catch (SQLException | Refusal e) {
            noteBreak();
            throw e;
          }
          boolean lost = rows.isEmpty() && lag.beatNanos != Heartbeat.NEVER;
          lag.beatNanos = rows.isEmpty() ? Heartbeat.NEVER : Long.parseLong(rows.get(0).get(0));
          if (lost) {
            throw new Refusal("it no longer shows the heartbeat"); // A new connection may say why.
          }
          lag.heardNanos = Clock.SYSTEM.nanos();
        });
  }

  void close() {
    lag.looks.rest();
    source.close();
  }
}
