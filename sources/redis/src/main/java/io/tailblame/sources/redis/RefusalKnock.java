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
 * @param info gives the open connection's reply to {@code INFO server stats errorstats}
 */
record RefusalKnock(RedisLogin login, Callable<Object> info) implements PrimaryWatch.Knock {
  private static final int BURST = 16;
  private static final int MOST_OF_OTHERS = BURST / 4;
  private static final String NO_SUCH_USER = "tailblame-failover-check";
  private static final Pattern REFUSALS =
      Pattern.compile("(?:rejected_connections:|errorstat_WRONGPASS:count=)(\\d{1,18})");

  /** From 8.4, Redis answers only the first of a stranger's pipelined commands. */
  private static final Pattern TAKES_PIPELINES =
      Pattern.compile("\nredis_version:(7\\.|8\\.[0-2]\\.)");

  @Override
  public boolean isHeard() throws Exception {
    Connection stranger = login.withoutLogin();
    try {
      // A Redis that is not full keeps the connection, so that a burst is quick.
      boolean keepsStrangers = isRefused(stranger, 1);
      long beganNanos = Clock.SYSTEM.nanos();
      String first = report();
      if (keepsStrangers) {
        sendBurst(stranger, TAKES_PIPELINES.matcher(first).find() ? BURST : 1);
      } else {
        dialBurst();
      }
      long after = refusals(report());
      long tookNanos = Clock.SYSTEM.nanos() - beganNanos;
      LockSupport.parkNanos(tookNanos);
      long others = after - refusals(first) - BURST;
      return others >= 0 && Math.max(others, refusals(report()) - after) <= MOST_OF_OTHERS;
    } finally {
      Primary.closeQuietly(stranger);
    }
  }

  private static void sendBurst(Connection stranger, int atOnce) {
    int sent = 0;
    while (sent < BURST && isRefused(stranger, atOnce)) {
      sent += atOnce;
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

  private String report() throws Exception {
    return new String((byte[]) info.call(), UTF_8);
  }

  private static long refusals(String report) {
    return REFUSALS
        .matcher(report)
        .results()
        .mapToLong(count -> Long.parseLong(count.group(1)))
        .sum();
  }
}
