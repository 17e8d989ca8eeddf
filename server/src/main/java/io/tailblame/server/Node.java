package io.tailblame.server;

import io.tailblame.cluster.link.Network;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Wiring;
import io.tailblame.server.sources.ProcessLoops;
import io.tailblame.time.Scheduler;
import java.util.Optional;

/**
 * What every kind of process has before it takes up its role.
 *
 * @param fleet the file as it was at the start
 * @param resources closed when the process stops
 */
record Node(String id, Fleet fleet, Network network, Scheduler scheduler, Resources resources) {
  Node {
    if (!id.matches("[A-Za-z0-9_.:-]{1,128}")) {
      throw new ConfigException("an id takes up to 128 letters, digits, '.', ':', '-' or '_'");
    }
  }

  <T extends AutoCloseable> T own(T resource) {
    return resources.own(resource);
  }

  /** Returns what to lend to one backend, which keeps what it opens in {@code owner}. */
  Wiring wiring(String backend, Resources owner) {
    return wiring(backend, owner, /* standsIn= */ false);
  }

  /** Returns the same for a feed that a server opens to stand in for the relays. */
  Wiring standInsWiring(String backend, Resources owner) {
    return wiring(backend, owner, /* standsIn= */ true);
  }

  private Wiring wiring(String backend, Resources owner, boolean standsIn) {
    return new Wiring() {
      @Override
      public String backend() {
        return backend;
      }

      @Override
      public String processId() {
        return id;
      }

      @Override
      public boolean standsIn() {
        return standsIn;
      }

      @Override
      public Network network() {
        return network;
      }

      @Override
      public Scheduler scheduler() {
        return scheduler;
      }

      @Override
      public <T extends AutoCloseable> T own(T resource) {
        return owner.own(resource);
      }

      @Override
      public <T> Optional<T> shared(Class<T> type) {
        return Optional.of(new ProcessLoops(network)).filter(type::isInstance).map(type::cast);
      }
    };
  }
}
