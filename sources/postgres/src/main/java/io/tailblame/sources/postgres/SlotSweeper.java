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

  private SlotSweeper(Database database) {
    List<Host> hosts = database.hosts().stream().map(Host::new).toList();
    thread = Tasks.daemons("tailblame-slots").newThread(() -> sweepUntilClosed(hosts));
  }

  static SlotSweeper start(Database database) {
    SlotSweeper sweeper = new SlotSweeper(database);
    sweeper.thread.start();
    return sweeper;
  }

  /** Looks often at first, since a feed's start may be part of a switchover. */
  private static void sweepUntilClosed(List<Host> hosts) {
    try {
      for (long pause = FIRST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
        NANOSECONDS.sleep(pause);
        hosts.forEach(host -> Tasks.runLogged(() -> host.sweep(Clock.SYSTEM.nanos())));
      }
    } catch (InterruptedException e) {
      // It has been closed.
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** One server's slots. For one thread. */
  static final class Host {
    private final Database database;

    /** A state holds its slot's position, so a slot that was read meanwhile counts as new. */
    private final Map<Slots.State, Long> idleSinceNanos = new HashMap<>();

    Host(Database database) {
      this.database = database;
    }

    void sweep(long nowNanos) {
      try (Connection connection = database.connect()) {
        Slots slots = new Slots(database, connection);
        String run = Primary.run(connection);
        List<Slots.State> idle = slots.idle();
        idleSinceNanos.keySet().retainAll(idle);
        idle.forEach(state -> idleSinceNanos.putIfAbsent(state, nowNanos));
        slots.drop(idle.stream().filter(state -> isAbandoned(state, run, nowNanos)).toList());
      } catch (SQLException e) {
        LOG.debug("Cannot look for abandoned slots at {}: {}", database, Refusal.reasonFor(e));
      }
    }

    private boolean isAbandoned(Slots.State idle, String run, long nowNanos) {
      return !Slot.isOfRun(idle.slot().epoch(), run)
          || nowNanos - idleSinceNanos.getOrDefault(idle, nowNanos) >= MAX_IDLE_NANOS;
    }
  }
}
