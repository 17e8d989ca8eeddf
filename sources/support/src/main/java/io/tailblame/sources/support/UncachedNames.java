package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Looks names up past the JVM's cache, which keeps an answer for 30 s. Any thread may call it.
 *
 * <p>That time is the app's to set, and is fixed at its first lookup. But the cache tells capitals
 * from small letters, and DNS does not. So each second, a name is also looked up in a new spelling.
 */
public final class UncachedNames implements NameWatch.Resolver {
  /** The resolver for backends' names. */
  public static final NameWatch.Resolver SYSTEM =
      jvmCachesBriefly()
          ? InetAddress::getAllByName
          : new UncachedNames(InetAddress::getAllByName, Clock.SYSTEM, Lookout.THREADS);

  private static final int JVMS_SECONDS = 30;
  private static final int MOST_LETTERS_RESPELT = 6;

  private final NameWatch.Resolver cache;
  private final Clock clock;
  private final Executor background;
  private final Map<String, Name> names = new ConcurrentHashMap<>();

  UncachedNames(NameWatch.Resolver cache, Clock clock, Executor background) {
    this.cache = cache;
    this.clock = clock;
    this.background = background;
  }

  private static boolean jvmCachesBriefly() {
    return Stream.of(
            Security.getProperty("networkaddress.cache.ttl"),
            System.getProperty("sun.net.inetaddr.ttl"))
        .filter(Objects::nonNull)
        .limit(1)
        .anyMatch(seconds -> seconds.matches("[01]"));
  }

  /** Returns whether a driver that looked this host up itself would get an older answer. */
  static boolean isNewerThanCached(InetAddress address, String host) {
    String spelling = address.toString().split("/", -1)[0];
    return !spelling.equals(host) && spelling.equalsIgnoreCase(host);
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    InetAddress[] cached = cache.resolve(host);
    int letters = (int) host.chars().filter(UncachedNames::hasCase).count();
    return letters == 0 || host.contains(":")
        ? cached
        : names.computeIfAbsent(host, unseen -> new Name(host, letters)).update(cached);
  }

  private static boolean hasCase(int c) {
    return c < 128 && Character.isLetter(c);
  }

  /** One name. Its other spellings are looked up in the background, so slow DNS delays nobody. */
  private final class Name {
    private final String host;
    private final int spellings;

    /** A spelling must have left the cache before its turn comes again. */
    private final int secondsATurn;

    private long turn = Long.MIN_VALUE;
    private long latestTurn = Long.MIN_VALUE;
    private List<InetAddress> latest = List.of();
    private Set<InetAddress> lastCached = Set.of();

    /** Some systems heed case in their hosts file, so spellings count only once one has agreed. */
    private boolean ignoresCase;

    Name(String host, int letters) {
      this.host = host;
      spellings = (1 << Math.min(letters, MOST_LETTERS_RESPELT)) - 1;
      secondsATurn = JVMS_SECONDS / spellings + 1;
    }

    synchronized InetAddress[] update(InetAddress[] cached) {
      long now = NANOSECONDS.toSeconds(clock.nanos()) / secondsATurn;
      Set<InetAddress> ofJvm = Set.copyOf(List.of(cached));
      if (!ofJvm.equals(lastCached)) {
        lastCached = ofJvm;
        if (latestTurn < now - 1) {
          latest = List.of(cached); // Nobody has asked lately, or DNS was down.
        }
      }
      if (now != turn) {
        turn = now;
        background.execute(() -> lookUp(now));
      }
      return ignoresCase && !latest.containsAll(ofJvm)
          ? latest.toArray(InetAddress[]::new)
          : cached;
    }

    private void lookUp(long inTurn) {
      try {
        note(List.of(cache.resolve(spelling(Math.floorMod(inTurn, spellings) + 1))), inTurn);
      } catch (UnknownHostException e) {
        // The name keeps the addresses that it had.
      }
    }

    private synchronized void note(List<InetAddress> found, long inTurn) {
      ignoresCase |= !Collections.disjoint(found, lastCached);
      if (inTurn > latestTurn) {
        latest = found;
        latestTurn = inTurn;
      }
    }

    /** Changes the case of each letter whose bit is set. */
    private String spelling(int bits) {
      char[] text = host.toCharArray();
      for (int i = 0, rest = bits; rest != 0; i++) {
        if (hasCase(text[i])) {
          text[i] = (char) (text[i] ^ ((rest & 1) * ('a' - 'A')));
          rest >>= 1;
        }
      }
      return new String(text);
    }
  }
}
