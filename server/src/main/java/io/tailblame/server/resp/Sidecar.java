package io.tailblame.server.resp;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.Engine;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What all the connections of one server share. Any thread may call it. */
final class Sidecar {
  private final Engine engine;
  private final Security security;
  private final Limits limits;
  private final Clients clients;
  private final Function<Clients, String> info;
  private final ToLongFunction<Channel> sinceDataNanos;
  private final Map<EventLoop, AdmissionQueue> queues = new ConcurrentHashMap<>();
  private final LoopPlacement placement;
  private final ThreadLocal<Stalls> stalls;
  private volatile BackendTable backends;

  /** Takes what tells how long ago a connection's last data reached this machine. */
  Sidecar(
      Engine engine,
      Security security,
      Limits limits,
      LoopPlacement placement,
      Function<Clients, String> info,
      ToLongFunction<Channel> sinceDataNanos) {
    this.engine = engine;
    this.security = security;
    this.limits = limits;
    this.clients = new Clients(limits);
    this.placement = placement;
    this.info = info;
    this.sinceDataNanos = sinceDataNanos;
    this.stalls = ThreadLocal.withInitial(() -> new Stalls(engine.scheduler()));
    this.backends = new BackendTable(engine.backends());
  }

  Engine engine() {
    return engine;
  }

  long now() {
    return engine.scheduler().nanos();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
  AdmissionQueue queueOf(EventLoop loop) {
    return queues.computeIfAbsent(
        loop,
        unused ->
            new AdmissionQueue(
                engine.scheduler(),
                () -> stalls().expectedNanos(now()),
                loop,
                turn -> loop.schedule(turn, 0, NANOSECONDS)));
  }

  LoopPlacement placement() {
    return placement;
  }

  /** Returns those of the calling event loop. */
  Stalls stalls() {
    return stalls.get();
  }

  /**
   * Returns when the data that the calling loop has just read arrived. It costs a system call,
   * unless that loop is known to be reading promptly. What lay unread past every deadline is late
   * whatever is done and had better be served, so only part of its wait counts.
   */
  long arrivalNanos(Channel channel) {
    long nowNanos = now();
    if (stalls().prompt(nowNanos)) {
      return nowNanos;
    }
    long unreadNanos = sinceDataNanos.applyAsLong(channel);
    boolean lateAnyway =
        unreadNanos > AdmissionQueue.HOPELESS_NANOS
            && engine.backends().stream()
                .allMatch(it -> it.settings().deadlineNanos() < unreadNanos);
    return nowNanos - (lateAnyway ? AdmissionQueue.HOPELESS_NANOS : unreadNanos);
  }

  Security security() {
    return security;
  }

  Limits limits() {
    return limits;
  }

  Clients clients() {
    return clients;
  }

  String info() {
    return info.apply(clients);
  }

  BackendTable backends() {
    return backends;
  }

  void backendsChanged() {
    backends = new BackendTable(engine.backends());
  }
}
