package io.tailblame.lab.sim;

import java.util.Arrays;

/**
 * Runs a simulation's machines, on several threads and with the same result on any number.
 *
 * <p>Machines affect each other only by messages, and every message takes a hop. So time moves in
 * short steps, within which machines cannot affect each other. In each step the servers run, and
 * then the services (backends, controller and clients), whose clocks are kept a hop ahead. A step
 * is one hop if servers talk to each other, and otherwise a round trip. Ties in time are broken by
 * the sender's own count, so nothing depends on which thread ran what. Observers run between steps,
 * alone, and may look at any machine.
 */
final class VirtualTime {
  /** How long a message between two processes takes. */
  static final long HOP_NANOS = 250_000;

  private final Shard[] shards;
  private final Host observer;
  private int servers;
  private int services;
  private boolean serversTurn;
  private long beforeNanos;

  VirtualTime(int threads) {
    shards = new Shard[threads];
    Arrays.setAll(shards, index -> new Shard(index, threads));
    observer = new Host(shards[0], new Agenda(), 0);
  }

  Host newServer() {
    Shard shard = shards[servers++ % shards.length];
    return new Host(shard, shard.servers, servers + services);
  }

  Host newService() {
    Shard shard = shards[services++ % shards.length];
    return new Host(shard, shard.services, servers + services);
  }

  /** Returns the host for observers, which must send nothing. */
  Host observer() {
    return observer;
  }

  /** Runs, once, everything that is due up to a time. */
  void run(long endNanos, boolean serversTalk) {
    long stepNanos = serversTalk ? HOP_NANOS : 2 * HOP_NANOS;
    try (Crew crew = new Crew(shards.length, this::runShard, index -> shards[index].prepare())) {
      for (long nanos = 0; nanos <= endNanos + stepNanos; nanos += stepNanos) {
        serversTurn = true;
        beforeNanos = nanos;
        crew.runAll();
        serversTurn = false;
        crew.runAll();
        observer.agenda.runBefore(nanos);
      }
    }
  }

  private void runShard(int index) {
    if (serversTurn) {
      shards[index].runServers(shards, beforeNanos);
    } else {
      shards[index].runServices(shards, beforeNanos + HOP_NANOS);
    }
  }
}
