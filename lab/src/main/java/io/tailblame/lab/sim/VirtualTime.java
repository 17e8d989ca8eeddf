package io.tailblame.lab.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs a simulation's machines, on several threads and with the same result on any number.
 *
 * <p>Time moves in steps. In each, the servers and clients run, and then the services (backends and
 * controller) catch up and prepare the next: a server never waits for a service, as {@link
 * SimBackend} explains. So each server makes many pages in a row, with its tables in the
 * processor's cache. Ties in time are broken by the sender's own count, so nothing depends on which
 * thread ran what. Observers run between steps, alone, and may look at any machine.
 *
 * <p>Servers that talk to each other instead move together a hop at a time, within which none can
 * affect another. A hop holds about one page, which no two threads can share. So a long step
 * <em>gathers</em> its pages, and they all start at its first hop. Each then takes as long as it
 * would have, and its fetches join the backends' queues at their true times.
 */
final class VirtualTime {
  /** How long a message between two processes takes. */
  static final long HOP_NANOS = 250_000;

  /** The longest step that is not gathered. */
  static final long SHORT_STEP_NANOS = 10_000_000;

  final long stepNanos;

  private final boolean serversTalk;
  private final List<Agenda> servers = new ArrayList<>();
  private final List<Agenda> services = new ArrayList<>();
  private final Host observer = new Host(0, this::gathered);
  private long serversNanos;

  VirtualTime(long stepNanos, boolean serversTalk) {
    this.stepNanos = stepNanos;
    this.serversTalk = serversTalk;
  }

  /** Returns a machine that runs with the servers. */
  Host newServer() {
    return newHost(servers);
  }

  Host newService() {
    return newHost(services);
  }

  private Host newHost(List<Agenda> kind) {
    Host host = new Host(servers.size() + services.size() + 1, this::gathered);
    kind.add(host.agenda);
    return host;
  }

  private long gathered(long nanos) {
    boolean gathers = serversTalk && stepNanos > SHORT_STEP_NANOS;
    return gathers ? nanos - nanos % stepNanos + HOP_NANOS : nanos;
  }

  /** Returns the host for observers, which must send nothing. */
  Host observer() {
    return observer;
  }

  /** Tells a service how far the servers have got. Its messages must arrive no earlier. */
  long serversNanos() {
    return serversNanos;
  }

  /** Runs, once, everything that is due up to a time. */
  void run(long endNanos, int threads) {
    long strideNanos = serversTalk ? HOP_NANOS : stepNanos;
    try (Crew crew = new Crew(Math.min(threads, servers.size()))) {
      for (long nanos = 0; nanos <= endNanos + stepNanos; nanos += stepNanos) {
        while (serversNanos < nanos) {
          serversNanos = Math.min(nanos, serversNanos + strideNanos);
          runBefore(crew, servers, serversNanos);
        }
        runBefore(crew, services, nanos + 1);
        observer.agenda.runBefore(nanos + 1);
      }
    }
    servers.forEach(agenda -> agenda.runBefore(serversNanos)); // Idle clocks lag.
  }

  private static void runBefore(Crew crew, List<Agenda> agendas, long nanos) {
    int[] busy = new int[agendas.size()];
    int count = 0;
    for (int job = 0; job < busy.length; job++) {
      busy[count] = job;
      count += agendas.get(job).mayHaveWorkBefore(nanos) ? 1 : 0;
    }
    crew.runAll(Arrays.copyOf(busy, count), job -> agendas.get(job).runBefore(nanos));
  }
}
