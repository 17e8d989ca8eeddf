package io.tailblame.sources.http;

import io.tailblame.internal.memory.Allowance;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The connections and the memory of one source or feed. Any thread may call it. */
final class Client implements AutoCloseable {
  private final Dialer dialer;
  private final Map<String, String> headers;
  private final int connections;
  private final Pool.Lifetime lifetime;
  private final Allowance allowance;
  private final Map<Origin, Pool> pools = new ConcurrentHashMap<>();

  Client(
      Dialer dialer,
      Map<String, String> headers,
      int connections,
      Pool.Lifetime lifetime,
      Allowance allowance) {
    this.lifetime = lifetime;
    this.allowance = allowance;
    this.dialer = dialer;
    this.headers = Map.copyOf(headers);
    this.connections = connections;
  }

  /** Returns the connections to a URL's origin. */
  Pool poolFor(URI url) {
    return pools.computeIfAbsent(
        Origin.of(url), origin -> new Pool(dialer, origin, headers, connections, lifetime));
  }

  /** Returns the most connections to one origin. */
  int connections() {
    return connections;
  }

  Allowance allowance() {
    return allowance;
  }

  @Override
  public void close() {
    pools.values().forEach(Pool::close);
    dialer.close();
  }
}
