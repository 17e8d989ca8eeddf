package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a peer answers this server. Guarded by the pool's lock.
 *
 * <pre>
 *          an ask or a ping outlasts patience, or the link breaks            2 s
 * PROMPT ---------------------------------------------------------> SILENT -----> GONE
 *    ^------------------- a pong within patience -----------------------'-----------'
 * </pre>
 *
 * <p>Only a prompt peer is asked for keys. A silent one keeps its rank, so that its return costs
 * nothing. A new peer starts out silent. Patience comes from the whole cell's {@link RoundTrips}.
 *
 * <p>Whether the peer's <em>backend</em> answers is not judged here: the peer knows that best, and
 * declines.
 */
final class PeerHealth {
  static final long NO_PING = Long.MIN_VALUE;
  static final long GONE_NANOS = SECONDS.toNanos(2);

  /** How many times its patience a peer gets when it has just shown that it is at work. */
  private static final int BUSY_FACTOR = 3;

  private boolean prompt;

  /** When it last answered. Its own asks do not count: a link can be cut one way. */
  private long heardNanos;

  /** When the ping that it has yet to answer was sent. */
  private long pingedNanos = NO_PING;

  boolean isPrompt() {
    return prompt;
  }

  boolean isGone(long nowNanos) {
    return !prompt && nowNanos - heardNanos >= GONE_NANOS;
  }

  boolean owesPong() {
    return pingedNanos != NO_PING;
  }

  /** Is for this server itself. */
  void assumePrompt() {
    prompt = true;
  }

  void fellSilent() {
    prompt = false;
  }

  void pinged(long nowNanos) {
    pingedNanos = nowNanos;
  }

  void heard(long nowNanos) {
    heardNanos = nowNanos;
    excusePing();
  }

  void excusePing() {
    pingedNanos = NO_PING;
  }

  /**
   * Takes the answer to a ping, whose token is when it was sent. Only the latest ping counts.
   *
   * @return whether it was the latest
   */
  boolean ponged(long token, RoundTrips cell, long nowNanos) {
    if (!owesPong() || token != pingedNanos) {
      return false;
    }
    heard(nowNanos);
    if (!prompt) {
      prompt = nowNanos - token <= cell.patienceNanos();
      cell.add(nowNanos - token);
    }
    return true;
  }

  /** Returns whether it is too long that an ask has waited for its first reply. */
  boolean ignoresAsk(long waitedNanos, long patienceNanos, long nowNanos) {
    boolean atWork = nowNanos - heardNanos <= patienceNanos;
    return waitedNanos > patienceNanos * (atWork ? BUSY_FACTOR : 1);
  }

  /** Returns the same of a ping, for a server that has been listening since an instant. */
  boolean ignoresPing(long listeningNanos, long patienceNanos, long nowNanos) {
    return owesPong() && nowNanos - Math.max(pingedNanos, listeningNanos) > patienceNanos;
  }

  /** Returns whether it has left pings unanswered for long, which shows silence with no asks. */
  boolean ignoresUpkeep(long nowNanos) {
    return owesPong() && nowNanos - heardNanos > GONE_NANOS;
  }

  /** Returns whether to make sure that it is still there, while it fetches for this server. */
  boolean needsPing(long patienceNanos, long nowNanos) {
    return !owesPong() && nowNanos - heardNanos > patienceNanos * BUSY_FACTOR;
  }
}
