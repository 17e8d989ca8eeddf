package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol.Command;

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

  private final Primary primary;
  private final byte[] prefix;
  private final ChangeLog log;
  private final Allowance allowance;
  private final Headroom headroom;
  private final Clock clock;
  private final WallClock redisClock = new WallClock();
  private @Nullable Subscriber connection;
  private @Nullable KeyRights rights;
  private @Nullable RunId runId;
  private @Nullable Statistics last;
  private long history;

  /** The invalidations that have come since the count was last read. */
  private Heard heard;

  Tracking(
      Primary primary,
      byte[] prefix,
      ChangeLog log,
      Allowance allowance,
      Headroom headroom,
      Clock clock) {
    this.primary = primary;
    this.prefix = prefix;
    this.log = log;
    this.allowance = allowance;
    this.headroom = headroom;
    this.clock = clock;
    heard = new Heard(allowance);
  }

  @Override
  public void start() throws Refusal, InterruptedException {
    headroom.awaitTurn();
    long beganNanos = Clock.SYSTEM.nanos();
    connection =
        primary.login.open((sockets, config) -> new Subscriber(sockets, config, primary, prefix));
    runId = primary.identify(connection, beganNanos);
    if (!runId.isKnown()) {
      throw new Refusal("Redis does not answer INFO for this user; allow it +info");
    }
    history = Key.of(runId.text()).hash();
    rights = new KeyRights(connection, primary.login.user, prefix);
    headroom.requireRoomToStart(connection);
    connection.listen(() -> heard);
    catchUp();
  }

  @Override
  public void catchUp() throws Refusal, InterruptedException {
    Subscriber redis = requireNonNull(connection);
    long beganNanos = Clock.SYSTEM.nanos();
    requireSamePrimary(); // This also starts a look, if one is due.
    long sentNanos = clock.nanos();
    byte[] info =
        (byte[])
            redis.send(
                Command.INFO, "server", "stats", "commandstats", "memory", "clients", "keyspace");
    long answeredNanos = clock.nanos();
    String report = new String(info, UTF_8);
    Statistics now = Statistics.in(report);
    Heard earlier = heard;
    heard = new Heard(allowance);
    try {
      headroom.requireRoomToStay(report, redis, answeredNanos);
      checkRights(now, earlier);
      Role.requirePrimary(redis.send(Command.HELLO), primary.login);
      if (redisClock.hasJumped(now.timeMicros(), sentNanos, answeredNanos)) {
        earlier.addEverything("Redis's clock jumped ahead, so keys may have expired unnamed");
      }
      publish(now, earlier);
    } finally {
      earlier.release();
    }
    primary.watch.checkRound(
        requireNonNull(runId),
        beganNanos,
        new RefusalKnock(
            primary.login, () -> redis.send(Command.INFO, "server", "stats", "errorstats")));
    requireSamePrimary();
  }

  private void checkRights(Statistics now, Heard round) throws Refusal, InterruptedException {
    // A reset of the counts may hide edits, so the rights are then proved as at the start.
    Statistics before = last == null || now.resetSince(last) ? null : last;
    switch (requireNonNull(rights).judge(before, now)) {
      case EVERY_USER -> {}
      case ITS_OWN_USER -> round.add(UserMark.of(primary.login.user).key());
      case NOBODY ->
          round.addEverything(
              "Redis's ACL has changed, and may have taken keys from this user. Allow it"
                  + " +acl|getuser and every key that starts with the backend's prefix, with no"
                  + " selectors");
    }
  }

  private void requireSamePrimary() throws Refusal {
    if (primary.watch.hasLeftFeedAt(requireNonNull(runId))) {
      throw new Refusal("its address now leads to another primary");
    }
  }

  @Override
  public long checkedNanos() {
    return primary.watch.checkedNanos(requireNonNull(runId));
  }

  private void publish(Statistics now, Heard earlier) {
    if (last == null ? now.wasReset() : now.resetSince(last)) {
      history = RANDOM.nextLong();
    }
    Position end = requireNonNull(runId).run().position(history, now.commands());
    String gap = gapBefore(now, earlier);
    if (gap == null) {
      log.append(end.offset(), earlier.keysWith(heard));
    } else {
      log.restartAt(end, gap);
    }
    last = now;
  }

  /** Returns why any key may have changed since the last round, or null if all were named. */
  private @Nullable String gapBefore(Statistics now, Heard earlier) {
    if (last == null) {
      return "it had to connect again, and Redis keeps no history. Run two relays, and restart one"
          + " at a time";
    }
    if (now.resetSince(last)) {
      return "CONFIG RESETSTAT could have hidden a command that names no keys";
    }
    String silent = now.silentWriteSince(last);
    if (silent != null) {
      return ranSilently(silent);
    }
    return earlier.gap() == null ? heard.gap() : earlier.gap();
  }

  static String ranSilently(String command) {
    return "Redis ran "
        + command
        + ", which can change a key without naming it. If that is common, run it on another Redis";
  }

  @Override
  public void close() {
    heard.release();
    if (connection != null) {
      connection.close();
    }
  }
}
