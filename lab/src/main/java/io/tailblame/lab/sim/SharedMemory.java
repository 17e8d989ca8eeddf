package io.tailblame.lab.sim;

import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import org.jspecify.annotations.Nullable;

/** The shared memory of one server's machine. It outlives each process, but not a loss of power. */
final class SharedMemory {
  private final World world;

  /** Whether any process here could find another's memory, which takes a few MB more. */
  private final boolean isTakenUp;

  /** The store of the latest process, just as that process left it. */
  private @Nullable Store left;

  SharedMemory(World world, int server) {
    this.world = world;
    isTakenUp =
        !world.timeline.deploys().isEmpty()
            || world.timeline.spells(Effect.RESTART_SERVERS, server).stream()
                .anyMatch(Spell::keepsMemory);
  }

  /** Returns a starting process's store. The baselines' stores start empty. */
  Store open() {
    long capacityBytes = world.scenario.cacheBytes() - SimDisk.indexBytes(world.scenario);
    Store store = left instanceof ArenaStore ? left : world.setup.stores().apply(capacityBytes);
    left = isTakenUp && store instanceof ArenaStore arena ? arena.successor() : store;
    return left;
  }

  /** Does what a process does as it stops cleanly. */
  void close() {
    if (left instanceof ArenaStore arena && !arena.close()) {
      lose();
    }
  }

  void lose() {
    left = null;
  }
}
