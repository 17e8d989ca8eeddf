package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;

import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a service's log is known to have got, from its feed and from its own answers. Any thread
 * may call it.
 *
 * <p>A position that either has shown is one that every later fetch must reach. So a copy that lags
 * is found out even while the feed is silent, as soon as any fresher copy has answered.
 */
final class Positions {
  /** A copy that lags and a log that was restored look the same, so both fixes are named. */
  static final String FIX =
      "read from the primary or, if the service's data was restored, give it a new epoch";

  /** A feed is in this epoch while one log takes over from another. No real log is. */
  private static final long HANDOVER = 999_999_999_999_999_997L;

  /** Where it stands while new requests reach either of two logs, so that neither has ended. */
  static final Position RIVALRY = new Position(999_999_999_999_999_998L, 0);

  private static final int MAX_EPOCHS = 8;
  private static final long REMEMBER_LAG_NANOS = HOURS.toNanos(1);

  /** The highest offset in each epoch, with the epoch that was longest out of use first. */
  private final Map<Long, Long> highest = new LinkedHashMap<>(16, 0.75f, true);

  private @Nullable Long feedEpoch;
  private @Nullable Long laggedEpoch;
  private long laggedNanos;
  private Floor floor = new Floor(Map.of(), null);

  /**
   * What was known when a fetch began.
   *
   * @param endedEpoch the one that the feed was in before its present one
   */
  record Floor(Map<Long, Long> highest, @Nullable Long endedEpoch) {
    /** Returns the position that an answer in this epoch must cover. */
    Position in(long epoch) {
      return new Position(epoch, highest.getOrDefault(epoch, 0L));
    }

    /** Refuses an answer that is behind. */
    void check(Position answer, @Nullable Position feed) throws Refusal {
      boolean ended =
          endedEpoch != null
              && endedEpoch == answer.epoch()
              && feed != null
              && feed.epoch() != answer.epoch();
      Position needed = ended ? requireNonNull(feed) : in(answer.epoch());
      if (!answer.covers(needed)) {
        throw new Refusal(
            "the answer is from position %s, which does not cover %s %s"
                    .formatted(
                        Protocol.print(answer),
                        needed.equals(feed) ? "the feed's" : "an earlier answer's",
                        Protocol.print(needed))
                + (ended
                    ? "; read from the primary, and keep one log for all instances"
                    : "; " + FIX));
      }
    }
  }

  /** Notes where the feed is, if anywhere, and returns the floor for a fetch that begins now. */
  synchronized Floor floorAt(@Nullable Position feed) {
    if (feed == null) {
      return floor;
    }
    if (isInNoLog(feed)) {
      feedEpoch = feed.equals(RIVALRY) ? null : feed.offset();
      floor = new Floor(floor.highest(), feedEpoch);
    } else {
      if (feedEpoch == null || feedEpoch != feed.epoch()) {
        floor = new Floor(floor.highest(), feedEpoch);
        feedEpoch = feed.epoch();
      }
      note(feed);
    }
    return floor;
  }

  /**
   * Returns where a feed stands while another log takes over from this one. It names the old log,
   * since a server may already have followed the new one through another relay.
   */
  static Position handoverFrom(long endedEpoch) {
    return new Position(HANDOVER, endedEpoch);
  }

  /** Returns a place in a log that the feed has come back to. It covers no unmarked position. */
  static Position marked(Position place, long timesLeft) {
    return timesLeft == 0 ? place : new Position(place.epoch(), place.offset(), List.of(timesLeft));
  }

  /** Returns a position as the service knows it. */
  static Position unmarked(Position feed) {
    return feed.logs() == 1 ? feed : new Position(feed.epoch(), feed.offset());
  }

  static boolean isInNoLog(Position feed) {
    return feed.epoch() == HANDOVER || feed.equals(RIVALRY);
  }

  /** Says that the feed is still served from this epoch, which therefore has not ended. */
  synchronized void revive(long epoch) {
    if (Long.valueOf(epoch).equals(floor.endedEpoch())) {
      floor = new Floor(floor.highest(), null);
    }
  }

  /** Notes an answer that was behind others of its epoch. */
  synchronized void noteLag(long epoch, long nowNanos) {
    laggedEpoch = epoch;
    laggedNanos = nowNanos;
  }

  /** Returns whether a copy that lags has lately answered in this epoch. */
  synchronized boolean hasLagged(long epoch, long nowNanos) {
    return Long.valueOf(epoch).equals(laggedEpoch) && nowNanos - laggedNanos < REMEMBER_LAG_NANOS;
  }

  synchronized void note(Position seen) {
    Long known = highest.get(seen.epoch());
    if (known == null || known < seen.offset()) {
      highest.put(seen.epoch(), seen.offset());
      if (highest.size() > MAX_EPOCHS) {
        highest.remove(highest.keySet().iterator().next());
      }
      floor = new Floor(Map.copyOf(highest), floor.endedEpoch());
    }
  }
}
