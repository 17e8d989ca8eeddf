package io.tailblame.sources.grpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * A service's instances, one for each address of its host's name. Any thread may call it.
 *
 * <p>gRPC's own resolver follows neither a move nor a new instance, and its balancer would give a
 * frozen instance its share of the calls until those had filled {@code max_calls}.
 */
final class Instances implements AutoCloseable {
  private final String host;
  private final NameWatch.Resolver names;
  private final Function<InetAddress, ManagedChannel> opener;
  private final Map<InetAddress, Instance> byAddress = new HashMap<>();
  private final CompletableFuture<Boolean> firstLook = new CompletableFuture<>();
  private final AtomicInteger turn = new AtomicInteger();

  /** They are shut at the next upkeep, since a call may just be starting on one. */
  private final List<ManagedChannel> retired = new ArrayList<>();

  private volatile List<Instance> all = List.of();
  private volatile String problem = "its name has not been found yet";
  private boolean closed;

  Instances(String host, NameWatch.Resolver names, Function<InetAddress, ManagedChannel> opener) {
    this.host = host;
    this.names = names;
    this.opener = opener;
  }

  /** Looks the name up, which may block. If that fails, the addresses that it had stay in use. */
  void keepUp() {
    List<InetAddress> addresses = List.of();
    try {
      addresses = List.of(names.resolve(host));
    } catch (UnknownHostException e) {
      problem = Refusal.reasonFor(e);
    }
    follow(addresses);
    firstLook.complete(true);
  }

  private synchronized void follow(List<InetAddress> addresses) {
    if (closed) {
      return;
    }
    retired.removeIf(channel -> channel.shutdown().isTerminated());
    for (InetAddress known : List.copyOf(byAddress.keySet())) {
      if (!addresses.isEmpty() && !addresses.contains(known)) {
        requireNonNull(byAddress.remove(known)).close(retired::add);
      }
    }
    addresses.forEach(
        address -> byAddress.computeIfAbsent(address, it -> new Instance(() -> opener.apply(it))));
    all = List.copyOf(byAddress.values());
    all.forEach(instance -> instance.keepUp(retired::add));
  }

  /** Starts a call at the connected instance that has the fewest under way. */
  CompletableFuture<Instance.Reply> call(
      Deadline deadline, Function<ManagedChannel, CompletableFuture<byte[]>> start) {
    return firstLook
        .copy()
        .completeOnTimeout(false, deadline.timeRemaining(MILLISECONDS), MILLISECONDS)
        .thenCompose(looked -> callLeastLoaded(start));
  }

  private CompletableFuture<Instance.Reply> callLeastLoaded(
      Function<ManagedChannel, CompletableFuture<byte[]>> start) {
    List<Instance> inTurn = new ArrayList<>(all);
    if (inTurn.isEmpty()) {
      return failedFuture(
          new Refusal(Fault.UNREACHED, "cannot connect to the service: " + problem));
    }
    Collections.rotate(inTurn, turn.incrementAndGet());
    return Collections.min(inTurn, Comparator.comparingLong(Instance::load)).call(start);
  }

  @Override
  public synchronized void close() {
    closed = true;
    all.forEach(instance -> instance.close(retired::add));
    retired.forEach(ManagedChannel::shutdownNow);
  }
}
