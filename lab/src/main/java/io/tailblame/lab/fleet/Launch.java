package io.tailblame.lab.fleet;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to launch the cache's own processes: its servers, relays and controllers.
 *
 * @param javaOptions for the servers, after the usual ones
 * @param jars a directory with the jars of another release, to run in place of this one's. The
 *     backends stay this release's, since the driver must know their values.
 * @param cpus the processors to keep them on, or none for all that this process may use
 * @param app what runs in place of each sidecar, if servers are embedded
 */
public record Launch(
    List<String> javaOptions, @Nullable Path jars, List<Integer> cpus, @Nullable Embedding app) {
  /**
   * An app whose main class takes the file of an {@link AppPlan}, and the cache that it embeds.
   *
   * @param heapShare the part of the cache that lies on the heap, which grows by as much
   */
  public record Embedding(Class<?> main, String cache, double heapShare) {}

  /** Returns how many processors they share. */
  int cores() {
    return cpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : cpus.size();
  }
}
