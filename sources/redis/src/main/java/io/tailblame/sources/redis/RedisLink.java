package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Position;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.PushConsumerChain;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.util.RedisInputStream;

/**
 * A connection that fetches. For one thread at a time.
 *
 * <p>One round trip carries {@code HELLO}, since a primary can be demoted under an open connection;
 * a {@code PTTL} for each key, since Redis may announce an expiry long after it happened; and the
 * {@code MGET}. We read that reply ourselves, to pass over a value that there is no room for.
 */
final class RedisLink extends Connection implements FetchThreads.Link {
  private static final Object NO_EXPIRY = -1L;

  private final byte[] prefix;
  private final Allowance allowance;
  private final ServerRun run;
  private boolean expectingValues;

  RedisLink(HostAndPort address, JedisClientConfig config, byte[] prefix, Allowance allowance) {
    super(address, config);
    this.prefix = prefix;
    this.allowance = allowance;
    try {
      sendCommand(Command.INFO, "server");
      run = RunId.in(getMany(1).get(0)).run(); // A user that only fetches may be refused.
    } catch (JedisException e) {
      close();
      throw e;
    }
  }

  @Override
  public void fetch(Job job) throws Refusal, IOException {
    fetch(job, job.items());
  }

  private void fetch(Job job, List<Item> items) throws Refusal, IOException {
    setSoTimeout(job.remainingMillis());
    byte[][] names = items.stream().map(item -> name(item.key())).toArray(byte[][]::new);
    // Only a feed can keep a value past its expiry.
    boolean renewable = items.stream().anyMatch(item -> item.batch().notBefore() != null);
    sendCommand(Command.HELLO);
    if (renewable) {
      for (byte[] name : names) {
        sendCommand(Command.PTTL, name);
      }
    }
    sendCommand(Command.MGET, names);
    List<Object> replies = getMany(renewable ? 1 + names.length : 1);
    Role.requirePrimary(replies.get(0));
    RedisInputStream in;
    try {
      in = openValues();
    } catch (JedisDataException e) {
      boolean aboutOneKey = String.valueOf(e.getMessage()).matches("NOPERM .*\\bkeys?\\b.*");
      for (Item item : items) {
        if (aboutOneKey && items.size() > 1) {
          fetch(job, List.of(item));
        } else {
          item.fail("Redis answered: " + e.getMessage());
        }
      }
      return;
    }
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      Object ttlReply = renewable ? replies.get(1 + i) : NO_EXPIRY;
      try {
        readValue(in, allowance, value -> answer(item, value, ttlReply));
      } catch (Refusal e) {
        item.fail(Refusal.reasonFor(e));
      }
    }
  }

  private void answer(Item item, Value value, Object ttlReply) {
    if (ttlReply instanceof JedisDataException error) {
      item.fail("Redis answered: " + error.getMessage());
    } else if (straysFrom(item.batch().notBefore())) {
      item.answer(value, false);
    } else if (ttlReply instanceof Long millis && millis >= 0) {
      item.batch().answerExpiring(item.index(), value, MILLISECONDS.toNanos(millis));
    } else {
      item.answer(value);
    }
  }

  private byte[] name(Key key) {
    byte[] name = Arrays.copyOf(prefix, prefix.length + key.length());
    System.arraycopy(key.array(), key.offset(), name, prefix.length, key.length());
    return name;
  }

  /** Returns the stream, placed at the first value of the reply to {@code MGET}. */
  private RedisInputStream openValues() {
    expectingValues = true;
    try {
      return (RedisInputStream) getOne();
    } finally {
      expectingValues = false;
    }
  }

  @Override
  protected Object protocolRead(RedisInputStream in, PushConsumerChain pushes) {
    if (!expectingValues || !in.peek(Protocol.ASTERISK_BYTE)) {
      return super.protocolRead(in, pushes);
    }
    in.readLineBytes();
    return in;
  }

  /** Hands over the next value, or else reads past it and refuses it. */
  static void readValue(RedisInputStream in, Allowance allowance, Consumer<Value> taker)
      throws IOException, Refusal {
    byte type = in.readByte();
    if (type == Protocol.UNDERSCORE_BYTE) {
      in.readNullCrLf();
      taker.accept(Value.NOT_FOUND);
      return;
    }
    if (type != Protocol.DOLLAR_BYTE) {
      throw new JedisConnectionException("the reply to MGET holds something other than strings");
    }
    long length = in.readLongCrLf();
    if (length < 0) {
      throw new JedisConnectionException("the reply to MGET holds a negative length");
    }
    if (length > Value.MAX_BYTES || !allowance.tryTake(length)) {
      read(in, length, new byte[Allowance.SMALL_BYTES]);
      throw new Refusal(length > Value.MAX_BYTES ? Job.TOO_LARGE : Allowance.NO_ROOM);
    }
    try {
      taker.accept(Value.wrap(read(in, length, new byte[(int) length])));
    } finally {
      allowance.giveBack(length);
    }
  }

  /** Reads a string and its line end. A buffer that is too short is written over and over. */
  private static byte[] read(RedisInputStream in, long length, byte[] buffer) throws IOException {
    for (long left = length; left > 0; ) {
      left -= in.readNBytes(buffer, 0, (int) Math.min(left, buffer.length));
    }
    in.readNullCrLf();
    return buffer;
  }

  @Override
  public boolean straysFrom(@Nullable Position feed) {
    return run.isForeign(feed);
  }

  @Override
  public boolean alive() {
    try {
      setSoTimeout(RedisBackend.TIMEOUT_MILLIS);
      return ping();
    } catch (JedisException e) {
      return false;
    }
  }

  @Override
  public void close() {
    closeQuietly(this);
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
