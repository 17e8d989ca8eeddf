package io.tailblame.internal.peer;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The {@linkplain Hearing#process processes} whose stored values of one backend this server has
 * taken, and that have not shown that they know the latest verdict. Guarded by the pool's lock.
 *
 * <p>A server that missed a verdict has the fleet make up for it, once it hears. If it is gone
 * before then, those who took its values must.
 */
final class Donors {
  private static final int MAX_NAMED = 2 * Pool.MAX_SERVERS;

  private final Map<Long, Peer> unconfirmed = new LinkedHashMap<>();
  private final Set<Long> confirmed = new HashSet<>();

  /** Whether there are donors beyond those. */
  private boolean anyIsUnnamed;

  /** The mark of the verdict that the confirmed donors know. */
  private long mark;

  void add(Peer donor) {
    Long process = donor.hearing.process;
    if (!unconfirmed.containsKey(process) && !confirmed.contains(process)) {
      if (unconfirmed.size() < MAX_NAMED) {
        unconfirmed.put(process, donor);
      } else {
        anyIsUnnamed = true;
      }
    }
  }

  /** Notes that a server knows the latest verdict, which has this mark. */
  void confirm(Peer server, long latestMark) {
    if (confirmed.size() == MAX_NAMED || latestMark != mark) {
      confirmed.clear();
      mark = latestMark;
    }
    confirmed.add(server.hearing.process);
    unconfirmed.remove(server.hearing.process);
  }

  /** Notes that a verdict is in force, so that no value taken so far will be renewed. */
  void clear(long latestMark) {
    unconfirmed.clear();
    anyIsUnnamed = false;
    if (latestMark != mark) {
      confirmed.clear();
    }
  }

  Collection<Peer> unconfirmed() {
    return unconfirmed.values();
  }

  boolean anyIsGone(Members members) {
    return anyIsUnnamed
        || unconfirmed.entrySet().stream()
            .anyMatch(
                it -> {
                  Peer present = members.get(it.getValue().name);
                  return present == null || present.hearing.process != it.getKey();
                });
  }
}
