package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.lang.ref.WeakReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The primary that a URL leads to now. Any thread may call it.
 *
 * <p>A proxy or a floating address can move to a new primary and leave open connections on the old
 * one, which cannot tell. So while any is open, a new connection keeps asking which server it has
 * reached. The backends of one URL and login share those connections.
 */
final class Primary {
  private static final long FEEDS_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(250);
  private static final long FETCHES_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(1000);
  private static final Map<Long, WeakReference<Primary>> BY_LOGIN = new HashMap<>();

  /** The {@linkplain #run run} of the server that a connection begun then reached. */
  record Sighting(String run, long beganNanos) {
    private Sighting orNewer(@Nullable Sighting other) {
      return other != null && other.beganNanos - beganNanos > 0 ? other : this;
    }
  }

  private final Database database;
  private final Lookout<Sighting> forFeeds = new Lookout<>(FEEDS_LOOK_EVERY_NANOS, this::look);
  private final Lookout<Sighting> forFetches = new Lookout<>(FETCHES_LOOK_EVERY_NANOS, this::look);

  private Primary(Database database) {
    this.database = database;
  }

  static synchronized Primary of(Database database) {
    BY_LOGIN.values().removeIf(known -> known.refersTo(null));
    WeakReference<Primary> known = BY_LOGIN.get(database.loginHash());
    Primary primary = known == null ? null : known.get();
    if (primary == null) {
      primary = new Primary(database);
      BY_LOGIN.put(database.loginHash(), new WeakReference<>(primary));
    }
    return primary;
  }

  /** Names this run of a server. A restore or a failover always leads to another. */
  static String run(Connection connection) throws SQLException {
    return Database.ask(connection, "SELECT extract(epoch FROM pg_postmaster_start_time())");
  }

  /** Identifies the server behind a connection that began to open at that instant, if a primary. */
  Sighting identify(Connection connection, long beganNanos) throws SQLException, Refusal {
    if (Database.ask(connection, "SELECT pg_is_in_recovery()").equals("t")) {
      throw new Refusal(Database.STANDBY);
    }
    Sighting sighting = new Sighting(run(connection), beganNanos);
    forFeeds.saw(sighting, beganNanos);
    forFetches.saw(sighting, beganNanos);
    return sighting;
  }

  /** Returns, at once, the latest sighting, which may be the feed's own. */
  Sighting latestSince(Sighting own) {
    return own.orNewer(forFeeds.latest());
  }

  /** Returns whether a connection that fetches has been left on an old primary. */
  boolean hasMovedFrom(Sighting own) {
    return !own.orNewer(forFetches.latest()).run().equals(own.run());
  }

  private Sighting look() throws SQLException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    try (Connection connection = database.connect()) {
      return identify(connection, beganNanos);
    }
  }
}
