package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.PrimaryWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/** The primary that a URL leads to now, as its {@link PrimaryWatch} finds. Thread-safe. */
final class Primary implements PrimaryWatch.Login<Primary.Sighting> {
  private static final Shared<PrimaryWatch.Sightings<Sighting>> SIGHTINGS = new Shared<>();
  private static final long SLOW_LOGIN_NANOS = MILLISECONDS.toNanos(500);

  /**
   * What a connection reached.
   *
   * @param dateStyle the server's own, unless through a pooler. The driver fixes it as it logs in,
   *     so only a new connection shows that a reload has changed it.
   */
  record Sighting(String run, String dateStyle) {}

  final PrimaryWatch<Sighting> watch;
  private final Database database;
  private final AtomicInteger knocking = new AtomicInteger();
  private volatile boolean lastKnockWasHeard;

  Primary(Database database) {
    this.database = database;
    watch = new PrimaryWatch<>(SIGHTINGS, database.loginHash(), this);
  }

  /** Identifies the server behind a connection that began to open then, if it is the primary. */
  Sighting identify(Connection connection, long beganNanos) throws SQLException, Refusal {
    Standing standing = Standing.of(connection);
    database.requirePrimary(connection, standing);
    Sighting sighting = new Sighting(standing.run(), standing.dateStyle());
    watch.saw(sighting, beganNanos);
    return sighting;
  }

  /** Throws if a feed's connection has been left behind. It starts a look, if one is due. */
  void requireFeedAt(Sighting own) throws Refusal {
    if (watch.hasLeftFeedAt(own)) {
      throw new Refusal("new connections now reach another primary, or get another DateStyle");
    }
  }

  /** Ends a feed's round. */
  void checkRound(Connection connection, Sighting own, long beganNanos)
      throws Refusal, InterruptedException {
    watch.checkRound(own, beganNanos, new CancelKnock(connection));
    requireFeedAt(own);
  }

  @Override
  public Sighting look() throws SQLException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    try (Connection connection = database.connect()) {
      Sighting found = identify(connection, beganNanos);
      long tookNanos = Clock.SYSTEM.nanos() - beganNanos;
      if (tookNanos > SLOW_LOGIN_NANOS && knocksCheaply()) {
        knockAfterSlowLogin(connection, found, tookNanos);
      }
      return found;
    }
  }

  /**
   * A login shows where the address led six or seven round trips ago, which leaves little of a
   * lease at a distant primary. A knock on the same connection shows where it led three ago.
   *
   * <p>A login is also slow if the server is overloaded. A knock then comes too late, and costs
   * that server a process and a session. So knocks overlap only while they are being heard.
   */
  private void knockAfterSlowLogin(Connection connection, Sighting found, long tookNanos) {
    boolean overlaps = knocking.getAndIncrement() > 0;
    try {
      if (overlaps && !lastKnockWasHeard) {
        return;
      }
      lastKnockWasHeard =
          new CancelKnock(connection)
              .isHeardWithin(tookNanos, beganNanos -> watch.heard(found, beganNanos));
    } catch (SQLException | CompletionException e) {
      lastKnockWasHeard = false; // What the login showed still stands.
    } finally {
      knocking.decrementAndGet();
    }
  }

  @Override
  public boolean wasRefused(Exception failure) {
    return failure instanceof SQLException error && Database.isFromServer(error);
  }

  /** A knock goes to one host, so it would not find that another has taken over. */
  @Override
  public boolean knocksCheaply() {
    return database.hasOneHost();
  }

  @Override
  public String toString() {
    return database.toString();
  }
}
