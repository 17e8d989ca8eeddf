package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the slots that no relay will read again, since each holds the log and keeps the catalog
 * from being vacuumed. It looks in every database of every host that the URL names, for a primary
 * keeps its slots when it comes back as a standby.
 *
 * <p>It has a thread of its own, so that a host that is down does not hold up the feed.
 */
final class SlotSweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SlotSweeper.class);
  private static final long FIRST_PAUSE_NANOS = SECONDS.toNanos(2);
  private static final long LONGEST_PAUSE_NANOS = MINUTES.toNanos(1);
  private static final long MAX_IDLE_NANOS = MINUTES.toNanos(10);

  private final Thread thread;
  private volatile boolean lingers;

  /**
   * Starts to sweep. After it is closed it goes on while there are idle slots to see out, if {@code
   * lingers}: the backend may have been removed, and nothing else may ever look at this database.
   */
  SlotSweeper(Database database, long maxIdleNanos, boolean lingers) {
    this.lingers = lingers;
    List<Host> hosts = database.hosts().stream().map(host -> new Host(host, maxIdleNanos)).toList();
    Runnable work =
        () -> {
          sweepWhile(hosts, () -> true);
          long endNanos = Clock.SYSTEM.nanos() + maxIdleNanos + 3 * LONGEST_PAUSE_NANOS;
          if (this.lingers) {
            sweepWhile(
                hosts,
                () ->
                    Clock.SYSTEM.nanos() < endNanos
                        && hosts.stream().anyMatch(host -> !host.clean));
          }
        };
    thread = Tasks.daemons("tailblame-slots").newThread(work);
    thread.start();
  }

  static SlotSweeper start(Database database, boolean lingers) {
    return new SlotSweeper(database, MAX_IDLE_NANOS, lingers);
  }

  /** Looks often at first, since a feed's start may be part of a switchover. */
  private static void sweepWhile(List<Host> hosts, BooleanSupplier needed) {
    long pauseNanos = FIRST_PAUSE_NANOS;
    try {
      do {
        NANOSECONDS.sleep(pauseNanos);
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        hosts.forEach(host -> Tasks.runLogged(() -> host.sweep(Clock.SYSTEM.nanos())));
      } while (needed.getAsBoolean());
    } catch (InterruptedException e) {
      // It has been closed.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Ends it for good, since another has taken over. */
  void stop() {
    lingers = false;
    thread.interrupt();
  }

  /** One server's slots. For one thread. */
  static final class Host {
    private final Database database;
    private final long maxIdleNanos;

    /** A state holds its slot's position, so a slot that was read meanwhile counts as new. */
    private final Map<Slots.State, Long> idleSinceNanos = new HashMap<>();

    /** Whether the last sweep got through, and found no idle slot. */
    private boolean clean;

    Host(Database database, long maxIdleNanos) {
      this.maxIdleNanos = maxIdleNanos;
      this.database = database;
    }

    void sweep(long nowNanos) {
      clean = false;
      try (Connection connection = database.connect()) {
        Slots slots = new Slots(database, connection);
        String run = Standing.of(connection).run();
        List<Slots.State> idle = slots.idle();
        idleSinceNanos.keySet().retainAll(idle);
        idle.forEach(state -> idleSinceNanos.putIfAbsent(state, nowNanos));
        slots.drop(idle.stream().filter(state -> isAbandoned(state, run, nowNanos)).toList());
        clean = idle.isEmpty();
        for (String name : slots.endOversized()) {
          LOG.warn(
              "Gave up the slot {} at {}, which kept over 8 times max_wal_size of log. Look for an open write transaction",
              name,
              database);
        }
      } catch (SQLException e) {
        LOG.debug("Cannot look for abandoned slots at {}: {}", database, Refusal.reasonFor(e));
      }
    }

    private boolean isAbandoned(Slots.State idle, String run, long nowNanos) {
      return !Slot.isOfRun(idle.slot().epoch(), run)
          || nowNanos - idleSinceNanos.getOrDefault(idle, nowNanos) >= maxIdleNanos;
    }
  }
}
