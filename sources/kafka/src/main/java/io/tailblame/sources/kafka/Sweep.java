package io.tailblame.sources.kafka;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Gives entries a time to live, by naming each {@linkplain Wildcards#slice slice} of the keys in
 * turn. For one thread.
 *
 * <p>An entry that has its own time to live cannot be renewed by peers, kept through a restart, or
 * given a carried value. A change has none of those costs, and spreads the fetches evenly. The
 * turns go by the probes' timestamps, so that every reader names a slice at the same place.
 */
final class Sweep {
  private static final int MAX_SENDERS = 4096;

  private final long turnMillis;

  /**
   * Each sender's clock is compared with itself, since clocks that differ would otherwise name
   * slices at every probe.
   */
  private final Map<Key, Long> turns = new HashMap<>();

  private long latestTurn = Long.MAX_VALUE;

  Sweep(Duration timeToLive) {
    turnMillis = timeToLive.toMillis() / Wildcards.SLICES;
  }

  /**
   * Returns the slices whose turns have come since this sender's last probe, or anyone's if it is
   * new.
   */
  List<Key> dueAt(Key sender, long timestampMillis) {
    long turn = timestampMillis / turnMillis;
    long passed = Math.max(0, turn - turns.getOrDefault(sender, latestTurn));
    if (turns.size() == MAX_SENDERS) {
      turns.clear();
    }
    turns.put(sender, turn);
    latestTurn = turn;
    return LongStream.range(0, Math.min(passed, Wildcards.SLICES))
        .mapToObj(back -> Wildcards.slice(Math.floorMod(turn - back, Wildcards.SLICES)))
        .toList();
  }
}
