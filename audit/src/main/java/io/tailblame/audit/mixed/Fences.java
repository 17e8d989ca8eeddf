package io.tailblame.audit.mixed;

import static java.util.Comparator.comparingDouble;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Callers;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Bounds;
import io.tailblame.audit.History.Fence;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.Threads;
import java.io.IOException;
import java.util.List;

/**
 * Edits the running fleet's file: a floor for a backend that has no use for space, and a ceiling
 * below the largest share.
 */
final class Fences {
  private static final Backend FLOORED = Backend.RATES;
  private static final int FLOOR_PERCENT = 10;
  private static final double CEILING_OF_SHARE = 0.8;

  /** A donor loses up to 1% of the cache a second, and less when its fetches would grow fast. */
  private static final int PATIENCE_MS = 60_000;

  private static final int WATCH_MS = 5000;

  private Fences() {}

  static void run(Fleet fleet, History history) throws IOException {
    List<Client> clients = fleet.servers.stream().map(fleet::client).toList();
    Info before = clients.get(0).info().orElseThrow();
    Backend largest =
        Backend.STEADY.stream()
            .filter(backend -> backend != FLOORED)
            .max(comparingDouble(before::targetPercent))
            .orElseThrow();
    int ceilingPercent = (int) (CEILING_OF_SHARE * before.targetPercent(largest));
    var bounds = new Bounds(FLOORED, FLOOR_PERCENT, largest, ceilingPercent);
    for (Child child : fleet.product()) {
      Fleet.edit(
          child,
          file ->
              with(
                  with(file, FLOORED, "floor", FLOOR_PERCENT), largest, "ceiling", ceilingPercent));
    }
    double giveUp = History.now() + PATIENCE_MS;
    while (History.now() < giveUp
        && !clients.stream().allMatch(client -> client.info().filter(bounds::hold).isPresent())) {
      Threads.sleep(200);
    }
    double from = History.now();
    Threads.sleep(WATCH_MS);
    history.fences.add(new Fence(bounds, from + Callers.INFO_PERIOD_MS, History.now()));
  }

  private static String with(String file, Backend backend, String field, int percent) {
    String name = "- name: " + backend.label + "\n";
    return file.replace(name, name + "    " + field + ": " + percent + "%\n");
  }
}
