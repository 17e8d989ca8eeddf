package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.List;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisException;

/**
 * The Redis that an address leads to now. Any thread may call it.
 *
 * <p>A proxy or a floating address can move to a new primary and leave open connections on the old
 * one, which cannot tell. So while any is open, a new connection keeps asking which process it has
 * reached. The backends of one address and login share those connections.
 *
 * <p>A user that may not ask can follow a move only by reconnecting, so its links are {@linkplain
 * io.tailblame.sources.support.FetchThreads.Link#isBlind blind}.
 */
final class Primary {
  /** Less than a round, whose evidence would otherwise be too old for the longest deadline. */
  private static final long FEEDS_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(60);

  private static final long FETCHES_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(900);
  private static final long BLIND_LINK_NANOS = MILLISECONDS.toNanos(500);

  final HostAndPort address;
  final JedisClientConfig config;
  final NameWatch name;
  private final Lookout<RunId> forFeeds = new Lookout<>(FEEDS_LOOK_EVERY_NANOS, this::look);
  private final Lookout<RunId> forFetches = new Lookout<>(FETCHES_LOOK_EVERY_NANOS, this::look);

  /** Whether the last connection was not told the process. */
  private volatile boolean blind;

  Primary(HostAndPort address, JedisClientConfig config) {
    this(address, config, new NameWatch(address.getHost()));
  }

  Primary(HostAndPort address, JedisClientConfig config, NameWatch name) {
    this.name = name;
    this.address = address;
    this.config = config;
  }

  /** Returns the process behind a connection that began to open at that instant, if a primary. */
  RunId identify(Connection connection, long beganNanos) throws Refusal {
    connection.sendCommand(Command.HELLO);
    connection.sendCommand(Command.INFO, "server"); // A user that only fetches may be refused.
    List<Object> replies = connection.getMany(2);
    Role.requirePrimary(replies.get(0));
    RunId id = RunId.in(replies.get(1));
    blind = !id.isKnown();
    forFeeds.saw(id, beganNanos);
    forFetches.saw(id, beganNanos);
    return id;
  }

  /** Waits for the look that goes with a feed's round. See {@link Lookout#checkRound}. */
  long checkRound(long beganNanos) throws InterruptedException {
    return forFeeds.checkRound(beganNanos);
  }

  /** Returns, at once, whether a feed's connection has been left behind. */
  boolean hasLeftFeedAt(RunId own) {
    return !own.equals(forFeeds.latest());
  }

  /** Returns whether a look that is recent enough for a fetch has reached another process. */
  boolean checkMovedFrom(RunId own) throws InterruptedException {
    forFetches.checkSince(Clock.SYSTEM.nanos() - Lookout.LASTS_NANOS);
    return hasMovedFrom(own);
  }

  /** Returns the same at once, by the latest look. */
  boolean hasMovedFrom(RunId own) {
    return !own.equals(forFetches.latest());
  }

  /** See {@link Lookout#doubts}. A blind fetch is only as good as its connection's opening. */
  boolean doubts(long fetchedNanos) {
    return forFetches.doubts(fetchedNanos)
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

  private RunId look() throws Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    Connection connection = new Connection(address, config);
    try {
      return identify(connection, beganNanos);
    } finally {
      closeQuietly(connection);
    }
  }

  /** Closes the socket without the flush that could block or throw. */
  static void closeQuietly(Connection connection) {
    try {
      connection.forceDisconnect();
    } catch (IOException e) {
      // The socket is gone either way.
    }
  }
}
