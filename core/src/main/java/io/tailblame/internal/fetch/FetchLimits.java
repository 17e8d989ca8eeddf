package io.tailblame.internal.fetch;

/**
 * The settings of a backend that bear on its fetches.
 *
 * @param maxFetchesStated whether the user chose {@code maxFetches}. See {@link BackendLimit}.
 * @param refresh whether entries are fetched ahead of need
 */
public record FetchLimits(
    long deadlineNanos,
    int maxFetches,
    boolean maxFetchesStated,
    long lifetimeNanos,
    boolean refresh) {}
