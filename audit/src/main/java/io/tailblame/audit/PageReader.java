package io.tailblame.audit;

import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import java.util.List;

/** One of a server's clients, by any protocol. For one thread. */
public interface PageReader extends AutoCloseable {
  Page read(Read read, Kind kind, List<Key> keys);

  @Override
  default void close() {}
}
