package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Lookout;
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
 */
final class Hosts {
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(500);
  private static final long PROBE_EVERY_NANOS = SECONDS.toNanos(1);

  /** A primary may be read-only because it has been fenced, or just for this user. */
  private static final String RANK =
      "SELECT pg_is_in_recovery()::int + current_setting('transaction_read_only')::bool::int";

  private static final int WRITABLE = 0;
  private static final int STANDBY = 2;

  /** Connects to one host. */
  @FunctionalInterface
  interface Login {
    Connection at(HostSpec host) throws SQLException;
  }

  private record Reached(Connection connection, int rank) {}

  private static final class Host {
    final HostSpec address;
    final Lookout<Boolean> probes;
    volatile boolean silent;

    Host(HostSpec address, Login probe) {
      this.address = address;
      probes =
          new Lookout<>(
              PROBE_EVERY_NANOS,
              () -> {
                reach(probe).connection().close();
                return true;
              });
    }

    Reached reach(Login login) throws SQLException {
      long beganNanos = Clock.SYSTEM.nanos();
      Connection connection = null;
      try {
        connection = login.at(address);
        int rank = Integer.parseInt(Database.ask(connection, RANK));
        silent = false;
        return new Reached(connection, rank);
      } catch (SQLException e) {
        Database.closeQuietly(connection);
        if (Clock.SYSTEM.nanos() - beganNanos > SLOW_NANOS) {
          silent = true; // Only a login clears it, since a dead host can also fail at once.
        }
        throw e;
      }
    }
  }

  private final List<Host> hosts;
  private final boolean shuffled;

  /** Takes the URL as the driver has parsed it. */
  Hosts(Properties url, Login probe) {
    String[] names = requireNonNull(PGProperty.PG_HOST.getOrNull(url)).split(",", -1);
    String[] ports = requireNonNull(PGProperty.PG_PORT.getOrNull(url)).split(",", -1);
    hosts =
        IntStream.range(0, names.length)
            .mapToObj(i -> new Host(new HostSpec(names[i], Integer.parseInt(ports[i])), probe))
            .toList();
    shuffled = PGProperty.LOAD_BALANCE_HOSTS.getBoolean(url);
  }

  List<HostSpec> all() {
    return hosts.stream().map(host -> host.address).toList();
  }

  /** Returns a connection to a standby only if no primary answers. */
  Connection connect(Login login) throws SQLException {
    if (hosts.size() == 1) {
      return login.at(hosts.get(0).address);
    }
    Reached best = null;
    SQLException failure = null;
    for (Host host : inOrder()) {
      if (best != null && (best.rank() == WRITABLE || (best.rank() < STANDBY && host.silent))) {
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
    return best.connection();
  }

  private static Reached keepBetter(@Nullable Reached first, Reached second) {
    if (first == null) {
      return second;
    }
    boolean better = second.rank() < first.rank();
    Database.closeQuietly((better ? first : second).connection());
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
