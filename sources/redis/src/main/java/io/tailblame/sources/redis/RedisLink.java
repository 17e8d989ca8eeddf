package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisSocketFactory;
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
 * {@code MGET}. We read that reply ourselves, to pass over a value that there is no room for. At
 * one that is too large we hang up, and the rest of the keys go to another connection.
 */
final class RedisLink extends Connection implements FetchThreads.Link {
  private static final Object NO_EXPIRY = -1L;

  /** Stops the reading of a reply, just before a value that would take long to pass over. */
  private static final class TooLarge extends JedisConnectionException {
    final long length;

    TooLarge(long length) {
      super(Job.TOO_LARGE);
      this.length = length;
    }
  }

  /** What one source's links have in common. */
  private record Opening(Primary primary, String prefix, Allowance allowance, Suspects suspects) {
    RedisLink open() throws Refusal {
      long beganNanos = Clock.SYSTEM.nanos();
      return primary
          .login
          .open((sockets, config) -> new RedisLink(sockets, config, this, beganNanos))
          .identified();
    }
  }

  private final Opening opening;
  private final Primary primary;
  private final byte[] prefix;
  private final Allowance allowance;
  private final Suspects suspects;
  private final long openedNanos;
  private RunId id = new RunId("");
  private ServerRun run = id.run();
  private boolean expectingValues;

  private RedisLink(
      JedisSocketFactory sockets, JedisClientConfig config, Opening opening, long openedNanos) {
    super(sockets, config);
    this.opening = opening;
    this.primary = opening.primary();
    this.prefix = opening.prefix().getBytes(UTF_8);
    this.allowance = opening.allowance();
    this.suspects = opening.suspects();
    this.openedNanos = openedNanos;
  }

  /** Returns what opens one source's links. */
  static Callable<FetchThreads.Link> opener(Primary primary, String prefix, Allowance allowance) {
    return new Opening(primary, prefix, allowance, new Suspects())::open;
  }

  private RedisLink identified() throws Refusal {
    try {
      id = primary.identify(this, openedNanos);
    } catch (Refusal | JedisException e) {
      close();
      throw e;
    }
    run = id.run();
    return this;
  }

  private Object statistics() {
    setSoTimeout(RedisBackend.TIMEOUT_MILLIS);
    sendCommand(Command.INFO, "server", "stats", "errorstats");
    return getOne();
  }

  @Override
  public void fetch(Job job) throws Refusal, IOException, InterruptedException, Job.Unfinished {
    if (isBlind() && openedNanos < job.freshNanos()) {
      fetchOnNewLink(job);
      return;
    }
    try {
      if (primary.watch.checkMovedFrom(
              id, job.freshNanos(), new RefusalKnock(primary.login, this::statistics))
          || (isBlind() && !primary.admitBlindLink(openedNanos))) {
        throw new Job.Unfinished(job, job.items());
      }
    } catch (Refusal unchecked) {
      job.failAll(unchecked); // Throwing it would close a connection that may be irreplaceable.
      return;
    }
    List<Item> wanted = withoutOversized(job);
    if (primary.login.nodeId != null) {
      fetchEach(job, wanted);
    } else if (!wanted.isEmpty() && !tryFetch(job, wanted, wanted.size())) {
      for (int done = 0; done < wanted.size(); done++) {
        tryFetch(job, wanted.subList(done, wanted.size()), 1);
      }
    }
  }

  /**
   * Only a link that was opened after a fresh read came is sure to lead to the primary, if it
   * cannot ask.
   */
  private void fetchOnNewLink(Job job)
      throws Refusal, IOException, InterruptedException, Job.Unfinished {
    RedisLink link;
    try {
      link = opening.open();
    } catch (Refusal | JedisException e) {
      job.failAll(new Refusal(Fault.UNREACHED, Refusal.reasonFor(e)));
      return;
    }
    try (link) {
      link.fetch(job);
    }
  }

  /** Fails the suspects that are too large, and returns the other keys. */
  private List<Item> withoutOversized(Job job) throws Refusal {
    List<Item> doubted =
        job.items().stream().filter(item -> suspects.contains(item.key())).toList();
    if (doubted.isEmpty()) {
      return job.items();
    }
    setSoTimeout(job.remainingMillis());
    sendCommand(Command.HELLO);
    doubted.forEach(item -> sendCommand(Command.STRLEN, name(item.key())));
    List<Object> replies = getMany(1 + doubted.size());
    Role.requirePrimary(replies.get(0), primary.login);
    List<Item> wanted = new ArrayList<>(job.items());
    for (int i = 0; i < doubted.size(); i++) {
      if (replies.get(1 + i) instanceof Long length && length > Value.MAX_BYTES) {
        doubted.get(i).fail(Job.TOO_LARGE);
        wanted.remove(doubted.get(i));
      }
    }
    return wanted;
  }

  /**
   * Fetches the first {@code count} of the keys that are left. Returns false, with none of them
   * ended, if there are several and the user may not read one.
   */
  private boolean tryFetch(Job job, List<Item> left, int count)
      throws Refusal, IOException, Job.Unfinished {
    List<Item> items = left.subList(0, count);
    setSoTimeout(job.remainingMillis());
    byte[][] names = items.stream().map(item -> name(item.key())).toArray(byte[][]::new);
    // Only a feed can keep a value past its expiry.
    boolean renewable = items.stream().anyMatch(item -> item.batch().mayBeRenewed());
    sendCommand(Command.HELLO);
    if (renewable) {
      for (byte[] name : names) {
        sendCommand(Command.PTTL, name);
      }
    }
    sendCommand(Command.MGET, names);
    List<Object> replies = getMany(renewable ? 1 + names.length : 1);
    Role.requirePrimary(replies.get(0), primary.login);
    RedisInputStream in;
    try {
      in = openValues();
    } catch (JedisDataException e) {
      boolean aboutOneKey = String.valueOf(e.getMessage()).matches("NOPERM .*\\bkeys?\\b.*");
      if (aboutOneKey && count > 1) {
        return false;
      }
      items.forEach(item -> item.fail(Errors.refusalFor(e)));
      return true;
    }
    for (int i = 0; i < count; i++) {
      take(job, left.subList(i, left.size()), in, renewable ? replies.get(1 + i) : NO_EXPIRY);
    }
    return true;
  }

  /** A cluster takes no command for keys of several slots, so each key has its own, all at once. */
  private void fetchEach(Job job, List<Item> items) throws Refusal, IOException, Job.Unfinished {
    setSoTimeout(job.remainingMillis());
    sendCommand(Command.HELLO);
    boolean renewable = items.stream().anyMatch(item -> item.batch().mayBeRenewed());
    for (Item item : items) {
      if (renewable) {
        sendFor(item, Command.PTTL);
      }
      sendFor(item, Command.MGET);
    }
    Role.requirePrimary(getMany(1).get(0), primary.login);
    for (int i = 0; i < items.size(); i++) {
      int askings = isAsking(items.get(i)) ? 1 : 0;
      List<Object> replies = getMany(renewable ? 2 * askings + 1 : askings);
      try {
        take(
            job,
            items.subList(i, items.size()),
            openValues(),
            renewable ? replies.get(askings) : NO_EXPIRY);
      } catch (JedisDataException e) {
        items.get(i).fail(Errors.refusalFor(e));
      }
    }
  }

  private void sendFor(Item item, Command command) {
    if (isAsking(item)) {
      sendCommand(Command.ASKING);
    }
    sendCommand(command, name(item.key()));
  }

  private static boolean isAsking(Item item) {
    return item.batch() instanceof ClusterFetch.ShardBatch part && part.asking;
  }

  /** Reads the value of the first of the keys that are left. */
  private void take(Job job, List<Item> left, RedisInputStream in, Object ttlReply)
      throws IOException, Job.Unfinished {
    Item item = left.get(0);
    try {
      readValue(in, allowance, value -> answer(item, value, ttlReply));
    } catch (Refusal e) {
      item.fail(e);
    } catch (TooLarge e) {
      item.fail(Job.TOO_LARGE);
      if (suspects.contains(item.key())) { // This user may not ask its length.
        BulkStrings.skip(in, e.length);
      } else {
        left.forEach(each -> suspects.add(each.key()));
        throw new Job.Unfinished(job, left.subList(1, left.size()));
      }
    }
  }

  private void answer(Item item, Value value, Object ttlReply) {
    suspects.clear(item.key());
    if (ttlReply instanceof JedisDataException error) {
      item.fail(Errors.refusalFor(error));
    } else if (straysFrom(item.batch().notBefore())) {
      item.answer(value, false);
    } else if (ttlReply instanceof Long millis && millis >= 0) {
      item.batch().answerExpiring(item.index(), value, WallClock.surelyLastsNanos(millis));
    } else {
      item.answer(value);
    }
  }

  private byte[] name(Key key) {
    return name(prefix, key);
  }

  static byte[] name(byte[] prefix, Key key) {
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
    if (in.peek(Protocol.UNDERSCORE_BYTE)) {
      in.readByte();
      in.readNullCrLf();
      taker.accept(Value.NOT_FOUND);
      return;
    }
    long length = BulkStrings.readLength(in);
    if (length > Value.MAX_BYTES) {
      throw new TooLarge(length);
    }
    if (!allowance.tryTake(length)) {
      BulkStrings.skip(in, length);
      throw new Refusal(Allowance.NO_ROOM);
    }
    try {
      taker.accept(Value.wrap(BulkStrings.read(in, (int) length)));
    } finally {
      allowance.giveBack(length);
    }
  }

  @Override
  public boolean straysFrom(@Nullable Position feed) {
    return run.isForeign(feed);
  }

  @Override
  public boolean isLeftBehind() {
    return primary.watch.hasMovedFrom(id);
  }

  @Override
  public boolean isBlind() {
    return !id.isKnown();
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
    Primary.closeQuietly(this);
  }
}
