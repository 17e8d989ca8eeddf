package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.PrimaryWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisException;

/**
 * The Redis that an address leads to now, as its {@link PrimaryWatch} finds. Any thread may call
 * it.
 *
 * <p>A user that may not ask which Redis it has reached can follow a move only by reconnecting, so
 * its links are {@linkplain io.tailblame.sources.support.FetchThreads.Link#isBlind blind}.
 */
final class Primary implements PrimaryWatch.Login<RunId>, FetchThreads.Moves {
  /** A blind link is usually replaced by this age. */
  private static final long BLIND_LINK_NANOS = MILLISECONDS.toNanos(600);

  private static final Shared<PrimaryWatch.Sightings<RunId>> SIGHTINGS = new Shared<>();

  final RedisLogin login;
  final PrimaryWatch<RunId> watch;

  /** Whether the last connection was not told the process. */
  private volatile boolean blind;

  /** When a blind link last fetched though it was overdue for replacement. */
  private volatile long overdueNanos = Long.MIN_VALUE;

  Primary(RedisLogin login) {
    this.login = login;
    watch =
        new PrimaryWatch<>(
            SIGHTINGS,
            Arrays.asList(login.address, login.database, login.user, login.nodeId),
            this);
  }

  /** Returns the process behind a connection that began to open at that instant, if a primary. */
  RunId identify(Connection connection, long beganNanos) throws Refusal {
    connection.sendCommand(Command.HELLO, "3", "SETNAME", "tailblame");
    connection.sendCommand(Command.INFO, "server"); // A user that only fetches may be refused.
    List<Object> replies = connection.getMany(2);
    Role.requirePrimary(replies.get(0), login);
    login.requireItsNode(connection);
    RunId id = RunId.in(replies.get(1));
    blind = !id.isKnown();
    watch.saw(id, beganNanos);
    return id;
  }

  /** Returns whether a blind link may fetch now. It is only as good as its own opening. */
  boolean admitBlindLink(long openedNanos) {
    long nowNanos = Clock.SYSTEM.nanos();
    if (nowNanos - openedNanos > BLIND_LINK_NANOS) {
      overdueNanos = nowNanos;
    }
    return openedNanos >= Lookout.earliestWithin(Lookout.LASTS_NANOS);
  }

  @Override
  public long settledNanos() {
    return watch.settledNanos();
  }

  @Override
  public @Nullable String serverRun() {
    return watch.serverRun();
  }

  @Override
  public long checkedNanos() {
    return watch.checkedNanos();
  }

  @Override
  public long uncheckedSinceNanos() {
    return watch.uncheckedSinceNanos();
  }

  @Override
  public boolean doubts(long fetchedNanos) {
    return watch.doubts(fetchedNanos)
        || fetchedNanos <= overdueNanos
        || (blind && Clock.SYSTEM.nanos() - fetchedNanos > Lookout.LASTS_NANOS - BLIND_LINK_NANOS);
  }

  /** Returns whether a new connection gets an answer, and waits a bounded time. */
  boolean answers() {
    try {
      var unused = look();
      return true;
    } catch (Refusal | JedisException e) {
      return false;
    }
  }

  @Override
  public RunId look() throws Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    Connection connection = login.open(Connection::new);
    try {
      return identify(connection, beganNanos);
    } finally {
      closeQuietly(connection);
    }
  }

  /** A full Redis hangs up at once, so its reason is often lost. */
  @Override
  public boolean wasRefused(Exception failure) {
    return failure instanceof JedisException
        && !(failure.getCause() instanceof SocketTimeoutException)
        && !(failure instanceof RedisLogin.Unreached);
  }

  /** Closes the socket without the flush that could block or throw. */
  static void closeQuietly(Connection connection) {
    try {
      connection.forceDisconnect();
    } catch (IOException e) {
      // The socket is gone either way.
    }
  }

  @Override
  public String toString() {
    return login.toString();
  }
}
