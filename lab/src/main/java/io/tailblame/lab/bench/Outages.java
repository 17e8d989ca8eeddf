package io.tailblame.lab.bench;

import io.tailblame.lab.check.FaultLog;
import io.tailblame.lab.check.PolicyWatch;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * Notes the deaths of servers on other machines. Only a refused connection counts, since a server
 * that is merely silent may be at fault itself. Thread-safe.
 */
final class Outages implements PolicyWatch.Listener {
  private final FaultLog faults;
  private final long startedNanos = Clock.SYSTEM.nanos();
  private final Map<Integer, Long> aliveNanos = new HashMap<>();
  private final Map<Integer, FaultLog.Entry> dead = new HashMap<>();
  private int count;

  /** Starts with every server up. */
  Outages(FaultLog faults) {
    this.faults = faults;
  }

  /** Returns how many deaths it has seen that no event had caused. */
  synchronized int count() {
    return count;
  }

  @Override
  public synchronized void answered(int server, long askedNanos) {
    aliveNanos.put(server, askedNanos);
    FaultLog.Entry ended = dead.remove(server);
    if (ended != null) {
      ended.end(Clock.SYSTEM.nanos());
    }
  }

  @Override
  public synchronized void refused(int server) {
    long nanos = Clock.SYSTEM.nanos();
    if (!faults.wasHit(server, nanos, nanos)) {
      long sinceNanos = aliveNanos.getOrDefault(server, startedNanos);
      dead.put(server, faults.hit(server, "death of server-" + server, sinceNanos));
      count++;
    }
  }
}
