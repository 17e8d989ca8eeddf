package io.tailblame.internal.fleet;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * While it is open, marks this process as one of a fleet.
 *
 * <p>The mark is on the process, and not on a cache, because a {@link
 * io.tailblame.source.ChangeLog} may be read through any wrapper, and misses other instances'
 * writes whoever reads it.
 */
public final class FleetPresence implements AutoCloseable {
  private static final Set<FleetPresence> OPEN = ConcurrentHashMap.newKeySet();

  private FleetPresence() {}

  public static FleetPresence open() {
    FleetPresence presence = new FleetPresence();
    OPEN.add(presence);
    return presence;
  }

  public static boolean isInFleet() {
    return !OPEN.isEmpty();
  }

  @Override
  public void close() {
    OPEN.remove(this);
  }
}
