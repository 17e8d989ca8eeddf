package io.tailblame.lab.baseline;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.WriteGenerator;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import java.util.Arrays;
import java.util.Map;

/** One backend's miss ratio by time and share, measured on the shipping store of a mean server. */
final class MissCurve {
  private static final int SHARES = 15;
  private static final double LARGEST_PART = 0.75;
  private static final long SPAN_NANOS = 20_000_000_000L;

  private final double smallestPart;
  private final double step;
  private final long[] lookups;
  private final long[][] misses;

  MissCurve(Scenario fleet, int backend, double smallestPart) {
    this.smallestPart = smallestPart;
    step = Math.pow(LARGEST_PART / smallestPart, 1.0 / (SHARES - 1));
    lookups = new long[(int) (fleet.endNanos() / SPAN_NANOS) + 1];
    misses = new long[SHARES][lookups.length];
    measure(fleet.scaledTo(1), backend);
  }

  private void measure(Scenario server, int backend) {
    Partition[] partitions = new Partition[SHARES];
    Arrays.setAll(partitions, i -> partition(server, smallestPart * Math.pow(step, i)));
    Timeline timeline = new Timeline(server);
    PageGenerator pages = new PageGenerator(server, timeline, 0, 1);
    WriteGenerator writes = new WriteGenerator(server, timeline, backend);
    WriteGenerator.Write write = writes.next();
    for (PageRequest page = pages.next(); page != null; page = pages.next()) {
      for (; write != null && write.atNanos() < page.arrivalNanos(); write = writes.next()) {
        Key changed = Keyspace.key(write.id());
        for (Partition partition : partitions) {
          partition.restamp(changed, stamp -> 0);
        }
      }
      for (int i = 0; i < page.lookups(); i++) {
        if (page.backends()[i] == backend) {
          long id = page.ids()[i];
          lookUp(partitions, id, pages.sizeBytes(backend, id), page.arrivalNanos());
        }
      }
    }
  }

  private static Partition partition(Scenario server, double part) {
    Store store = ArenaStore.sizesOnly(server.cacheBytes());
    Share share = new Share((int) (part * Share.WHOLE), 0, false);
    store.allocate(new Allocation(Allocation.Mode.HARD, Map.of("only", share)));
    return store.open("only");
  }

  private void lookUp(Partition[] partitions, long id, int sizeBytes, long nanos) {
    int span = (int) (nanos / SPAN_NANOS);
    Key key = Keyspace.key(id);
    lookups[span]++;
    for (int share = 0; share < SHARES; share++) {
      if (partitions[share].read(key, new HeapSink()) <= 0) {
        misses[share][span]++;
        partitions[share].write(key, Tokens.value(0, sizeBytes), 1, Tier.HOME);
      }
    }
  }

  double at(long nanos, double part) {
    int span = (int) (nanos / SPAN_NANOS);
    double position = Math.min(SHARES - 1, Math.log(part / smallestPart) / Math.log(step));
    int below = Math.min(SHARES - 2, (int) position);
    double along = position - below;
    double missed = (1 - along) * misses[below][span] + along * misses[below + 1][span];
    return missed / Math.max(1, lookups[span]);
  }
}
