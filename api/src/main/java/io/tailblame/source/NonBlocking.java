package io.tailblame.source;

/**
 * Marks a {@link Source} or {@link ChangeFeed} that returns at once and runs no other code of the
 * app's. The cache calls one on its own threads, where a wait would hold up every lookup. Any other
 * is called on a loader thread, which is safe and costs a hand-off.
 */
public interface NonBlocking {}
