package io.tailblame.sources.http;

import static java.util.Objects.requireNonNullElseGet;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.time.Clock;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connections, credentials and memory of one source or feed. Any thread may call it. */
final class Client implements AutoCloseable {
  private final Dialer dialer;
  private final ClientTls tls;
  private final Allowance allowance;
  private final Tally smallBuffers;
  private final List<Pool> pools = new CopyOnWriteArrayList<>();
  private final @Nullable AccessTokens tokens;

  Client(Dialer dialer, Allowance allowance, ClientTls tls, @Nullable ClientCredentials oauth) {
    this.tls = tls;
    this.dialer = dialer;
    this.allowance = allowance;
    // Small buffers are counted apart, or large ones could crowd them out.
    this.smallBuffers = new Tally(allowance.another());
    this.tokens = oauth == null ? null : new AccessTokens(oauth, this, Clock.SYSTEM);
  }

  /** Returns new connections to a URL's origin, which are closed with this client. */
  Pool newPool(
      URI url, Map<String, Supplier<String>> headers, int connections, Pool.Lifetime lifetime) {
    Origin origin = Origin.of(url);
    Pool pool =
        new Pool(dialer, origin, tls, new CommonHeaders(origin, headers), connections, lifetime);
    pools.add(pool);
    return pool;
  }

  /** Hands a request to {@code send} once it has any OAuth token that it needs, or fails it. */
  void authorize(Exchange exchange, Consumer<Exchange> send) {
    if (tokens == null) {
      send.accept(exchange);
      return;
    }
    var unused =
        requireNonNullElseGet(exchange.newToken, tokens::current)
            .whenComplete(
                (token, failure) -> {
                  if (failure == null) {
                    exchange.authorize(token);
                    send.accept(exchange);
                  } else {
                    exchange.fail(failure);
                  }
                });
  }

  /** See {@link Pool#retireConnections}. */
  void retireConnections() {
    pools.forEach(Pool::retireConnections);
  }

  Allowance allowance() {
    return allowance;
  }

  Body newBody() {
    return new Body(allowance, smallBuffers);
  }

  @Override
  public void close() {
    pools.forEach(Pool::close);
    dialer.close();
  }
}
