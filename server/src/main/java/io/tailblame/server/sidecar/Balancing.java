package io.tailblame.server.sidecar;

import io.tailblame.cluster.link.Address;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * How a server keeps a tier behind a TCP balancer even. The balancer places only new connections,
 * so a server asks each client to connect again once its connection is old. It never just closes a
 * connection whose client could lose a request by that. See journal/balanced-tier.md.
 *
 * <p>Without {@code --balancer}, only HTTP/1.1 clients are moved. That flag keeps a tier of HTTP/2
 * and Redis clients even, so set it behind any TCP balancer. It is off by default, since a server
 * cannot know the address, and a move would only disturb the clients of a plain sidecar.
 *
 * @param age about how long a connection lasts
 * @param balancer where clients dial the tier, if the operator has said so
 */
public record Balancing(Duration age, @Nullable Address balancer) {
  /** For a port whose clients would not reconnect. */
  public static final Balancing NONE = new Balancing(Duration.ofDays(36_500), null);

  private static final Duration USUAL_AGE = Duration.ofSeconds(20);

  /** Connections last longer where there are many, since each new one may take a TLS handshake. */
  private static final Duration AGE_A_CONNECTION = Duration.ofMillis(20);

  /** Enough to part clients that came together. More would undo a round robin's even turns. */
  private static final double JITTER = 0.1;

  public static Balancing behind(@Nullable Address balancer) {
    return new Balancing(USUAL_AGE, balancer);
  }

  /**
   * Returns whether a client that offers both versions of HTTP is given HTTP/1.1. Every client can
   * be moved in that version, and several lose pages when they are moved in HTTP/2.
   */
  boolean prefersHttp1() {
    return balancer != null;
  }

  /** Returns when to ask a new connection to leave, on a server that has so many. */
  Duration drawAge(int connections) {
    long nanos = Math.max(age.toNanos(), connections * AGE_A_CONNECTION.toNanos());
    return Duration.ofNanos(
        (long) (nanos * ThreadLocalRandom.current().nextDouble(1 - JITTER, 1 + JITTER)));
  }
}
