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
  private static final int NAMES_A_SECOND = 32;

  private final List<Address> addresses;
  private final Network.Dns dns;
  private final Executor blocking;
  private final Map<Address, List<InetSocketAddress>> known = new HashMap<>();

  Resolver(List<Address> addresses, Network.Dns dns, Executor blocking) {
    this.addresses = List.copyOf(addresses);
    this.dns = dns;
    this.blocking = blocking;
  }

  /** Gives the answer on {@code loop}, and again every two seconds if any address is a name. */
  void follow(EventLoop loop, Consumer<Set<InetSocketAddress>> onAnswer) {
    lookUp(loop, onAnswer, () -> follow(loop, onAnswer));
  }

  /**
   * Gives the answer on {@code loop}. If any address is a name, it runs {@code rested} once it is
   * time to ask again: after two seconds, or longer for a long list.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  void lookUp(EventLoop loop, Consumer<Set<InetSocketAddress>> onAnswer, Runnable rested) {
    long names = addresses.stream().filter(Address::isName).count();
    long restSeconds = Math.max(EVERY_SECONDS, names / NAMES_A_SECOND);
    CompletableFuture.supplyAsync(this::lookUpAll, names > 0 ? blocking : Runnable::run)
        .thenAcceptAsync(
            machines -> {
              Tasks.runLogged(() -> onAnswer.accept(machines));
              if (names > 0) {
                loop.schedule(rested, restSeconds, SECONDS);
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
