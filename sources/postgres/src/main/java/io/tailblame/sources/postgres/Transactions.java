package io.tailblame.sources.postgres;

import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;
import io.tailblame.sources.postgres.FetchConnection.Outdated;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.LinkSockets;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs read-only transactions as a new session of the user would, and connects again when its own
 * is outdated. Each takes one round trip, so no lock is held while this process is paused. For one
 * thread at a time.
 *
 * <p>The user's SQL is planned afresh each time, unless it is run under a {@link KeptPlan}.
 */
final class Transactions implements AutoCloseable {
  /** Every session of a pooler may be outdated, and each try replaces one. */
  private static final int MAX_TRIES = 100;

  private static final String UNSETTLED = "the user's default settings keep changing";

  /** How long the database may still work. */
  interface TimeLimit {
    int remainingMillis() throws Refusal;
  }

  /**
   * Where a transaction ran: its {@link Session#view}, and our slots that were being read.
   *
   * @param steady whether all its statements are known to have had that view
   * @param overlays none, unless they were asked for
   * @param asOfNanos it saw every write that the primary showed by then
   */
  record Server(
      String view,
      boolean steady,
      Overlays.Found overlays,
      List<Slot> activeSlots,
      long asOfNanos) {
    /** Returns the {@link CatalogSum} with which the view ends. */
    String sum() {
      return view.substring(view.lastIndexOf(' ') + 1);
    }

    /** Returns the same for a query whose plan was made earlier. */
    Server plannedAt(long nanos, boolean inThisView) {
      return new Server(view, inThisView, overlays, activeSlots, Math.min(nanos, asOfNanos));
    }

    boolean isFollowedAt(Position feed) {
      return steady && activeSlots.stream().anyMatch(slot -> slot.vouchesFor(feed, view));
    }
  }

  /** One that has ended, with the results of the caller's statements. */
  record Transaction(Server server, Results results) implements AutoCloseable {
    Transaction afterFirstResult() throws SQLException {
      var unused = results.next();
      return this;
    }

    @Override
    public void close() throws SQLException {
      results.close();
    }
  }

  private interface Attempt {
    Transaction run() throws SQLException, Refusal, Outdated;
  }

  private final AppSettings appSettings;
  private final Session session;
  private final Database database;
  private final Primary primary;
  private final LinkSockets sockets = LinkSockets.current();
  private final @Nullable Heartbeat heartbeat;
  private FetchConnection connection;

  /** Is null at a replica, whose heartbeat shows all that matters about which server it is. */
  private Primary.@Nullable Sighting reached;

  /** The last epoch for whose sake it looked for a new primary. */
  private long soughtEpoch;

  private long freshNanos = Job.NO_FRESH_READ;
  private boolean listsOverlays;

  Transactions(
      Database database, Session session, AppSettings appSettings, @Nullable Heartbeat heartbeat)
      throws SQLException, Refusal {
    this.heartbeat = heartbeat;
    this.appSettings = appSettings;
    this.session = session;
    this.database = database;
    primary = new Primary(database);
    connection = connect();
  }

  private FetchConnection connect() throws SQLException, Refusal {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      long beganNanos = Clock.SYSTEM.nanos();
      Connection opened = sockets.during(database::connectForFetches);
      try {
        reached = heartbeat == null ? primary.identify(opened, beganNanos) : null;
        FetchConnection ready = new FetchConnection(opened, session, appSettings, heartbeat);
        opened = null;
        return ready;
      } catch (Outdated e) {
        // The next may be given a newer session.
      } finally {
        Jdbc.closeQuietly(opened);
      }
    }
    throw new Refusal(UNSETTLED);
  }

  Transaction run(String statements, List<Object> parameters, TimeLimit limit)
      throws SQLException, Refusal {
    return run(
        () -> connection.run(statements, parameters, limit.remainingMillis(), listsOverlays));
  }

  /** Runs a query that reads the {@link KeptPlan#ARGUMENTS}. */
  Transaction runKept(String query, List<Object> arguments, KeptPlan.Need need, TimeLimit limit)
      throws SQLException, Refusal {
    return run(
        () -> connection.runKept(query, arguments, need, limit.remainingMillis(), listsOverlays));
  }

  boolean canKeepPlans() {
    return connection.isDirect();
  }

  private Transaction run(Attempt attempt) throws SQLException, Refusal {
    for (int tries = 0; tries < MAX_TRIES; tries++) {
      try {
        if (hasMoved(false)) {
          throw new Outdated();
        }
        Transaction ended = attempt.run();
        if (connection.sawReload() && hasMoved(true)) {
          throw new Outdated();
        }
        return ended;
      } catch (Outdated e) {
        reconnect();
      }
    }
    throw new Refusal(UNSETTLED);
  }

  private boolean hasMoved(boolean byANewLook) throws Refusal {
    if (reached == null) {
      return false;
    }
    try {
      if (byANewLook) {
        primary.watch.lookNow();
      }
      return primary.watch.checkMovedFrom(reached, freshNanos, connection::hearsKnock);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal("the fetch was interrupted");
    }
  }

  /** Has the next transactions run where the address led at this instant, or later. */
  void requirePrimaryAsOf(long nanos) {
    freshNanos = nanos;
  }

  /** Has the next transactions list their {@link Overlays}, if this feed could miss those. */
  void listOverlaysFor(@Nullable Position feed) {
    if (feed != null && FeedKind.of(feed) == FeedKind.POLLS_CATALOG) {
      // A feed in another cluster has no watched table here, and counts other transactions.
      listsOverlays |= reached == null || Slot.isOfRun(feed.epoch(), reached.run());
    }
  }

  /** Looks at once, for each epoch, if the feed has moved to another server than this. */
  void follow(Position feed) throws Refusal {
    if (reached != null
        && feed.epoch() != soughtEpoch
        && !Slot.isOfRun(feed.epoch(), reached.run())) {
      soughtEpoch = feed.epoch();
      if (hasMoved(true)) {
        reconnect();
      }
    }
  }

  boolean isLeftBehind() {
    return reached != null && primary.watch.hasMovedFrom(reached);
  }

  /** Nothing is at work by now, so a failure is a definite one. */
  private void reconnect() throws Refusal {
    connection.close();
    try {
      connection = connect();
    } catch (SQLException e) {
      throw new Refusal(Database.reasonFor(e));
    }
  }

  /** Returns whether the server found fault with a statement, and the connection can go on. */
  boolean blamesStatement(SQLException error) throws SQLException {
    return Database.isFromServer(error) && !Database.isOverload(error) && isOpen();
  }

  boolean isOpen() throws SQLException {
    return !connection.isClosed();
  }

  boolean alive() {
    return connection.alive();
  }

  @Override
  public void close() {
    connection.close();
  }
}
