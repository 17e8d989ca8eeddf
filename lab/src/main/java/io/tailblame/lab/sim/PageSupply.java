package io.tailblame.lab.sim;

import io.tailblame.data.Key;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Draws pages and builds their keys one batch ahead, on another thread. Pages never depend on how
 * earlier ones fared, so that cannot change a result. For one thread.
 */
final class PageSupply {
  private static final int BATCH_LOOKUPS = 32_768;

  /** A page with the key of each lookup. */
  @SuppressWarnings("ArrayRecordComponent") // As in PageRequest.
  record Arrival(PageRequest request, Key[] keys) {}

  private final Workload workload;
  private CompletableFuture<List<Arrival>> ahead;

  PageSupply(Workload workload) {
    this.workload = workload;
    ahead = CompletableFuture.supplyAsync(this::draw);
  }

  /** Returns the next pages, or none at the end. */
  List<Arrival> nextBatch() {
    List<Arrival> batch = ahead.join();
    if (!batch.isEmpty()) {
      ahead = CompletableFuture.supplyAsync(this::draw);
    }
    return batch;
  }

  private List<Arrival> draw() {
    List<Arrival> batch = new ArrayList<>();
    for (int lookups = 0; lookups < BATCH_LOOKUPS; ) {
      PageRequest request = workload.next();
      if (request == null) {
        break;
      }
      Key[] keys = new Key[request.lookups()];
      Arrays.setAll(keys, i -> Keyspace.key(request.ids()[i]));
      batch.add(new Arrival(request, keys));
      lookups += 1 + keys.length;
    }
    return batch;
  }
}
