package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Tells long-lived connections when their host's name has moved away from them. Any thread may call
 * it. A lookup that fails changes nothing.
 */
public final class NameWatch {
  /** Most lookups are answered from the JVM's cache. */
  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(200);

  /** Finds a name's addresses. */
  @FunctionalInterface
  public interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  /**
   * A host's last addresses.
   *
   * @param resolves whether its name gave them just now. If not, DNS is failing or slow.
   */
  public record Found(List<InetAddress> addresses, boolean resolves) {}

  private final Clock clock;
  private final Resolver resolver;
  private final List<String> hosts;
  private final Map<String, List<InetAddress>> byHost = new ConcurrentHashMap<>();
  private final Set<String> failing = ConcurrentHashMap.newKeySet();
  private final Lookout<List<InetAddress>> addresses;

  public NameWatch(String... hosts) {
    this(UncachedNames.SYSTEM, hosts);
  }

  public NameWatch(Resolver resolver, String... hosts) {
    this(Clock.SYSTEM, resolver, hosts);
  }

  NameWatch(Clock clock, Resolver resolver, String... hosts) {
    this.clock = clock;
    this.resolver = resolver;
    this.hosts = List.of(hosts);
    addresses = new Lookout<>(clock, LOOK_EVERY_NANOS, this::resolveAll);
  }

  /** Returns, at once, whether the name was last seen without this address. */
  public boolean hasLost(InetAddress address) {
    List<InetAddress> known = addresses.latest();
    return known != null && !known.isEmpty() && !known.contains(address);
  }

  /** Looks a host up, and waits for half a second at most unless it has never been found. */
  public Found find(String host) {
    long nowNanos = clock.nanos();
    boolean answered = true;
    try {
      if (byHost.containsKey(host)) {
        answered = addresses.checkSince(nowNanos) >= nowNanos;
      } else {
        var unused = lookUp();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Found(List.of(), false);
    }
    return new Found(byHost.getOrDefault(host, List.of()), answered && !failing.contains(host));
  }

  /**
   * Spells a host so that the JVM's cache gives its newest addresses: see {@link UncachedNames}.
   */
  public String spelling(String host) {
    return spelling(host, find(host));
  }

  /** Does the same for a driver that takes no address, which must not dial an old one. */
  public String requireSpelling(String host) throws Refusal {
    Found found = find(host);
    if (found.addresses().stream()
        .anyMatch(address -> UncachedNames.hasNoSpelling(address, host))) {
      throw stillCached(host);
    }
    return spelling(host, found);
  }

  /** Returns the refusal for a driver that would dial a name's old address. */
  public static Refusal stillCached(String host) {
    return new Refusal(
        host
            + " has moved, but the JVM still caches its old address. To follow such moves at once, set networkaddress.cache.ttl to 1");
  }

  private static String spelling(String host, Found found) {
    return found.addresses().stream()
        .map(UncachedNames::labelOf)
        .filter(spelling -> found.resolves() && host.equalsIgnoreCase(spelling))
        .findFirst()
        .orElse(host);
  }

  /**
   * Returns a host for a URL: by its name or, while DNS fails or the JVM's cache is behind, by one
   * of its last addresses.
   */
  public String reachable(String host) {
    Found found = find(host);
    if (found.addresses().isEmpty()
        || (found.resolves() && !UncachedNames.isNewerThanCached(found.addresses().get(0), host))) {
      return host;
    }
    int any = ThreadLocalRandom.current().nextInt(found.addresses().size());
    String address = found.addresses().get(any).getHostAddress();
    return address.contains(":") ? "[" + address + "]" : address;
  }

  /**
   * Returns a connector whose links are replaced once the name has lost any address that it had as
   * they opened. A driver may not say which one it took, and a link is cheap to replace.
   */
  public Callable<FetchThreads.Link> links(Callable<FetchThreads.Link> connector) {
    return () -> {
      List<InetAddress> then =
          hosts.stream().flatMap(host -> find(host).addresses().stream()).toList();
      FetchThreads.Link link = connector.call();
      return new FetchThreads.Link() {
        @Override
        public void fetch(Job job) throws Exception {
          link.fetch(job);
        }

        @Override
        public boolean straysFrom(@Nullable Position feed) {
          return link.straysFrom(feed);
        }

        @Override
        public boolean isLeftBehind() {
          return hasLostAny(then) || link.isLeftBehind();
        }

        @Override
        public boolean isBlind() {
          return link.isBlind();
        }

        @Override
        public boolean alive() {
          return link.alive();
        }

        @Override
        public void close() {
          link.close();
        }
      };
    };
  }

  private boolean hasLostAny(List<InetAddress> then) {
    List<InetAddress> known = addresses.latest();
    return known != null && !known.containsAll(then);
  }

  private List<InetAddress> lookUp() {
    long beganNanos = clock.nanos();
    List<InetAddress> found = resolveAll();
    addresses.saw(found, beganNanos);
    return found;
  }

  private List<InetAddress> resolveAll() {
    for (String host : hosts) {
      try {
        byHost.put(host, List.of(resolver.resolve(host)));
        failing.remove(host);
      } catch (UnknownHostException e) {
        // The other hosts may have moved, and this one keeps the addresses that it had.
        failing.add(host);
      }
    }
    return byHost.values().stream().flatMap(List::stream).toList();
  }
}
