package io.tailblame.spring;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.cluster.NameLock;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.memory.CacheMemory;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.Tasks;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The memory of an app that has no fleet file, and its hold on its name. The memory outlives the
 * process if the app has a name. This is a bean so that it is closed after the cache.
 */
final class ServerMemory implements AutoCloseable {
  private final TailblameProperties properties;
  private @Nullable CacheMemory memory;
  private @Nullable NameLock nameLock;

  ServerMemory(TailblameProperties properties) {
    this.properties = properties;
  }

  ArenaStore open(long capacityBytes) {
    String name = properties.name();
    if (name == null) {
      return new ArenaStore(capacityBytes);
    }
    claimName();
    var owner =
        CacheMemory.Owner.of(
            name, fleetName(), properties.controllers().stream().map(Address::parse).toList());
    memory = CacheMemory.open(properties.sharedMemory(), owner, capacityBytes);
    return memory.store();
  }

  /** Waits for the last process of this name to stop, so that this one can have its cache. */
  synchronized void claimName() {
    if (nameLock == null) {
      nameLock =
          Tasks.callOnOwnThread(
              () -> NameLock.take(Fleet.settings(properties), fleetName(), () -> false));
    }
  }

  private String fleetName() {
    return requireNonNullElse(properties.fleetName(), "");
  }

  @Nullable Path policyFile() {
    return memory == null ? null : memory.policyFile();
  }

  @Override
  public synchronized void close() {
    if (memory != null) {
      memory.close();
    }
    if (nameLock != null) {
      nameLock.close();
    }
  }
}
