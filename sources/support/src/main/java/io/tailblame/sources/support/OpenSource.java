package io.tailblame.sources.support;

import io.tailblame.source.Batch;
import io.tailblame.source.Source;

/** A source that holds threads and connections until it is closed. */
public interface OpenSource extends Source, AutoCloseable {
  @Override
  void close();

  /** Returns this source with {@code dataset} as its {@link #dataset()}. */
  default OpenSource describedAs(String dataset) {
    OpenSource inner = this;
    return new OpenSource() {
      @Override
      public void fetch(Batch batch) {
        inner.fetch(batch);
      }

      @Override
      public String dataset() {
        return dataset;
      }

      @Override
      public void close() {
        inner.close();
      }
    };
  }
}
