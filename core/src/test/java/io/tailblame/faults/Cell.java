package io.tailblame.faults;

import io.tailblame.disk.Disk;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.store.ArenaStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;

/**
 * Real engines and stores on one thread, joined by wires that a test can spoil. Whatever else a
 * test asserts, time cannot pass in a cell that has broken one of its named invariants.
 */
final class Cell {
  final Time time = new Time();
  final Random random;
  final Map<String, Origin> origins = new LinkedHashMap<>();
  final Map<String, Server> servers = new LinkedHashMap<>();

  /** Whether the servers that start join a cell. */
  boolean pools = true;

  private final Map<List<String>, Wire> peerWires = new HashMap<>();
  private final List<String> broken = new ArrayList<>();

  Cell(long seed) {
    random = new Random(seed);
    time.afterEachEvent(
        () -> {
          if (!broken.isEmpty()) {
            throw new AssertionError("seed " + seed + ", " + broken.get(0));
          }
        });
  }

  Origin addOrigin(String name) {
    return origins.computeIfAbsent(name, unused -> new Origin(name, time));
  }

  /** Starts a server for every origin, in place of any other of that name. */
  Server start(String name, double clockSpeed, UnaryOperator<BackendSettings> settings) {
    return start(name, clockSpeed, Server.emptyStore(), settings);
  }

  Server start(
      String name, double clockSpeed, ArenaStore store, UnaryOperator<BackendSettings> settings) {
    return start(name, new Host(time, clockSpeed), store, null, settings);
  }

  Server start(
      String name,
      Host host,
      ArenaStore store,
      Disk disk,
      UnaryOperator<BackendSettings> settings) {
    Server server = new Server(this, name, host, store, disk, settings);
    Server old = servers.put(name, server);
    if (old != null) {
      old.host.kill();
    }
    return server;
  }

  Server start(String name, UnaryOperator<BackendSettings> settings) {
    return start(name, 1, settings);
  }

  /** Tells every server of every other, and lets them and their feeds settle. */
  void join() {
    servers.values().forEach(server -> server.pool.setMembers(servers.keySet()));
    time.pass(Time.SECOND);
  }

  Wire wire() {
    return new Wire(time, random);
  }

  Wire peerWire(String from, String to) {
    return peerWires.computeIfAbsent(List.of(from, to), unused -> wire());
  }

  /** Notes a broken invariant. Throwing here would be caught and logged by the engine. */
  void require(boolean holds, String invariant, Object detail) {
    if (!holds) {
      broken.add("at %.4f s, %s: %s".formatted(time.now() / 1e9, invariant, detail));
    }
  }
}
