package io.tailblame.lab.scenario;

import java.util.List;

/**
 * Something that goes wrong, once or again and again.
 *
 * @param forNanos how long each repetition lasts, or {@link #FOREVER}
 * @param everyNanos the time from one repetition to the next, or {@link #FOREVER} for just one
 * @param backends the backends that repetitions hit in turn; empty if the effect is on the fleet
 * @param amount the factor, the share or the count, as its effect says
 * @param rampNanos how long a slowdown takes to reach its factor
 * @param servers how many servers, from the first on, have their reports lost or delayed
 * @param atATime how many servers a deploy stops together
 */
public record Event(
    long atNanos,
    long forNanos,
    long everyNanos,
    List<Integer> backends,
    Effect effect,
    double amount,
    long rampNanos,
    int servers,
    int atATime) {

  /** Longer than any run, and still safe to add to a time. */
  public static final long FOREVER = Long.MAX_VALUE / 4;

  /** What an event does, and what its amount means. */
  public enum Effect {
    /** Multiplies service times. */
    SLOWDOWN,
    /** Multiplies lookups per page. */
    TRAFFIC,
    /** Multiplies the write rate. */
    WRITES,
    /** Gives this share of the ranks new keys. */
    NEW_KEYS,
    /** Silences a backend and its feed. */
    DOWN,
    /** Kills this many servers, and starts them again empty when it ends. */
    RESTART_SERVERS,
    /** Freezes this many servers, whose pages still go to them. */
    PAUSE_SERVERS,
    /** Stops this many servers cleanly, and starts each again on its own machine. */
    DEPLOY_SERVERS,
    /** Stops this many servers cleanly, and starts each again on a new machine. */
    REPLACE_SERVERS,
    /** Silences the links between this many servers, from the first on, and the rest. */
    SPLIT_SERVERS,
    /** Does what {@link #RESTART_SERVERS} does, to all the servers of the zone of this number. */
    LOSE_ZONE,
    /** Kills every controller. */
    CONTROLLER_DOWN,
    /** Loses this share of reports. */
    REPORT_LOSS,
    /** Delays reports by this many nanoseconds. */
    REPORT_DELAY;

    public boolean hitsBackends() {
      return compareTo(DOWN) <= 0;
    }

    /** Whether each repetition takes the next so many servers. */
    public boolean hitsServers() {
      return this == RESTART_SERVERS || this == PAUSE_SERVERS || deploys();
    }

    public boolean deploys() {
      return this == DEPLOY_SERVERS || this == REPLACE_SERVERS;
    }
  }

  public Event {
    backends = List.copyOf(backends);
  }

  /** Returns the event as it is played: the loss of a zone is a restart of its servers. */
  public Event asPlayed() {
    return effect == Effect.LOSE_ZONE
        ? new Event(
            atNanos, forNanos, everyNanos, backends, Effect.RESTART_SERVERS, 1, 0, servers, atATime)
        : this;
  }
}
