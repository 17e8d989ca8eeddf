package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a peer answers this server. Guarded by the pool's lock.
 *
 * <pre>
 *          an ask or a ping outlasts patience, or the link breaks            2 s
 * PROMPT ---------------------------------------------------------> SILENT -----> GONE
 *    ^                                                 a later pong |  ^ no pong    |
 *    |                                                              v  | for 2 s    |
 *    '------------------- a pong within patience ------------------ SLOW <----------'
 * </pre>
 *
 * <p>A peer that is asked nothing is seldom pinged, so it may count as prompt for minutes after it
 * has died. Only an answer proves that a peer is running.
 *
 * <p>Only a prompt peer is asked for keys. A silent one keeps its rank, so that its return costs
 * nothing. A new peer starts out silent. Patience comes from the {@link RoundTrips} to all the
 * servers at its distance.
 *
 * <p>Whether the peer's <em>backend</em> answers is not judged here: the peer knows that best, and
 * declines.
 */
final class PeerHealth {
  static final long NO_PING = Long.MIN_VALUE;
  static final long GONE_NANOS = SECONDS.toNanos(2);

  /** How many times its patience a peer gets when it has just shown that it is at work. */
  private static final int BUSY_FACTOR = 3;

  /** A prompt peer that has answered nothing for this long may be probed. */
  private static final long QUIET_NANOS = SECONDS.toNanos(15);

  /** A slow peer's pings are this part of its slow spell apart, up to the longest gap. */
  private static final int GAPS_A_SPELL = 4;

  private static final long LONGEST_GAP_NANOS = SECONDS.toNanos(2);
  private static final long NOT_SLOW = Long.MIN_VALUE;

  private boolean prompt;

  /** Whether it is to be pinged until it answers, though it is prompt. */
  private boolean doubted;

  /** When the first of its late pongs came. */
  private long slowSinceNanos = NOT_SLOW;

  /** When it was last prompt, if it is silent. */
  private long promptUntilNanos = Long.MIN_VALUE;

  /** When it last answered. Its own asks do not count: a link can be cut one way. */
  private long heardNanos;

  /** When the ping that it has yet to answer was sent. */
  private long pingedNanos = NO_PING;

  /** When the first ping since its last answer was sent. */
  private long owedSinceNanos;

  boolean isPrompt() {
    return prompt;
  }

  /** Returns whether it is prompt or slow. */
  boolean answers() {
    return prompt || slowSinceNanos != NOT_SLOW;
  }

  /** Returns when it will not have been prompt for so long, unless it turns prompt before. */
  long silentForNanos(long nanos) {
    return prompt ? Long.MAX_VALUE : promptUntilNanos + nanos;
  }

  boolean isGone(long nowNanos) {
    return !answers() && nowNanos - heardNanos >= GONE_NANOS;
  }

  boolean wasPromptAfter(long nanos) {
    return prompt || promptUntilNanos > nanos;
  }

  boolean owesPong() {
    return pingedNanos != NO_PING;
  }

  /** Is for this server itself. */
  void assumePrompt() {
    prompt = true;
  }

  void fellSilent(long nowNanos) {
    promptUntilNanos = prompt ? nowNanos : promptUntilNanos;
    prompt = false;
    slowSinceNanos = NOT_SLOW;
  }

  void doubt(long nowNanos) {
    doubted |= nowNanos - heardNanos >= GONE_NANOS;
  }

  boolean isDoubted() {
    return doubted;
  }

  void pinged(long nowNanos) {
    owedSinceNanos = owesPong() ? owedSinceNanos : nowNanos;
    pingedNanos = nowNanos;
  }

  void heard(long nowNanos) {
    heardNanos = nowNanos;
    doubted = false;
    excusePing();
  }

  void excusePing() {
    pingedNanos = NO_PING;
  }

  /**
   * Takes the answer to a ping, whose token is when it was sent. Any that it owes shows that it is
   * there, but only the latest can make it prompt.
   *
   * @return whether it has just come back late, as from a stall, and so deserves one more ping
   */
  boolean ponged(long token, RoundTrips trips, long nowNanos) {
    if (!owesPong() || token < owedSinceNanos || token > pingedNanos) {
      return false;
    }
    boolean latest = token == pingedNanos;
    boolean answered = answers();
    heard(nowNanos);
    if (prompt) {
      return false;
    }
    if (latest) {
      prompt = nowNanos - token <= trips.patienceNanos();
      trips.add(nowNanos - token);
    }
    slowSinceNanos = prompt ? NOT_SLOW : answered ? slowSinceNanos : nowNanos;
    return !prompt && !answered;
  }

  /** Returns whether a slow peer has been left alone for long enough. */
  boolean hasBackedOff(long nowNanos) {
    long gapNanos = Math.min((heardNanos - slowSinceNanos) / GAPS_A_SPELL, LONGEST_GAP_NANOS);
    return nowNanos - Math.max(heardNanos, pingedNanos) >= gapNanos;
  }

  /** Returns whether no pong is likely to be on its way. */
  boolean mayBePingedAgain(long nowNanos) {
    return !owesPong() || nowNanos - pingedNanos >= StallHistory.TICK_NANOS;
  }

  /** Takes when it last gave its status. Its own probe tests the link for both ends. */
  boolean needsProbe(long metNanos, long nowNanos) {
    return prompt && !owesPong() && nowNanos - Math.max(heardNanos, metNanos) >= QUIET_NANOS;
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
    return owesPong() && nowNanos - owedSinceNanos >= GONE_NANOS;
  }

  /** Returns whether to make sure that it is still there, while it fetches for this server. */
  boolean needsPing(long patienceNanos, long nowNanos) {
    return !owesPong() && nowNanos - heardNanos > patienceNanos * BUSY_FACTOR;
  }
}
