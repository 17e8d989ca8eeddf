package io.tailblame.lab.load;

import java.util.Map;
import java.util.concurrent.Callable;

/** Sends a run's pages when it is called, and returns once the last has been judged. */
public interface Load extends Callable<PageLoad.Lateness>, AutoCloseable {
  /** Returns what else should be reported of the load, by name, once it has ended. */
  default Map<String, Object> figures() {
    return Map.of();
  }

  @Override
  void close();
}
