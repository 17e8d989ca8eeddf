package io.tailblame.allocator;

/**
 * What is true of the whole fleet in one step.
 *
 * @param lagSeconds how long a move takes to tell: the caches' turnover, and the age of the reports
 * @param fleetOffences the mean backend's {@link Offences#history}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record Outlook(
    double goalNanos,
    double pagesPerSecond,
    double lagSeconds,
    double[] fleetOffences,
    double trust,
    double novelty) {}
