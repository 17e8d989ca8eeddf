package io.tailblame.sources.support;

import io.tailblame.source.ChangeFeed;

/** A feed that holds threads and connections until it is closed. */
public interface OpenFeed extends ChangeFeed, AutoCloseable {
  @Override
  void close();
}
