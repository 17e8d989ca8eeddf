package io.tailblame.cluster.link;

import java.util.random.RandomGenerator;

/**
 * Decides when a link needs a heartbeat, and when it is dead. Any thread may call {@link #sent};
 * the rest is for the link's event loop.
 *
 * <p>Speed matters only on a link that is in use. So data is always followed by something coming
 * back within two beats, and a link that waits four for it is dead, while an idle link beats
 * rarely. A server may have thousands of links to its peers, nearly all idle, so those are {@link
 * #quiet}.
 *
 * <p>Silence is counted in beats that this process lived through, not in time, so waking from a
 * pause does not close links that are sound. And a loop that runs late doubts itself first: its
 * peers are probably as busy, and dialling again would only add to the work.
 */
public final class Pulse {
  public static final long BEAT_MILLIS = 1000;

  private static final int ANSWER_BEATS = 2;
  private static final int MAX_UNANSWERED_BEATS = 4;
  private static final int IDLE_BEATS = 15;
  private static final int MAX_SILENT_BEATS = IDLE_BEATS + 5;

  /** After much longer, TCP would wait for many seconds to resend once a cut had healed. */
  private static final int CROWDED_FACTOR = 3;

  // Often enough for the NATs and balancers that forget a connection after four minutes.
  private static final int QUIET_BEATS = 180;
  private static final int MAX_SILENT_QUIET_BEATS = QUIET_BEATS + 30;

  /** What a beat asks of its link. */
  public enum Duty {
    NOTHING,
    HEARTBEAT,
    CLOSING
  }

  private volatile boolean sentSinceBeat;
  private volatile boolean unanswered;
  private volatile boolean owing;
  private int unansweredBeats;
  private int owingBeats;
  private int quietBeats;
  private int silentBeats;

  private int idleBeats = IDLE_BEATS;
  private int maxSilentBeats = MAX_SILENT_BEATS;
  private int earlyBeats;
  private boolean isQuiet;

  /**
   * Makes an idle link beat only every three minutes. Both ends must agree on that.
   *
   * @param random brings the first heartbeat forward, or links that opened together would beat
   *     together
   */
  void quiet(RandomGenerator random) {
    idleBeats = QUIET_BEATS;
    maxSilentBeats = MAX_SILENT_QUIET_BEATS;
    earlyBeats = random.nextInt(QUIET_BEATS - IDLE_BEATS);
    isQuiet = true;
  }

  /** Data has been sent. */
  public void sent() {
    sentSinceBeat = true;
    unanswered = true;
    owing = false;
  }

  /** Bytes have come, of data or of a heartbeat. */
  public void heard(boolean data) {
    unanswered = false;
    unansweredBeats = 0;
    silentBeats = 0;
    if (data && !owing) {
      owing = true;
      owingBeats = 0;
    }
  }

  public Duty beat() {
    return beat(false, false);
  }

  /**
   * Does the same, on a loop that may have been running late.
   *
   * @param crowded whether the loop has so many links that dialling them again would be a storm
   */
  Duty beat(boolean late, boolean crowded) {
    int patience =
        MAX_UNANSWERED_BEATS * (late ? 2 : 1) * (crowded && isQuiet ? CROWDED_FACTOR : 1);
    quietBeats = sentSinceBeat ? 0 : quietBeats + 1;
    sentSinceBeat = false;
    if (++silentBeats >= maxSilentBeats || (unanswered && ++unansweredBeats >= patience)) {
      return Duty.CLOSING;
    }
    boolean idle = quietBeats >= idleBeats - earlyBeats;
    earlyBeats = idle ? 0 : earlyBeats;
    if (idle || (owing && ++owingBeats >= (late ? 1 : ANSWER_BEATS))) {
      quietBeats = 0;
      owing = false;
      return Duty.HEARTBEAT;
    }
    return Duty.NOTHING;
  }
}
