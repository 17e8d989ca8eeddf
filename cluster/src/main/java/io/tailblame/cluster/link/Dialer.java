package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.DialRule.Turn;
import io.tailblame.time.Clock;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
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
 * <p>Names are looked up again every two seconds, or as its rule says. A machine that a name no
 * longer stands for keeps its link, but is not dialled again. A failure is logged when its reason
 * changes, not on each try. A {@link DialRule} may hold its tries back. A {@link DialPace} spaces
 * those after the first, and after the first that follows a lost link.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A listener needs no further handling.
public final class Dialer implements Transport.Endpoint {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  /** A window limits these tries already, and one that a full network delays should count. */
  private static final int WINDOWED_TIMEOUT_MILLIS = 6000;

  private final Network network;
  private final EventLoop loop;
  private final Resolver resolver;
  private final Protocol protocol;
  private final String name;
  private final LinkHandler handler;
  private final DialRule rule;
  private final Map<InetSocketAddress, Target> targets = new HashMap<>();
  private Set<InetSocketAddress> wanted = Set.of();
  private volatile boolean closed;

  /** Whether a lookup is under way or too recent to repeat, and whether another should follow. */
  private boolean looking;

  private boolean addressesInDoubt;

  Dialer(
      Network network,
      EventLoop loop,
      Resolver resolver,
      Protocol protocol,
      String name,
      LinkHandler handler,
      DialRule rule) {
    this.network = network;
    this.loop = loop;
    this.resolver = resolver;
    this.protocol = protocol;
    this.name = name;
    this.handler = handler;
    this.rule = rule;
  }

  void lookUp() {
    addressesInDoubt = looking;
    if (!looking && !closed) {
      looking = true;
      resolver.lookUp(loop, this::follow, this::lookUpIfDue);
    }
  }

  private void lookUpIfDue() {
    looking = false;
    if (addressesInDoubt || wanted.isEmpty() || rule.watchesNames()) {
      lookUp();
    }
  }

  private void follow(Set<InetSocketAddress> machines) {
    wanted = machines;
    rule.found(machines.size());
    List<InetSocketAddress> added = new ArrayList<>(machines);
    added.removeIf(targets::containsKey);
    // Or every server would dial the same seed first.
    Collections.shuffle(added, ThreadLocalRandom.current());
    for (InetSocketAddress machine : added) {
      Target target = new Target(machine);
      targets.put(machine, target);
      target.connect();
    }
  }

  /** Looks its names up again, and asks its rule about the machines that it has left alone. */
  public void review() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            lookUp();
            List.copyOf(targets.values()).stream()
                .filter(it -> it.leftAlone)
                .forEach(Target::connect);
          });
    }
  }

  /** Dials each machine that it is waiting to dial again, or has left alone, as if it were new. */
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

  private final class Target implements DialWindow.Waiter {
    private final InetSocketAddress machine;
    private @Nullable Connection connection;
    private long backoffMillis = FIRST_BACKOFF_MILLIS;
    private long lostNanos = Long.MIN_VALUE;
    private String lastFailure = "";
    private @Nullable Future<?> waiting;
    private boolean leftAlone;

    /** Whether it waits in the window. One that is promoted is in two lines, and leaves both. */
    private boolean inLine;

    /** The turn that its last try has earned it in the window. */
    private @Nullable Turn earned;

    Target(InetSocketAddress machine) {
      this.machine = machine;
    }

    boolean isOpen() {
      return connection != null && connection.wasOpened();
    }

    void connect() {
      DialPace pace = rule.pace();
      Turn turn = turn();
      if (turn == Turn.NONE) {
        return;
      }
      if (pace == null || turn == Turn.NOW) {
        dial(null);
      } else {
        inLine = true;
        pace.window.await(this, earned == null ? turn : earned, loop);
      }
    }

    private Turn turn() {
      waiting = null;
      inLine = false;
      if (closed || !wanted.contains(machine)) {
        targets.remove(machine);
        return Turn.NONE;
      }
      Turn turn = rule.turnOf(machine);
      leftAlone = turn == Turn.NONE;
      earned = leftAlone ? null : earned;
      return turn;
    }

    @Override
    public boolean stillWaits() {
      return inLine && turn() != Turn.NONE;
    }

    @Override
    public void dial(DialWindow.@Nullable Place place) {
      if (network.security().allows(machine)) {
        ChannelFuture connecting = bootstrap(place).connect(machine);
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

    private Bootstrap bootstrap(DialWindow.@Nullable Place place) {
      return new Bootstrap()
          .group(loop)
          .channel(network.channelType())
          .option(
              ChannelOption.CONNECT_TIMEOUT_MILLIS,
              place == null ? CONNECT_TIMEOUT_MILLIS : WINDOWED_TIMEOUT_MILLIS)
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
                  if (place != null) {
                    connection.whenOpened(place::opened);
                  }
                }
              });
    }

    private void retry(@Nullable Throwable connectFailure) {
      if (closed || loop.isShuttingDown()) {
        return;
      }
      boolean wasOpened = isOpen();
      long nowNanos = Clock.SYSTEM.nanos();
      String failure =
          connectFailure == null && connection != null
              ? connection.failure()
              : String.valueOf(connectFailure == null ? null : connectFailure.getMessage());
      if (wasOpened || !failure.equals(lastFailure)) {
        String what = wasOpened ? "Lost the" : "Cannot open a";
        network.warnings.warn(what, protocol, Address.of(machine), failure, nowNanos);
      }
      lastFailure = failure;
      connection = null;
      backoffMillis =
          wasOpened ? FIRST_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
      // A machine that keeps hanging up waits its turn too.
      boolean atOnce = wasOpened && lostNanos < nowNanos - MILLISECONDS.toNanos(MAX_BACKOFF_MILLIS);
      lostNanos = wasOpened ? nowNanos : lostNanos;
      earned = wasOpened ? Turn.FIRST : Turn.LAST;
      lookUp();
      waiting = loop.schedule(atOnce ? this::connect : this::awaitTurn, delayMillis, MILLISECONDS);
    }

    private void awaitTurn() {
      DialPace shared = rule.pace();
      long nanos = shared == null ? 0 : shared.nanosToTurn(lostNanos, Clock.SYSTEM.nanos());
      waiting = loop.schedule(this::connect, nanos, NANOSECONDS);
    }

    void hurry() {
      boolean promoted = earned == Turn.LAST;
      earned = promoted ? null : earned;
      if (leftAlone || (promoted && inLine) || (waiting != null && waiting.cancel(false))) {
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
