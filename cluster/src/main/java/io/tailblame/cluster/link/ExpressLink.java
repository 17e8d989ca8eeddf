package io.tailblame.cluster.link;

/** A link to a peer that carries no values, so that no frame waits behind them. */
public interface ExpressLink extends Link {}
