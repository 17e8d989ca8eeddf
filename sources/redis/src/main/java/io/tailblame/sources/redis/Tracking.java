package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.PushConsumerContext;

/**
 * One connection's reading of Redis's broadcast invalidations.
 *
 * <p>Broadcasts do not depend on who read what, so the connections that fetch may come and go.
 * Redis sends them at the end of a turn of its event loop, where a reply from the same turn can be
 * ahead of them. So a round is dated from before its first request, and ends with a second request,
 * which must fall in a later turn.
 *
 * <p>A round's offset is Redis's count of commands at its first request. That orders the rounds of
 * all connections to one process, so they share an epoch, and a reader can move between relays. An
 * invalidation that comes after the count was read may be from either side of it, so the next round
 * has it too. Once the count has been reset it orders nothing, and each connection has its own
 * epoch.
 */
final class Tracking implements Follower.Session {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final byte[] INVALIDATE = "invalidate".getBytes(UTF_8);

  /** The invalidations that have come since the count was last read. */
  private static final class Heard {
    final Set<Key> keys = new HashSet<>();
    boolean flush;
  }

  private final HostAndPort address;
  private final JedisClientConfig config;
  private final byte[] prefix;
  private final ChangeLog log;
  private @Nullable Connection connection;
  private @Nullable RunId runId;
  private @Nullable Statistics last;
  private long history;
  private Heard heard = new Heard();

  Tracking(HostAndPort address, JedisClientConfig config, byte[] prefix, ChangeLog log) {
    this.address = address;
    this.config = config;
    this.prefix = prefix;
    this.log = log;
  }

  @Override
  public void start() throws Refusal {
    connection =
        new Connection(address, config) {
          {
            addPushConsumer(Tracking.this::onPush);
          }
        };
    runId = RunId.in(send(Command.INFO, "server"));
    history = Key.of(runId.text()).hash();
    // Redis limits its buffer for a subscriber, but would let an ordinary client's grow for as
    // long as this process were paused. Nothing is published on the channel.
    send(Command.SUBSCRIBE, "tailblame:feed");
    connection.executeCommand(
        new CommandArguments(Command.CLIENT)
            .addObjects("TRACKING", "ON", "BCAST", "PREFIX")
            .add(prefix));
    catchUp();
  }

  @Override
  public void catchUp() throws Refusal {
    Statistics now =
        Statistics.in(new String((byte[]) send(Command.INFO, "stats", "commandstats"), UTF_8));
    Heard earlier = heard;
    heard = new Heard();
    Role.requirePrimary(send(Command.HELLO));
    if (last == null ? now.wasReset() : now.resetSince(last)) {
      history = RANDOM.nextLong();
    }
    Position end = requireNonNull(runId).run().position(history, now.commands());
    String gap = gapBefore(now, earlier.flush || heard.flush);
    if (gap == null) {
      earlier.keys.addAll(heard.keys);
      log.append(end.offset(), earlier.keys);
    } else {
      log.restartAt(end, gap);
    }
    last = now;
  }

  /** Returns why any key may have changed since the last round, or null if all were named. */
  private @Nullable String gapBefore(Statistics now, boolean flushed) {
    if (last == null) {
      return "it had to connect again, and Redis keeps no history. Run two relays, and restart one"
          + " at a time";
    }
    if (now.resetSince(last)) {
      return "CONFIG RESETSTAT could have hidden a command that names no keys";
    }
    String silent = flushed ? "flushall or flushdb" : now.silentWriteSince(last);
    return silent == null
        ? null
        : "Redis ran "
            + silent
            + ", which can change a key without naming it. If that is common,"
            + " run it on another Redis";
  }

  private Object send(Command command, String... arguments) {
    return requireNonNull(connection)
        .executeCommand(new CommandArguments(command).addObjects((Object[]) arguments));
  }

  private PushConsumerContext onPush(PushConsumerContext push) {
    if (!Arrays.equals(push.getMessage().getType(), INVALIDATE)) {
      return push;
    }
    if (push.getMessage().getContent().get(1) instanceof List<?> names) {
      for (Object name : names) {
        byte[] bytes = (byte[]) name;
        if (bytes.length - prefix.length <= Key.MAX_BYTES) {
          heard.keys.add(Key.wrap(Arrays.copyOfRange(bytes, prefix.length, bytes.length)));
        }
      }
    } else {
      heard.flush = true; // FLUSHALL and FLUSHDB name no keys.
    }
    return push;
  }

  @Override
  public void close() {
    if (connection != null) {
      RedisLink.closeQuietly(connection);
    }
  }
}
