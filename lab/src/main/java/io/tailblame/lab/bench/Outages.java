package io.tailblame.lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.lab.check.FaultLog;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices the deaths of servers on other machines, on a thread of its own. Only a refused
 * connection counts, since a server that is merely silent may be at fault itself.
 */
final class Outages implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 250;

  private final List<InetSocketAddress> servers;
  private final FaultLog faults;
  private final long[] aliveNanos;
  private final Map<Integer, FaultLog.Entry> dead = new HashMap<>();
  private final AtomicInteger count = new AtomicInteger();
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  /** Starts to watch servers that are all up. */
  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
  Outages(List<InetSocketAddress> servers, FaultLog faults) {
    this.servers = servers;
    this.faults = faults;
    this.aliveNanos = servers.stream().mapToLong(server -> Clock.SYSTEM.nanos()).toArray();
    thread.scheduleWithFixedDelay(this::probeAll, 0, INTERVAL_MILLIS, MILLISECONDS);
  }

  /** Returns how many deaths it has seen. */
  int count() {
    return count.get();
  }

  private void probeAll() {
    for (int server = 0; server < servers.size(); server++) {
      probe(server);
    }
  }

  private void probe(int server) {
    long nanos = Clock.SYSTEM.nanos();
    try (Socket socket = new Socket()) {
      socket.connect(servers.get(server), INTERVAL_MILLIS);
      aliveNanos[server] = nanos;
      FaultLog.Entry ended = dead.remove(server);
      if (ended != null) {
        ended.end(Clock.SYSTEM.nanos());
      }
    } catch (ConnectException refused) {
      if (!dead.containsKey(server)) {
        dead.put(server, faults.hit(server, "death of server-" + server, aliveNanos[server]));
        count.incrementAndGet();
      }
    } catch (IOException silent) {
      // This proves nothing either way.
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
