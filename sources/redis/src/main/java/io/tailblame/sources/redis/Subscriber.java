package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Connection;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisSocketFactory;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.PushConsumerChain;
import redis.clients.jedis.exceptions.JedisBusyException;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.RedisInputStream;

/**
 * A connection that hears Redis's invalidations. For one thread at a time.
 *
 * <p>We read those ourselves, a key at a time, since one message can name millions.
 *
 * <p>Redis keeps no history, so losing this connection drops every entry, while waiting costs
 * nothing: a late round only gives no evidence. So it waits out a stall, unless a new connection
 * shows that Redis itself is well.
 */
final class Subscriber extends Connection {
  private static final String CHANNEL = "tailblame:feed";
  private static final byte[] INVALIDATE = "invalidate".getBytes(UTF_8);
  private static final long LONGEST_STALL_NANOS = SECONDS.toNanos(60);
  private static final long BUSY_PAUSE_MILLIS = 100;

  private final Primary primary;
  private final byte[] prefix;

  /** Null until it listens. Jedis reads its first replies from inside its constructor. */
  private @Nullable Supplier<Heard> round;

  Subscriber(JedisSocketFactory sockets, JedisClientConfig config, Primary primary, byte[] prefix) {
    super(sockets, config);
    this.primary = primary;
    this.prefix = prefix;
  }

  /** From now on, adds the keys that change to the round that is current. */
  void listen(Supplier<Heard> current) {
    round = current;
    // Redis limits its buffer for a subscriber, but would let an ordinary client's grow for as
    // long as this process were paused. Nothing is published on the channel.
    sendCommand(Command.SUBSCRIBE, CHANNEL);
    executeCommand(
        new CommandArguments(Command.CLIENT)
            .addObjects("TRACKING", "ON", "BCAST", "PREFIX")
            .add(prefix));
  }

  /** Returns how many feeds of any process read this Redis, if it will tell this user. */
  OptionalLong countFeeds() throws InterruptedException {
    try {
      return send(Command.PUBSUB, "NUMSUB", CHANNEL) instanceof List<?> reply
              && reply.size() == 2
              && reply.get(1) instanceof Long count
          ? OptionalLong.of(count)
          : OptionalLong.empty();
    } catch (JedisDataException e) {
      return OptionalLong.empty();
    }
  }

  /** Returns a command's reply, and has heard every invalidation that came before it. */
  Object send(Command command, String... arguments) throws InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + LONGEST_STALL_NANOS;
    while (true) {
      try {
        return executeCommand(new CommandArguments(command).addObjects((Object[]) arguments));
      } catch (JedisBusyException e) { // A long script is running.
        if (Clock.SYSTEM.nanos() > giveUpNanos) {
          throw e;
        }
        Thread.sleep(BUSY_PAUSE_MILLIS);
      }
    }
  }

  @Override
  protected Object protocolRead(RedisInputStream in, PushConsumerChain pushes) {
    while (round != null && awaitsPush(in)) {
      try {
        readPush(in, pushes, round.get());
      } catch (IOException e) {
        throw new JedisConnectionException(e);
      }
    }
    return super.protocolRead(in, pushes);
  }

  /** Waits for the next message to begin, and returns whether it is a push. */
  private boolean awaitsPush(RedisInputStream in) {
    long giveUpNanos = Clock.SYSTEM.nanos() + LONGEST_STALL_NANOS;
    boolean othersAnswered = false;
    while (true) {
      try {
        return in.peek(Protocol.GREATER_THAN_BYTE);
      } catch (JedisConnectionException e) {
        if (!(e.getCause() instanceof SocketTimeoutException)
            || othersAnswered
            || Thread.currentThread().isInterrupted()
            || Clock.SYSTEM.nanos() > giveUpNanos) {
          throw e;
        }
        othersAnswered = primary.answers();
      }
    }
  }

  private void readPush(RedisInputStream in, PushConsumerChain pushes, Heard heard)
      throws IOException {
    in.readByte();
    int parts = in.readIntCrLf();
    if (!Arrays.equals((byte[]) Protocol.read(in, pushes), INVALIDATE)) {
      for (int part = 1; part < parts; part++) {
        Protocol.read(in, pushes);
      }
    } else if (in.peek(Protocol.ASTERISK_BYTE)) {
      in.readByte();
      for (long left = in.readLongCrLf(); left > 0; left--) {
        readKey(in, heard);
      }
    } else {
      Protocol.read(in, pushes);
      heard.addEverything(Tracking.ranSilently("flushall or flushdb"));
    }
  }

  private void readKey(RedisInputStream in, Heard heard) throws IOException {
    long length = BulkStrings.readLength(in);
    if (length - prefix.length > Key.MAX_BYTES) {
      BulkStrings.skip(in, length);
    } else {
      byte[] name = BulkStrings.read(in, (int) length);
      heard.add(Key.wrap(Arrays.copyOfRange(name, prefix.length, name.length)));
    }
  }

  @Override
  public void close() {
    Primary.closeQuietly(this);
  }
}
