package io.tailblame.lab.fleet;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to launch the cache's own processes: its servers, relays and controllers.
 *
 * @param javaOptions for the servers, after the usual ones
 * @param jars a directory with the jars of another release, to run in place of this one's
 * @param cpus the processors to keep them on, or none for all that this process may use
 */
public record Launch(List<String> javaOptions, @Nullable Path jars, List<Integer> cpus) {
  /** Returns how many processors they share. */
  int cores() {
    return cpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : cpus.size();
  }
}
