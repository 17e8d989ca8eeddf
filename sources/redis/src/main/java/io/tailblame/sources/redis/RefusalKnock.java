package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.PrimaryWatch;
import io.tailblame.time.Clock;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Has the address refuse a burst of logins, and looks for them in an open connection's count of
 * refusals. Other clients move that count too. So it must rise by hardly more than the burst, and
 * then stand nearly still for as long again, and a server that refuses others without pause hears
 * no knock.
 *
 * @param info gives the open connection's reply to {@code INFO stats errorstats}
 */
record RefusalKnock(RedisLogin login, Callable<Object> info) implements PrimaryWatch.Knock {
  private static final int BURST = 16;
  private static final int MOST_OF_OTHERS = BURST / 4;
  private static final String NO_SUCH_USER = "tailblame-failover-check";
  private static final Pattern REFUSALS =
      Pattern.compile("(?:rejected_connections:|errorstat_WRONGPASS:count=)(\\d{1,18})");

  @Override
  public boolean isHeard() throws Exception {
    Connection stranger = login.withoutLogin();
    try {
      // A Redis that is not full keeps the connection, so that a burst takes one round trip.
      Runnable burst = isRefused(stranger, 1) ? () -> isRefused(stranger, BURST) : this::dialBurst;
      long beganNanos = Clock.SYSTEM.nanos();
      long before = refusals();
      burst.run();
      long after = refusals();
      long tookNanos = Clock.SYSTEM.nanos() - beganNanos;
      LockSupport.parkNanos(tookNanos);
      long others = after - before - BURST;
      return others >= 0 && Math.max(others, refusals() - after) <= MOST_OF_OTHERS;
    } finally {
      Primary.closeQuietly(stranger);
    }
  }

  private void dialBurst() {
    for (int i = 0; i < BURST; i++) {
      Connection stranger = login.withoutLogin();
      var unused = isRefused(stranger, 1);
      Primary.closeQuietly(stranger);
    }
  }

  /** Returns whether Redis refused the password, as opposed to the connection. */
  private static boolean isRefused(Connection stranger, int logins) {
    try {
      for (int i = 0; i < logins; i++) {
        stranger.sendCommand(Command.AUTH, NO_SUCH_USER, "");
      }
      return stranger.getMany(logins).toString().contains("WRONGPASS");
    } catch (JedisException e) {
      return false;
    }
  }

  private long refusals() throws Exception {
    return REFUSALS
        .matcher(new String((byte[]) info.call(), UTF_8))
        .results()
        .mapToLong(count -> Long.parseLong(count.group(1)))
        .sum();
  }
}
