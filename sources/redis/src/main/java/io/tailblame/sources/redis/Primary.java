package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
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
 * one, which cannot tell. So while any is open, a new connection asks once a second which process
 * it has reached.
 */
final class Primary {
  private static final long LOOK_EVERY_NANOS = SECONDS.toNanos(1);

  final HostAndPort address;
  final JedisClientConfig config;
  final NameWatch name;
  private final Lookout<RunId> reached = new Lookout<>(LOOK_EVERY_NANOS, this::look);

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
    RunId id = ask(connection);
    reached.saw(id, beganNanos);
    return id;
  }

  /** Returns whether a new connection reaches another primary than this one. */
  boolean hasMovedFrom(RunId id) {
    RunId latest = id.known() ? reached.latest() : null;
    return latest != null && latest.known() && !latest.equals(id);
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
    Connection connection = new Connection(address, config);
    try {
      return ask(connection);
    } finally {
      closeQuietly(connection);
    }
  }

  private static RunId ask(Connection connection) throws Refusal {
    connection.sendCommand(Command.HELLO);
    connection.sendCommand(Command.INFO, "server"); // A user that only fetches may be refused.
    List<Object> replies = connection.getMany(2);
    Role.requirePrimary(replies.get(0));
    return RunId.in(replies.get(1));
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
