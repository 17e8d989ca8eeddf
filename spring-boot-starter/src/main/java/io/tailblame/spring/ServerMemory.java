package io.tailblame.spring;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.memory.CacheMemory;
import io.tailblame.internal.store.ArenaStore;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The memory of an app that has no fleet file. It outlives the process if the app has a name. It is
 * a bean so that it is closed after the cache.
 */
final class ServerMemory implements AutoCloseable {
  private final TailblameProperties properties;
  private @Nullable CacheMemory memory;

  ServerMemory(TailblameProperties properties) {
    this.properties = properties;
  }

  ArenaStore open(long capacityBytes) {
    String name = properties.name();
    if (name == null) {
      return new ArenaStore(capacityBytes);
    }
    var owner =
        CacheMemory.Owner.of(
            name,
            requireNonNullElse(properties.fleetName(), ""),
            properties.controllers().stream().map(Address::parse).toList());
    memory = CacheMemory.open(properties.sharedMemory(), owner, capacityBytes);
    return memory.store();
  }

  @Nullable Path policyFile() {
    return memory == null ? null : memory.policyFile();
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
