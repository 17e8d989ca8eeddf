package io.tailblame.sources.http;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The connections and the memory of one source or feed. Any thread may call it. */
final class Client implements AutoCloseable {
  private final Dialer dialer;
  private final Map<String, String> headers;
  private final int connections;
  private final Pool.Lifetime lifetime;
  private final Allowance allowance;
  private final Tally smallBuffers;
  private final Map<Origin, Pool> pools = new ConcurrentHashMap<>();
  private final List<Client> siblings = new CopyOnWriteArrayList<>();

  Client(
      Dialer dialer,
      Map<String, String> headers,
      int connections,
      Pool.Lifetime lifetime,
      Allowance allowance) {
    this.lifetime = lifetime;
    this.allowance = allowance;
    this.smallBuffers = new Tally(allowance.another());
    this.dialer = dialer;
    this.headers = Map.copyOf(headers);
    this.connections = connections;
  }

  /** Returns the connections to a URL's origin. */
  Pool poolFor(URI url) {
    return pools.computeIfAbsent(
        Origin.of(url), origin -> new Pool(dialer, origin, headers, connections, lifetime));
  }

  /** See {@link Pool#retireConnections}. */
  void retireConnections() {
    pools.values().forEach(Pool::retireConnections);
  }

  /** Returns the most connections to one origin. */
  int connections() {
    return connections;
  }

  Allowance allowance() {
    return allowance;
  }

  /**
   * Returns what counts small buffers, apart from large ones that could crowd them out. Lock it to
   * use it.
   */
  Tally smallBuffers() {
    return smallBuffers;
  }

  /** Returns a client with connections of its own, which is closed with this one. */
  Client sibling(Map<String, String> itsHeaders, int itsConnections) {
    Client sibling = new Client(dialer, itsHeaders, itsConnections, lifetime, allowance);
    siblings.add(sibling);
    return sibling;
  }

  @Override
  public void close() {
    pools.values().forEach(Pool::close);
    siblings.forEach(Client::close);
    dialer.close();
  }
}
