package io.tailblame.internal.fetch;

/**
 * The settings of a backend that bear on its fetches.
 *
 * @param refresh whether entries are fetched ahead of need
 */
public record FetchLimits(
    long deadlineNanos, int maxFetches, long lifetimeNanos, boolean refresh) {}
