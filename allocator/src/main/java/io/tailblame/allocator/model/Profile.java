package io.tailblame.allocator.model;

import java.util.List;

/**
 * One backend over the last half minute, for working out its load in a fleet of another size. Rates
 * are the whole fleet's, and sizes are the mean server's. Immutable.
 *
 * @param fetchSeconds the mean time that a fetch takes
 * @param servedPerSecond the most fetches that it has been seen to answer, over about 10 s
 * @param provenPerSecond the most that it is reckoned to manage when well, which may be more
 * @param queuesThere whether it has queued at about that rate, and so can do no more
 * @param bands its keys that are at home on a server, the hottest first
 */
public record Profile(
    double lookupsPerSecond,
    double fetchesPerSecond,
    double fetchSeconds,
    double servedPerSecond,
    double provenPerSecond,
    boolean queuesThere,
    double homeBytes,
    double copyBytes,
    List<Band> bands) {

  /**
   * Keys that are about equally hot.
   *
   * @param density the part of the backend's lookups that each of those bytes would serve
   */
  public record Band(double bytes, double density) {}
}
