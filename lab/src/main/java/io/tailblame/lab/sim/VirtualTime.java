package io.tailblame.lab.sim;

import java.util.ArrayList;
import java.util.List;

/**
 * Runs a simulation's machines, on several threads and with the same result on any number.
 *
 * <p>Time moves in steps. In each, the servers run, and then the services (backends, controller and
 * clients) catch up and prepare the next: a server never waits for a service, as {@link SimBackend}
 * explains. So each server makes many pages in a row, with its tables in the processor's cache.
 * Servers that talk to each other instead move together a hop at a time, within which none can
 * affect another. Ties in time are broken by the sender's own count, so nothing depends on which
 * thread ran what. Observers run between steps, alone, and may look at any machine.
 */
final class VirtualTime {
  /** How long a message between two processes takes. */
  static final long HOP_NANOS = 250_000;

  final long stepNanos;

  private final List<Agenda> servers = new ArrayList<>();
  private final List<Agenda> services = new ArrayList<>();
  private final Host observer = new Host(0);
  private long serversNanos;

  VirtualTime(long stepNanos) {
    this.stepNanos = stepNanos;
  }

  Host newServer() {
    return newHost(servers);
  }

  Host newService() {
    return newHost(services);
  }

  private Host newHost(List<Agenda> kind) {
    Host host = new Host(servers.size() + services.size() + 1);
    kind.add(host.agenda);
    return host;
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
  void run(long endNanos, boolean serversTalk, int threads) {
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
  }

  private static void runBefore(Crew crew, List<Agenda> agendas, long nanos) {
    crew.runAll(agendas.size(), job -> agendas.get(job).runBefore(nanos));
  }
}
