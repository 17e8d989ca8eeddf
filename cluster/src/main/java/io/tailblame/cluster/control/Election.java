package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.cluster.control.Report.Echo;
import io.tailblame.cluster.link.Address;
import org.jspecify.annotations.Nullable;

/**
 * Decides one controller's role from what servers report. One thread at a time.
 *
 * <p>Controllers never talk to each other. Servers say whom they see leading, so a leader is one
 * that reaches the servers, which is all that matters. A standby leads when most servers see nobody
 * else do so and some hear it, and a leader yields when most see a rival that prevails, or see a
 * rival and do not hear it. One that returns does not unseat a working leader. Two may lead at
 * once, which is harmless: a server keeps to the one that it has.
 *
 * <p>After a start, a pause or a time of hearing nothing, whatever it believes is old, and so may
 * be the reports waiting in its sockets. It listens until servers have echoed a tick sent since
 * then, and a little longer for the rest to dial.
 */
final class Election {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(1500);
  private static final long LISTEN_NANOS = MILLISECONDS.toNanos(1500);

  /** Servers may still hear a leader that hears none of them, so it drops its claim this soon. */
  private static final long DEAF_NANOS = MILLISECONDS.toNanos(1500);

  private static final long NEVER = Long.MAX_VALUE;

  private final ControllerId self;
  private Role role = Role.LISTENING;
  private @Nullable Echo rival;
  private int leads;
  private long tickedNanos;
  private long listeningSinceNanos;
  private long caughtUpNanos = NEVER;

  Election(ControllerId self, long nowNanos) {
    this.self = self;
    this.tickedNanos = nowNanos;
    this.listeningSinceNanos = nowNanos;
  }

  /**
   * Goes back to listening if ticks have stopped for a while. Call it before acting on anything.
   */
  void checkForPause(long nowNanos) {
    if (nowNanos - tickedNanos > PAUSE_NANOS) {
      tickedNanos = nowNanos;
      listen(nowNanos);
    }
  }

  private void listen(long nowNanos) {
    role = Role.LISTENING;
    leads = 0;
    listeningSinceNanos = nowNanos;
    caughtUpNanos = NEVER;
  }

  /** Takes the echo of one of this controller's own ticks. */
  void echoed(long tickNanos, long nowNanos) {
    if (tickNanos >= listeningSinceNanos && caughtUpNanos == NEVER) {
      caughtUpNanos = nowNanos + LISTEN_NANOS;
    }
  }

  void tick(Roster roster, boolean observeOnly, long nowNanos) {
    checkForPause(nowNanos);
    boolean cutOff = !roster.hearsAny(nowNanos);
    if (cutOff && caughtUpNanos != NEVER) {
      listen(nowNanos);
    }
    tickedNanos = nowNanos;
    int followers = Math.max(1, roster.followers(self, nowNanos));
    rival = cutOff ? null : roster.rival(self);
    if (nowNanos < caughtUpNanos) {
      role = Role.LISTENING;
    } else if (observeOnly) {
      role = Role.OBSERVING;
    } else if (role == Role.LEADING) {
      boolean stays = rival == null || (prevails(rival, followers) && roster.mostHear(self));
      role = stays ? Role.LEADING : Role.STANDBY;
    } else {
      role = rival == null && roster.anyHears(self) ? Role.LEADING : Role.STANDBY;
    }
    leads = role == Role.LEADING && roster.silentNanos(nowNanos) <= DEAF_NANOS ? followers : 0;
  }

  /**
   * The one with over twice the followers goes on, or else the one that outranks the other. Servers
   * keep to their leader, so both count the same while a split heals.
   */
  private boolean prevails(Echo claim, int followers) {
    return self.outranks(claim.controller())
        ? claim.leads() <= 2L * followers
        : followers > 2L * claim.leads();
  }

  /** Returns the value for {@link Directive#leads()}. */
  int leads() {
    return leads;
  }

  Role role() {
    return role;
  }

  /** Returns another controller that most servers see leading, if there is one. */
  @Nullable ControllerId rival() {
    return rival == null ? null : rival.controller();
  }

  /** Returns where another controller that leads serves HTTP, if it has said. */
  @Nullable Address rivalHttp() {
    return role == Role.LEADING || rival == null ? null : rival.http();
  }

  @Nullable String leader() {
    if (role == Role.LEADING) {
      return self.name();
    }
    return rival == null ? null : rival.controller().name();
  }
}
