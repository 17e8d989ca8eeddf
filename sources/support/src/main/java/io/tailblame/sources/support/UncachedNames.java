package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives a name's addresses as they were at most a second ago, however long the app has told the JVM
 * to cache them. Any thread may call it.
 *
 * <p>The system's resolver says where the name leads or, where that is out of reach, {@link
 * SpellingTurns} do. But drivers look their hosts up in the JVM's cache, so each address is
 * labelled with a host that leads there through that cache. That is the name itself, unless the
 * cache is behind. Then it is another of its {@link Spellings}. Failing that, it is the address in
 * figures.
 */
public final class UncachedNames implements NameWatch.Resolver {
  /** The resolver for backends' names. */
  public static final NameWatch.Resolver SYSTEM =
      jvmsSeconds() <= 1
          ? InetAddress::getAllByName
          : new UncachedNames(
              SystemNames::resolve, InetAddress::getAllByName, jvmsSeconds(), Clock.SYSTEM);

  private static final long KEPT_NANOS = SECONDS.toNanos(1);
  private static final int MOST_LABELS = 16;

  private final NameWatch.Resolver system;
  private final NameWatch.Resolver jvm;
  private final int cachedSeconds;
  private final Clock clock;
  private final Map<String, Name> names = new ConcurrentHashMap<>();

  UncachedNames(NameWatch.Resolver system, NameWatch.Resolver jvm, int cachedSeconds, Clock clock) {
    this.system = system;
    this.jvm = jvm;
    this.cachedSeconds = cachedSeconds;
    this.clock = clock;
  }

  /** Returns how long the JVM caches a name. A negative setting means for ever. */
  private static int jvmsSeconds() {
    return Stream.of(
            Security.getProperty("networkaddress.cache.ttl"),
            System.getProperty("sun.net.inetaddr.ttl"))
        .filter(seconds -> seconds != null && seconds.matches("-?\\d{1,9}"))
        .map(seconds -> seconds.startsWith("-") ? Integer.MAX_VALUE : Integer.parseInt(seconds))
        .findFirst()
        .orElse(30);
  }

  /** Returns whether a driver that looked this host up itself would get an older answer. */
  static boolean isNewerThanCached(InetAddress address, String host) {
    String label = labelOf(address);
    return (!label.equals(host) && label.equalsIgnoreCase(host)) || hasNoSpelling(address, host);
  }

  /** Returns whether every spelling of this host would give a driver an older answer. */
  static boolean hasNoSpelling(InetAddress address, String host) {
    String label = labelOf(address);
    return !label.equals(host) && label.equals(address.getHostAddress());
  }

  static String labelOf(InetAddress address) {
    return address.toString().split("/", -1)[0];
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    boolean isAddress = host.contains(":") || host.matches("[\\d.]*");
    return isAddress ? jvm.resolve(host) : names.computeIfAbsent(host, Name::new).addresses();
  }

  /** One name. Callers share a lookup, and its answer or its failure lasts a second. */
  private final class Name {
    private final String host;
    private final Spellings spellings;
    private @Nullable SpellingTurns turns;
    private long askedNanos = Lookout.LONG_AGO;
    private InetAddress[] found = {};
    private String failure = "";

    Name(String host) {
      this.host = host;
      spellings = new Spellings(host);
    }

    synchronized InetAddress[] addresses() throws UnknownHostException {
      if (clock.nanos() - askedNanos >= KEPT_NANOS || askedNanos < clock.wokeNanos()) {
        try {
          found = labelled(List.of(current()));
        } catch (UnknownHostException e) {
          found = new InetAddress[0];
          failure = String.valueOf(e.getMessage());
        }
        askedNanos = clock.nanos();
      }
      if (found.length == 0) {
        throw new UnknownHostException(failure);
      }
      return found.clone();
    }

    private InetAddress[] current() throws UnknownHostException {
      if (turns == null) {
        try {
          return system.resolve(host);
        } catch (LinkageError e) {
          turns = new SpellingTurns(spellings, jvm, cachedSeconds, clock);
          if (turns.secondsATurn() > 1) {
            LoggerFactory.getLogger(UncachedNames.class)
                .warn(
                    "If {} moves, its old address may be read for {} s more. Set the security property"
                        + " networkaddress.cache.ttl to 1. The system's resolver cannot be used: {}",
                    host,
                    turns.secondsATurn(),
                    e.getMessage());
          }
        }
      }
      return turns.addresses();
    }

    private InetAddress[] labelled(List<InetAddress> current) throws UnknownHostException {
      int labels = Math.min(MOST_LABELS, turns == null ? spellings.count() : turns.spare());
      for (int bits = 0; bits < labels; bits++) {
        try {
          InetAddress[] cached = jvm.resolve(spellings.get(bits));
          if (current.containsAll(List.of(cached))) {
            return cached;
          }
        } catch (UnknownHostException e) {
          // The JVM caches failures too, and a hosts file may heed case.
        }
      }
      List<InetAddress> inFigures = new ArrayList<>();
      for (InetAddress address : current) {
        inFigures.add(InetAddress.getByAddress(address.getHostAddress(), address.getAddress()));
      }
      inFigures.sort(Comparator.comparing(address -> address instanceof Inet6Address));
      return inFigures.toArray(InetAddress[]::new);
    }
  }
}
