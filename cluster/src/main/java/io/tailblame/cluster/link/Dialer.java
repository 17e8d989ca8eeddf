package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.tailblame.time.Clock;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one link open to each machine behind some addresses. Any thread may close it; all else
 * happens on one event loop.
 *
 * <p>Names are looked up again every two seconds. A machine that a name no longer stands for keeps
 * its link, but is not dialled again. A failure is logged when its reason changes, not on each try.
 * Dialers may share a {@link DialPace} for the tries after the first, and after the first that
 * follows a lost link.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener needs no further handling.
public final class Dialer implements Transport.Endpoint {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private final Network network;
  private final EventLoop loop;
  private final Resolver resolver;
  private final Protocol protocol;
  private final String name;
  private final LinkHandler handler;
  private final Map<InetSocketAddress, Target> targets = new HashMap<>();
  private Set<InetSocketAddress> wanted = Set.of();
  private volatile boolean closed;
  private volatile @Nullable DialPace pace;

  Dialer(
      Network network,
      EventLoop loop,
      Resolver resolver,
      Protocol protocol,
      String name,
      LinkHandler handler) {
    this.network = network;
    this.loop = loop;
    this.resolver = resolver;
    this.protocol = protocol;
    this.name = name;
    this.handler = handler;
  }

  void start() {
    resolver.follow(loop, () -> !closed, this::follow);
  }

  private void follow(Set<InetSocketAddress> machines) {
    wanted = machines;
    for (InetSocketAddress machine : machines) {
      if (!targets.containsKey(machine)) {
        Target target = new Target(machine);
        targets.put(machine, target);
        target.connect();
      }
    }
  }

  /** Makes it wait its turn before it dials a machine again. */
  public Dialer pacedBy(DialPace shared) {
    pace = shared;
    return this;
  }

  /** Dials at once each machine that it is waiting to dial again. */
  public void hurry() {
    if (!loop.isShuttingDown()) {
      loop.execute(() -> List.copyOf(targets.values()).forEach(Target::hurry));
    }
  }

  /** Closes the links soon, and dials no more. */
  @Override
  public void close() {
    closed = true;
    if (!loop.isShuttingDown()) {
      loop.execute(() -> targets.values().forEach(Target::hangUp));
    }
  }

  private final class Target {
    private final InetSocketAddress machine;
    private @Nullable Connection connection;
    private long backoffMillis = FIRST_BACKOFF_MILLIS;
    private long lostNanos = Long.MIN_VALUE;
    private String lastFailure = "";
    private @Nullable Future<?> waiting;

    Target(InetSocketAddress machine) {
      this.machine = machine;
    }

    void connect() {
      waiting = null;
      if (closed || !wanted.contains(machine)) {
        targets.remove(machine);
      } else if (network.security().allows(machine)) {
        ChannelFuture connecting = bootstrap().connect(machine);
        connecting.addListener(
            done -> {
              if (done.isSuccess()) {
                connecting.channel().closeFuture().addListener(gone -> retry(null));
              } else {
                retry(done.cause());
              }
            });
      } else {
        LOG.error("Refusing to dial {} without a secret, as it is not loopback", machine);
      }
    }

    private Bootstrap bootstrap() {
      return new Bootstrap()
          .group(loop)
          .channel(network.channelType())
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  network.security().secureDialled(channel);
                  connection =
                      new Connection(
                          channel,
                          protocol,
                          name,
                          network.security(),
                          network.identity(),
                          true,
                          handler);
                }
              });
    }

    private void retry(@Nullable Throwable connectFailure) {
      if (closed || loop.isShuttingDown()) {
        return;
      }
      boolean wasOpened = connection != null && connection.wasOpened();
      String failure =
          connectFailure == null && connection != null
              ? connection.failure()
              : String.valueOf(connectFailure == null ? null : connectFailure.getMessage());
      if (wasOpened || !failure.equals(lastFailure)) {
        LOG.warn(
            "{} {} link to {}: {}",
            wasOpened ? "Lost the" : "Cannot open a",
            protocol.name(),
            Address.of(machine),
            failure);
      }
      lastFailure = failure;
      connection = null;
      backoffMillis =
          wasOpened ? FIRST_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
      long nowNanos = Clock.SYSTEM.nanos();
      // A machine that keeps hanging up waits its turn too.
      boolean atOnce = wasOpened && lostNanos < nowNanos - MILLISECONDS.toNanos(MAX_BACKOFF_MILLIS);
      lostNanos = wasOpened ? nowNanos : lostNanos;
      waiting = loop.schedule(atOnce ? this::connect : this::awaitTurn, delayMillis, MILLISECONDS);
    }

    private void awaitTurn() {
      DialPace shared = pace;
      long nanos = shared == null ? 0 : shared.nanosToTurn(lostNanos, Clock.SYSTEM.nanos());
      waiting = loop.schedule(this::connect, nanos, NANOSECONDS);
    }

    void hurry() {
      if (waiting != null && waiting.cancel(false)) {
        connect();
      }
    }

    void hangUp() {
      if (connection != null) {
        connection.close();
      }
    }
  }
}
