package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Protocol.Command;

/**
 * Keeps one feed from failing a Redis's writes. While a reader is paused, Redis buffers up to 32 MB
 * for it, and counts that toward {@code maxmemory}. For the feed's thread.
 *
 * <p>A reader that stops loses its history, so those that matter least give way first. A newcomer
 * counts before it subscribes. It counts again afterwards, since others may have come with it, and
 * older readers give it time for that. A stand-in always leaves room for one more reader, so that a
 * relay can start.
 */
final class Headroom {
  private static final long BUFFER_MB = 32;

  /** A paused feed cannot stop itself, so even a lone feed leaves some slack. */
  private static final long LEAST_BUFFERS = 2;

  /** How long a reader waits for newer readers to give way. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private static final long STAND_INS_PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  /** A relay tries each second, and must be the one to get the room that a stand-in gave up. */
  private static final long STAND_INS_WAIT_SECONDS = 5;

  private static final Pattern USED = Pattern.compile("\nused_memory:(\\d{1,18})");
  private static final Pattern LIMIT = Pattern.compile("\nmaxmemory:(\\d{1,18})");
  private static final Pattern TRACKERS = Pattern.compile("\ntracking_clients:(\\d{1,9})");
  private static final Pattern KEYS = Pattern.compile(":keys=(\\d{1,12})");
  private static final Pattern EXPIRING = Pattern.compile(",expires=(\\d{1,12})");

  /** More buffers are needed than Redis has room for. */
  private record Shortage(long room, long needed, boolean countsOtherApps) {}

  private final boolean standsIn;

  /** How many buffers were needed when they last fitted. A newcomer's have yet to. */
  private long fitted = Long.MAX_VALUE;

  private OptionalLong shortSinceNanos = OptionalLong.empty();
  private boolean gaveWay;

  Headroom(boolean standsIn) {
    this.standsIn = standsIn;
  }

  /** Waits, if this is a stand-in that has just given way. */
  void awaitTurn() throws InterruptedException {
    if (standsIn && gaveWay) {
      SECONDS.sleep(STAND_INS_WAIT_SECONDS);
    }
    gaveWay = false;
  }

  /** Takes a connection that has yet to subscribe. */
  void requireRoomToStart(Subscriber redis) throws Refusal, InterruptedException {
    byte[] info = (byte[]) redis.send(Command.INFO, "memory", "clients", "keyspace");
    Shortage shortage = findShortage(new String(info, UTF_8), redis, 1);
    fitted = Long.MAX_VALUE;
    if (shortage != null) {
      throw refusal(shortage);
    }
  }

  /** Takes the reply to {@code INFO memory clients keyspace}, and the connection that gave it. */
  void requireRoomToStay(String info, Subscriber redis, long nowNanos)
      throws Refusal, InterruptedException {
    Shortage shortage = findShortage(info, redis, 0);
    if (shortage == null) {
      shortSinceNanos = OptionalLong.empty();
      return;
    }
    long sinceNanos = shortSinceNanos.orElse(nowNanos);
    shortSinceNanos = OptionalLong.of(sinceNanos);
    boolean isOnlyNewcomers = fitted <= shortage.room();
    if (!isOnlyNewcomers
        || nowNanos - sinceNanos >= (standsIn ? STAND_INS_PATIENCE_NANOS : PATIENCE_NANOS)) {
      gaveWay = true;
      throw refusal(shortage);
    }
  }

  private @Nullable Shortage findShortage(String info, Subscriber redis, int joining)
      throws InterruptedException {
    long limitBytes = sum(LIMIT, info);
    boolean isLimited = limitBytes != 0 && !isMeantToRunFull(info);
    long room = isLimited ? ((limitBytes - sum(USED, info)) >> 20) / BUFFER_MB : Long.MAX_VALUE;
    long trackers = sum(TRACKERS, info); // Every feed is one, but other apps may have many.
    long needed = buffersFor(trackers + joining);
    boolean countsOtherApps = false;
    if (needed > Math.max(room, LEAST_BUFFERS) && trackers > 0) {
      OptionalLong feeds = redis.countFeeds();
      countsOtherApps = feeds.isEmpty();
      needed = buffersFor(feeds.orElse(trackers) + joining);
    }
    if (needed > room) {
      return new Shortage(room, needed, countsOtherApps);
    }
    fitted = needed;
    return null;
  }

  private long buffersFor(long feeds) {
    return Math.max(LEAST_BUFFERS, standsIn ? feeds + 1 : feeds);
  }

  private Refusal refusal(Shortage shortage) {
    return new Refusal(
        "Redis has under %d MB to spare, so its buffers for feeds could fail its writes; raise maxmemory%s%s"
            .formatted(
                BUFFER_MB * shortage.needed(),
                standsIn ? ", or write stand_ins: never" : "",
                shortage.countsOtherApps()
                    ? " or, if other apps use client tracking, allow this user +pubsub|numsub"
                    : ""));
  }

  /** A volatile policy evicts only keys that expire. */
  private static boolean isMeantToRunFull(String info) {
    return info.contains("maxmemory_policy:allkeys")
        || (info.contains("maxmemory_policy:volatile")
            && 2 * sum(EXPIRING, info) > sum(KEYS, info));
  }

  private static long sum(Pattern number, String info) {
    return number.matcher(info).results().mapToLong(it -> Long.parseLong(it.group(1))).sum();
  }
}
