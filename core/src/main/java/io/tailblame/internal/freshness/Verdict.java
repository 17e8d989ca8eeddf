package io.tailblame.internal.freshness;

/**
 * The latest verdict against a feed, as it is told to a peer or left for the next process.
 *
 * @param mark rises with each finding, so that a server can tell that it missed one; or is 0
 * @param leftNanos how much longer the feed is not believed, which is negative once that is over
 */
public record Verdict(long mark, long leftNanos) {}
