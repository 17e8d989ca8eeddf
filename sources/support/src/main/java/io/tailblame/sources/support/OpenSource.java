package io.tailblame.sources.support;

import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;

/** A source that holds threads and connections until it is closed. */
public interface OpenSource extends Source, NonBlocking, AutoCloseable {
  @Override
  void close();
}
