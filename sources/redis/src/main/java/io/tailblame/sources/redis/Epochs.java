package io.tailblame.sources.redis;

import io.tailblame.data.Key;
import java.security.SecureRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The epochs of one feed connection. Their top bits name the Redis process, and the rest are
 * random. So a server can tell a peer that follows the same Redis from one that follows the other
 * side of a failover.
 */
final class Epochs {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Pattern RUN_ID = Pattern.compile("run_id:(\\w+)");
  private static final long PROCESS_BITS = -1L << 38;

  /** The top two bits. An app's own feed may count or time its epochs, and those never have it. */
  private static final long MARK = 0b10;

  private final long process;

  /** Takes the reply to {@code INFO server}. */
  Epochs(String info) {
    Matcher runId = RUN_ID.matcher(info);
    long name = runId.find() ? Key.of(runId.group(1)).hash() : RANDOM.nextLong();
    process = MARK << 62 | name >>> 2;
  }

  long next() {
    return (process & PROCESS_BITS) | (RANDOM.nextLong() & ~PROCESS_BITS);
  }

  static boolean ofOneProcess(long epoch, long otherEpoch) {
    return epoch >>> 62 == MARK && (epoch & PROCESS_BITS) == (otherEpoch & PROCESS_BITS);
  }
}
