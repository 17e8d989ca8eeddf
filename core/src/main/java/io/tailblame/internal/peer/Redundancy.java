package io.tailblame.internal.peer;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import java.util.function.DoubleToIntFunction;

/**
 * Decides how many servers keep a backend's keys. Guarded by the pool's lock, but for {@link
 * #homes}.
 *
 * <p>A backend is sized for the fetches that it gets. If a third of the servers are lost, a key
 * with <i>n</i> homes is lost with a chance of 1 in 3<sup><i>n</i></sup>, and what were hits on it
 * become fetches. So it has as many homes as keep those to a small part of its usual fetches: one
 * if the pool seldom hits, and several if it nearly always does. Whether a spare is worth its space
 * is then for the store to judge, by the cost that blame has put on the backend's misses.
 *
 * <p>A disk is so much cheaper that it can insure against more: the loss of half the servers, from
 * every zone. The servers that rank after a key's homes keep it as a <em>reserve</em>, on their
 * disks alone, until that loss would no more than double the fetches. See journal/reserves.md.
 */
public final class Redundancy {
  private static final int MAX_HOMES = 4;

  /** Of a key's homes and reserves together. */
  static final int MAX_KEEPERS = 6;

  /** Other cells' copies take space too. A third home then costs more misses than it saves. */
  private static final int MAX_HOMES_AMONG_CELLS = 2;

  /**
   * A spare's server also reads it for its own pages. In a small cell those reads are so many that
   * the store would take spares for first homes, and they would crowd those out.
   */
  private static final int SERVERS_A_HOME = 3;

  private static final double LOST_PART = 1 / 3.0;
  private static final double BEARABLE_EXTRA_FETCHES = 0.2;

  private static final double LOST_PART_WITH_DISKS = 1 / 2.0;
  private static final double BEARABLE_EXTRA_FETCHES_WITH_DISKS = 1;

  /** What is kept of the counts at each tick: they fade in about half a minute. */
  private static final double KEPT = 1 - 1 / 128.0;

  /** Keeps a handful of hits from looking like a backend that never misses. */
  private static final double PRIOR_FETCHES = 4;

  /**
   * A miss for want of space counts as this many fetches. Spares cause such misses all the time,
   * and save fetches only while servers are lost, so a backend that is short of space gets none.
   * Among cells, a lost zone would then swamp just those backends. So there each spare is priced
   * against the entry that it would displace. See journal/price-of-a-spare.md.
   */
  private static final int CAPACITY_MISS_WEIGHT = 100;

  private final BackendRecorder recorder;
  private long countedHits;
  private long countedOwnHits;
  private long countedFetches;
  private long countedCapacityMisses;
  private double hits;
  private double fetches;
  private volatile int homes = 1;
  private int keepers = 1;

  Redundancy(BackendRecorder recorder) {
    this.recorder = recorder;
  }

  int homes() {
    return homes;
  }

  /** Returns how many servers keep a key: its homes, and then those with its reserves. */
  int keepers() {
    return keepers;
  }

  void tick(int servers, boolean otherCells, boolean usesDisk) {
    long allHits = recorder.total(Counter.HOME_HITS);
    long ownHits = recorder.total(Counter.HITS);
    long allFetches = recorder.total(Counter.FETCHES);
    long capacityMisses = recorder.capacityMisses();
    hits = hits * KEPT + (double) (allHits - countedHits);
    fetches = fetches * KEPT + (double) (allFetches - countedFetches);
    if (otherCells) {
      // The copies that spare a home its hits outlive that server, but may not outlive its zone.
      hits += (double) (ownHits - countedOwnHits);
    } else {
      fetches += (double) (CAPACITY_MISS_WEIGHT * (capacityMisses - countedCapacityMisses));
    }
    countedHits = allHits;
    countedOwnHits = ownHits;
    countedFetches = allFetches;
    countedCapacityMisses = capacityMisses;
    double hitsAFetch = hits / (fetches + PRIOR_FETCHES);
    int most = 1 + (servers - 1) / SERVERS_A_HOME;
    int wanted = Math.min(most, follow(homes, Redundancy::needed, hitsAFetch));
    homes = otherCells ? Math.min(wanted, MAX_HOMES_AMONG_CELLS) : wanted;
    int insured = Math.min(most, follow(keepers, Redundancy::keepersNeeded, hitsAFetch));
    keepers = usesDisk ? Math.max(homes, insured) : homes;
  }

  /** A count falls only when it is well above the need, so that it does not flap. */
  private static int follow(int count, DoubleToIntFunction need, double hitsAFetch) {
    return Math.max(need.applyAsInt(hitsAFetch), Math.min(count, need.applyAsInt(2 * hitsAFetch)));
  }

  /** Returns the homes that a backend needs if the pool has this many hits for each fetch. */
  public static int needed(double hitsAFetch) {
    return copiesToBear(LOST_PART, BEARABLE_EXTRA_FETCHES, hitsAFetch, MAX_HOMES);
  }

  private static int keepersNeeded(double hitsAFetch) {
    return copiesToBear(
        LOST_PART_WITH_DISKS, BEARABLE_EXTRA_FETCHES_WITH_DISKS, hitsAFetch, MAX_KEEPERS);
  }

  private static int copiesToBear(double lostPart, double bearable, double hitsAFetch, int most) {
    int copies = 1;
    for (double extra = hitsAFetch * lostPart; extra > bearable && copies < most; copies++) {
      extra *= lostPart;
    }
    return copies;
  }
}
