package io.tailblame.lab.sim;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The names of a cell's servers, which change when a server is replaced. */
final class Directory {
  private final List<SimServer> servers = new ArrayList<>();
  private final Map<String, SimServer> byName;

  /** What each server knows, by the servers' numbers. Only its own thread uses its entry. */
  private final Map<Integer, Map<Integer, String>> known = new HashMap<>();

  /** Takes the map that all the cells share, which must be thread-safe. */
  Directory(Map<String, SimServer> byName) {
    this.byName = byName;
  }

  /** Adds a member, before the run. */
  void add(SimServer server) {
    servers.add(server);
    byName.put(server.name(), server);
    known.put(server.index, new TreeMap<>());
    for (SimServer other : servers) {
      knownTo(other).put(server.index, server.name());
      knownTo(server).put(other.index, other.name());
    }
  }

  /** Returns the servers of every cell, in order. */
  List<SimServer> fleet() {
    return byName.values().stream()
        .distinct()
        .sorted(comparingInt(server -> server.index))
        .toList();
  }

  /** Returns the server that has this name, or once had it. */
  @Nullable SimServer find(String name) {
    return byName.get(name);
  }

  /** Returns the members' names, as one of them knows them. */
  Collection<String> names(SimServer asker) {
    return knownTo(asker).values();
  }

  /** Tells the others a server's new name, which takes the place of its old one. */
  void announce(SimServer renamed) {
    String name = renamed.name();
    byName.put(name, renamed);
    knownTo(renamed).put(renamed.index, name);
    for (SimServer other : servers) {
      Runnable learn =
          () -> {
            knownTo(other).put(renamed.index, name);
            other.receive(run -> requireNonNull(run.pool()).setMembers(names(other)));
          };
      renamed.machine.send(Task.of(other.machine, learn), renamed.machine.nanos());
    }
  }

  private Map<Integer, String> knownTo(SimServer server) {
    return requireNonNull(known.get(server.index));
  }
}
