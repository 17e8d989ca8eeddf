package io.tailblame.internal.peer;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The {@linkplain Hearing#process processes} whose stored values of one backend this server has
 * taken, and that have not shown that they know the latest verdict. Guarded by the pool's lock.
 *
 * <p>A server that missed a verdict has the fleet make up for it, once it hears. If it is gone
 * before then, those who took its values must.
 */
final class Donors {
  private static final int MAX_NAMED = 1024;

  /** Stands for the donors beyond those. */
  private static final long UNNAMED = -1;

  private final Set<Long> unconfirmed = new HashSet<>();
  private final Set<Long> confirmed = new HashSet<>();

  void add(Hearing donor) {
    Long process = donor.process;
    if (!unconfirmed.contains(process) && !confirmed.contains(process)) {
      unconfirmed.add(unconfirmed.size() < MAX_NAMED ? donor.process : UNNAMED);
    }
  }

  /** Notes that a server knows the latest verdict, as it says every few seconds. */
  void confirm(Hearing server) {
    if (confirmed.size() == MAX_NAMED) {
      confirmed.clear();
    }
    confirmed.add(server.process);
    unconfirmed.remove(server.process);
  }

  /** Notes that a verdict is in force, so that no value taken so far will be renewed. */
  void clear() {
    unconfirmed.clear();
    confirmed.clear();
  }

  boolean anyIsGone(Supplier<Set<Long>> presentProcesses) {
    return !unconfirmed.isEmpty() && !presentProcesses.get().containsAll(unconfirmed);
  }
}
