package io.tailblame.sources.support;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.NonBlocking;

/** A feed that holds threads and connections until it is closed. */
public interface OpenFeed extends ChangeFeed, NonBlocking, AutoCloseable {
  @Override
  void close();
}
