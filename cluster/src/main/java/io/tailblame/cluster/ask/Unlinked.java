package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.ask.Answers.Silence;
import io.tailblame.cluster.control.ServerId;
import java.util.HashMap;
import java.util.Map;

/**
 * The servers that may hold values, and that neither a controller nor a peer would tell of a drop
 * once they have no link to the controller. Thread-safe.
 */
public final class Unlinked {
  /** A stopped server's cache lasts this long in shared memory. */
  private static final long KEPT_NANOS = HOURS.toNanos(1);

  /** A running server dials again within a second. */
  private static final long REFUSED_NANOS = SECONDS.toNanos(5);

  /** Anyone can give a name and be refused. */
  private static final int MAX_REFUSED = 4096;

  /** When each server that has no port for peers last reported. */
  private final Map<String, Long> peerlessNanos = new HashMap<>();

  private final Map<String, Long> refusedNanos = new HashMap<>();

  public synchronized void reported(ServerId server, long nowNanos) {
    if (server.peerAddress() == null) {
      peerlessNanos.put(server.name(), nowNanos);
    } else {
      peerlessNanos.remove(server.name());
    }
  }

  /** Notes a server that has another fleet's name or another secret, as while either changes. */
  public synchronized void refused(String server, long nowNanos) {
    if (refusedNanos.size() < MAX_REFUSED) {
      refusedNanos.put(server, nowNanos);
    }
  }

  public synchronized void forgetOld(long nowNanos) {
    peerlessNanos.values().removeIf(nanos -> nowNanos - nanos > KEPT_NANOS);
    refusedNanos.values().removeIf(nanos -> nowNanos - nanos > REFUSED_NANOS);
  }

  /** Returns each such server, with why it would miss a drop. Some may have a link now. */
  public synchronized Map<String, Silence> servers() {
    Map<String, Silence> servers = new HashMap<>();
    peerlessNanos.keySet().forEach(name -> servers.put(name, Silence.AWAY_WITH_NO_PEERS));
    refusedNanos.keySet().forEach(name -> servers.put(name, Silence.REFUSED));
    return servers;
  }
}
