package io.tailblame.server.sidecar;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.policy.PageKind;
import io.tailblame.server.net.Port;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/** What all the connections of one server share. Any thread may call it. */
public final class Sidecar {
  /**
   * How long a stopping server gives its clients to get the replies to the commands that it has.
   */
  public static final Duration DRAIN = Duration.ofSeconds(5);

  private static final long LAST_ROUND_NANOS =
      BackendSettings.MAX_DEADLINE_NANOS + AdmissionQueue.HOPELESS_NANOS;

  private static final long NEVER = Long.MAX_VALUE;

  private final Engine engine;
  private final Security security;
  private final Limits limits;
  private final Balancing balancing;
  private final Clients clients;
  private final ToLongFunction<Channel> sinceDataNanos;
  private final Map<EventLoop, Loop> loops = new ConcurrentHashMap<>();
  private volatile BackendTable backends;
  private volatile long fleetGoalNanos = Long.MAX_VALUE;
  private volatile long drainedNanos = NEVER;

  /** Takes what tells how long ago a connection's last data reached this machine. */
  public Sidecar(
      Engine engine,
      Security security,
      Limits limits,
      Balancing balancing,
      ToLongFunction<Channel> sinceDataNanos) {
    this.engine = engine;
    this.security = security;
    this.limits = limits;
    this.balancing = balancing;
    this.clients = new Clients(limits);
    this.sinceDataNanos = sinceDataNanos;
    this.backends = new BackendTable(engine.backends());
  }

  /** Returns one with the usual limits. */
  public static Sidecar of(
      Network network, Engine engine, int maxConnections, Balancing balancing) {
    return new Sidecar(
        engine,
        network.security(),
        Limits.standard(maxConnections),
        balancing,
        Port::sinceDataNanos);
  }

  public Engine engine() {
    return engine;
  }

  long now() {
    return engine.scheduler().nanos();
  }

  Loop loopOf(Channel channel) {
    return loops.computeIfAbsent(channel.eventLoop(), thread -> new Loop(thread, engine));
  }

  /** Returns how long the data that has just been read lay unread. It costs a system call. */
  long unreadNanos(Channel channel) {
    return sinceDataNanos.applyAsLong(channel);
  }

  /**
   * Returns how much of such a wait comes off a deadline. What lay unread past every deadline is
   * late whatever is done, and had better be served.
   */
  long lostNanos(long unreadNanos) {
    boolean lateAnyway =
        unreadNanos > AdmissionQueue.HOPELESS_NANOS
            && engine.backends().stream()
                .allMatch(it -> it.settings().deadlineNanos() < unreadNanos)
            && engine.pageKinds().all().stream().allMatch(it -> it.deadlineNanos() < unreadNanos);
    return lateAnyway ? AdmissionQueue.HOPELESS_NANOS : unreadNanos;
  }

  /**
   * Asks each client to leave, or else closes it once the requests that it has sent are answered.
   */
  public void drain() {
    drainedNanos = Math.min(drainedNanos, now() + DRAIN.toNanos());
    clients.drain();
  }

  boolean isDraining() {
    return drainedNanos != NEVER;
  }

  /** Returns how much of {@link #DRAIN} is left, once it has begun. */
  Duration leftToDrain() {
    return Duration.ofNanos(Math.max(0, drainedNanos - now()));
  }

  /** Returns how long it is, once it drains, until it is {@link #tooLateToFetch}. */
  Duration leftToFetch() {
    return Duration.ofNanos(Math.max(0, drainedNanos - LAST_ROUND_NANOS - now()));
  }

  /** Returns whether a miss that began now could outlast the server. */
  boolean tooLateToFetch() {
    return isDraining() && now() > drainedNanos - LAST_ROUND_NANOS;
  }

  public Security security() {
    return security;
  }

  public Balancing balancing() {
    return balancing;
  }

  /** Sets the goal of pages in a fleet that lists no kinds. */
  public void setGoalNanos(long nanos) {
    fleetGoalNanos = nanos;
  }

  long goalNanos(PageKind kind) {
    return engine.pageKinds().all().isEmpty() ? fleetGoalNanos : kind.goalNanos();
  }

  Limits limits() {
    return limits;
  }

  public Clients clients() {
    return clients;
  }

  public BackendTable backends() {
    Collection<Backend> current = engine.backends();
    BackendTable table = backends;
    if (!table.isOf(current)) {
      table = new BackendTable(current);
      backends = table;
    }
    return table;
  }
}
