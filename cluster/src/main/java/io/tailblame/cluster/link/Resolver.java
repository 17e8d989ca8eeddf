package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.time.Tasks;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the machines that some addresses stand for, without blocking the caller. A name that fails
 * to resolve keeps its last answer. One lookup at a time.
 */
final class Resolver {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int MAX_MACHINES_A_NAME = 128;
  private static final long EVERY_SECONDS = 2;

  private final List<Address> addresses;
  private final Network.Dns dns;
  private final Executor blocking;
  private final Map<Address, List<InetSocketAddress>> known = new HashMap<>();

  Resolver(List<Address> addresses, Network.Dns dns, Executor blocking) {
    this.addresses = List.copyOf(addresses);
    this.dns = dns;
    this.blocking = blocking;
  }

  /**
   * Gives the answer on {@code loop}, and again every two seconds if any address is a name.
   *
   * @param wanted is false once no more answers will be wanted
   * @param due is false while the next would be of no use
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer asks if it is wanted.
  void follow(
      EventLoop loop,
      BooleanSupplier wanted,
      BooleanSupplier due,
      Consumer<Set<InetSocketAddress>> onAnswer) {
    if (!wanted.getAsBoolean()) {
      return;
    }
    Runnable again =
        () -> loop.schedule(() -> follow(loop, wanted, due, onAnswer), EVERY_SECONDS, SECONDS);
    if (!known.isEmpty() && !due.getAsBoolean()) {
      again.run();
      return;
    }
    boolean hasNames = addresses.stream().anyMatch(Address::isName);
    CompletableFuture.supplyAsync(this::lookUpAll, hasNames ? blocking : Runnable::run)
        .thenAcceptAsync(
            machines -> {
              Tasks.runLogged(() -> onAnswer.accept(machines));
              if (hasNames) {
                again.run();
              }
            },
            loop);
  }

  private Set<InetSocketAddress> lookUpAll() {
    Set<InetSocketAddress> all = new LinkedHashSet<>();
    for (Address address : addresses) {
      try {
        List<InetSocketAddress> found = new ArrayList<>();
        for (InetAddress machine : dns.resolve(address.host())) {
          found.add(new InetSocketAddress(machine, address.port()));
        }
        known.put(address, found.stream().limit(MAX_MACHINES_A_NAME).toList());
      } catch (UnknownHostException | RuntimeException | Error e) {
        if (known.putIfAbsent(address, List.of()) == null) {
          LOG.warn("Cannot resolve {} yet: {}", address, e.getMessage());
        }
      }
      all.addAll(known.getOrDefault(address, List.of()));
    }
    return all;
  }
}
