package io.tailblame.sources.postgres;

import static io.tailblame.sources.postgres.Standing.NO_PRIMARY;
import static io.tailblame.sources.postgres.Standing.WRITABLE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.source.Fault;
import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.util.HostSpec;

/**
 * Finds the primary among the hosts of one URL. Any thread may call it.
 *
 * <p>The driver would wait for a silent host at every login, and then leave the next a millisecond
 * to connect in. So here each is tried alone, and a silent one goes last until it has answered a
 * login in the background.
 *
 * <p>An old primary that starts again does not know that it was replaced. Its timeline shows that,
 * to a process that has seen its successor. While two hosts are both primaries, neither is read:
 * writers that go by the URL's order use the first, whichever has the later timeline.
 */
final class Hosts {
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(500);
  private static final long PROBE_EVERY_NANOS = MILLISECONDS.toNanos(250);

  private static final String STANDBYS =
      "SELECT count(*) FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL";

  /** Connects to one host. */
  @FunctionalInterface
  interface Login {
    Connection at(HostSpec host) throws SQLException;
  }

  private record Reached(Connection connection, Standing standing) {
    int rank() {
      return standing.rank();
    }
  }

  private final class Host {
    final HostSpec address;
    final Lookout<Standing> probes = new Lookout<>(PROBE_EVERY_NANOS, this::probe);
    volatile boolean silent;
    private @Nullable Standing asPrimary;

    Host(HostSpec address) {
      this.address = address;
    }

    private Standing probe() {
      try {
        Reached reached = reach(probeLogin);
        reached.connection().close();
        return reached.standing();
      } catch (SQLException e) {
        return standingAfter(e);
      }
    }

    private synchronized void noteTimeline(Standing standing) {
      if (standing.rank() < NO_PRIMARY) {
        var unused = timelines.latestWith(standing);
      } else if (asPrimary != null) {
        timelines.noteDemotion(asPrimary, standing);
      }
      asPrimary = standing.rank() < NO_PRIMARY ? standing : null;
    }

    Reached reach(Login login) throws SQLException {
      long beganNanos = Clock.SYSTEM.nanos();
      Connection connection = null;
      try {
        connection = login.at(address);
        Standing standing = Standing.of(connection);
        noteTimeline(standing);
        probes.saw(standing, beganNanos);
        silent = false;
        return new Reached(connection, standing);
      } catch (SQLException e) {
        Jdbc.closeQuietly(connection);
        probes.saw(standingAfter(e), beganNanos);
        if (Clock.SYSTEM.nanos() - beganNanos > SLOW_NANOS) {
          silent = true; // Only a login clears it, since a dead host can also fail at once.
        }
        throw e;
      }
    }
  }

  private final List<Host> hosts;
  private final boolean shuffled;
  private final Timelines timelines = new Timelines();

  /** That of the last backend to connect, since each has its own password and may be closed. */
  private volatile Login probeLogin;

  /** Takes the URL as the driver has parsed it. */
  Hosts(Properties url, Login probe) {
    probeLogin = probe;
    String[] names = requireNonNull(PGProperty.PG_HOST.getOrNull(url)).split(",", -1);
    String[] ports = requireNonNull(PGProperty.PG_PORT.getOrNull(url)).split(",", -1);
    hosts =
        IntStream.range(0, names.length)
            .mapToObj(i -> new Host(new HostSpec(names[i], Integer.parseInt(ports[i]))))
            .toList();
    shuffled = PGProperty.LOAD_BALANCE_HOSTS.getBoolean(url);
  }

  List<HostSpec> all() {
    return hosts.stream().map(host -> host.address).toList();
  }

  /** Throws unless the server behind a connection that began to open then is the one primary. */
  void requirePrimary(Connection connection, Standing reached, Login probe)
      throws SQLException, Refusal {
    if (reached.rank() == NO_PRIMARY) {
      throw new Refusal(Fault.UNREACHED, Database.STANDBY);
    }
    if (hosts.size() > 1) {
      probeLogin = probe;
      requireNoRival(connection, reached);
    }
    long latestTimeline = timelines.latestWith(reached);
    if (reached.timeline() < latestTimeline) {
      throw new Refusal(
          Fault.UNREACHED,
          ("this PostgreSQL is an old primary, on timeline %d after a failover to timeline %d;"
                  + " lead the URL to its successor. If the failover was undone on purpose, restart"
                  + " this process")
              .formatted(reached.timeline(), latestTimeline));
    }
  }

  private static Standing standingAfter(SQLException error) {
    boolean refused = String.valueOf(error.getSQLState()).matches("28.*|53300|42501|55000");
    return refused ? Standing.REFUSING : Standing.UNREACHED;
  }

  /** A host that refuses logins passes for a standby only if this primary streams to enough. */
  private void requireNoRival(Connection connection, Standing reached)
      throws SQLException, Refusal {
    HostSpec refusing = null;
    int running = 0;
    for (Host host : hosts) {
      try {
        host.probes.checkBriefly(
            Clock.SYSTEM.nanos(), Lookout.LASTS_NANOS); // A standby may be far.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new Refusal(Fault.UNREACHED, "the login was interrupted");
      }
      Standing other = requireNonNullElse(host.probes.latest(), Standing.UNREACHED);
      if (other.rank() <= reached.rank() && !other.run().equals(reached.run())) {
        throw new Refusal(
            Fault.UNREACHED,
            "two of the URL's hosts are primaries, of which one is "
                + host.address
                + "; stop the old primary, or make it a standby");
      }
      refusing = other.equals(Standing.REFUSING) ? host.address : refusing;
      running += other.rank() == NO_PRIMARY && !other.equals(Standing.UNREACHED) ? 1 : 0;
    }
    if (refusing != null && Integer.parseInt(Jdbc.ask(connection, STANDBYS)) < running) {
      throw new Refusal(
          Fault.UNREACHED,
          refusing
              + " refuses logins, and may be the primary; let this user in, or stop that host");
    }
  }

  /** Returns a connection to a standby only if no other host answers, even with a refusal. */
  Connection connect(Login login) throws SQLException {
    if (hosts.size() == 1) {
      return login.at(hosts.get(0).address);
    }
    Reached best = null;
    SQLException failure = null;
    for (Host host : inOrder()) {
      if (best != null && (best.rank() == WRITABLE || (best.rank() < NO_PRIMARY && host.silent))) {
        break;
      }
      try {
        best = keepBetter(best, host.reach(login));
      } catch (SQLException e) {
        failure = failure == null || Database.isFromServer(e) ? e : failure;
      }
    }
    if (best == null) {
      throw requireNonNull(failure);
    }
    if (best.rank() == NO_PRIMARY && failure != null && Database.isFromServer(failure)) {
      Jdbc.closeQuietly(best.connection());
      throw failure;
    }
    return best.connection();
  }

  private static Reached keepBetter(@Nullable Reached first, Reached second) {
    if (first == null) {
      return second;
    }
    boolean better = second.rank() < first.rank();
    Jdbc.closeQuietly((better ? first : second).connection());
    return better ? second : first;
  }

  /** This also starts the probes that are due. */
  private List<Host> inOrder() {
    List<Host> order = new ArrayList<>();
    List<Host> silent = new ArrayList<>();
    hosts.forEach(host -> (host.silent ? silent : order).add(host));
    if (shuffled) {
      Collections.shuffle(order);
    }
    silent.forEach(host -> host.probes.latest());
    order.addAll(silent);
    return order;
  }
}
