package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * which must fall in a later turn. Redis keeps no history, so each connection is a new epoch.
 */
final class Tracking implements Follower.Session {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final byte[] INVALIDATE = "invalidate".getBytes(UTF_8);

  /** Counts of the commands that can replace values with no invalidation. */
  private static final Pattern SILENT_WRITES =
      Pattern.compile("cmdstat_(swapdb|replicaof|slaveof|failover|debug):calls=\\d+");

  private static final Pattern ALL_COMMANDS = Pattern.compile("total_commands_processed:(\\d+)");

  private final HostAndPort address;
  private final JedisClientConfig config;
  private final byte[] prefix;
  private final ChangeLog log;
  private @Nullable Connection connection;
  private @Nullable ServerRun run;
  private List<String> silentWrites = List.of();
  private long commands;

  Tracking(HostAndPort address, JedisClientConfig config, byte[] prefix, ChangeLog log) {
    this.address = address;
    this.config = config;
    this.prefix = prefix;
    this.log = log;
  }

  @Override
  public void start() {
    connection =
        new Connection(address, config) {
          {
            addPushConsumer(Tracking.this::onPush);
          }
        };
    run = RunId.in(send(Command.INFO, "server"));
    startAfresh();
    // Redis limits its buffer for a subscriber, but would let an ordinary client's grow for as
    // long as this process were paused. Nothing is published on the channel.
    send(Command.SUBSCRIBE, "tailblame:feed");
    connection.executeCommand(
        new CommandArguments(Command.CLIENT)
            .addObjects("TRACKING", "ON", "BCAST", "PREFIX")
            .add(prefix));
  }

  @Override
  public void catchUp() throws Refusal {
    String info = new String((byte[]) send(Command.INFO, "stats", "commandstats"), UTF_8);
    Role.requirePrimary(send(Command.HELLO));
    Matcher total = ALL_COMMANDS.matcher(info);
    if (!total.find() || !info.contains("cmdstat_")) {
      throw new Refusal("this Redis does not count its commands, so a SWAPDB would go unseen");
    }
    long commandsNow = Long.parseLong(total.group(1));
    List<String> silentNow =
        SILENT_WRITES.matcher(info).results().map(MatchResult::group).sorted().toList();
    // CONFIG RESETSTAT could hide one of them, but it lowers the total.
    if (!silentNow.equals(silentWrites) || commandsNow <= commands) {
      startAfresh();
    }
    silentWrites = silentNow;
    commands = commandsNow;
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
          log.append(Key.wrap(Arrays.copyOfRange(bytes, prefix.length, bytes.length)));
        }
      }
    } else {
      startAfresh(); // FLUSHALL and FLUSHDB name no keys.
    }
    return push;
  }

  private void startAfresh() {
    log.restartAt(requireNonNull(run).position(RANDOM.nextLong(), 0));
  }

  @Override
  public void close() {
    if (connection != null) {
      RedisLink.closeQuietly(connection);
    }
  }
}
