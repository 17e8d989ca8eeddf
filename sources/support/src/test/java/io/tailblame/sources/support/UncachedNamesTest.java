package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name moves, behind a cache that works as the JVM's does. */
class UncachedNamesTest {
  private static final int DNS_IS_DOWN = 0;

  private record Cached(InetAddress address, long untilSeconds) {}

  private final Map<String, Cached> cache = new HashMap<>();
  private long seconds;
  private ToIntFunction<String> dns = spelling -> 1;
  private int cachedSeconds = 30;
  private int queries;
  private UncachedNames names =
      new UncachedNames(this::askDns, this::lookUp, cachedSeconds, () -> SECONDS.toNanos(seconds));

  private InetAddress[] askDns(String spelling) throws UnknownHostException {
    queries++;
    byte last = (byte) dns.applyAsInt(spelling);
    if (last == DNS_IS_DOWN) {
      throw new UnknownHostException(spelling);
    }
    return new InetAddress[] {InetAddress.getByAddress(spelling, new byte[] {127, 0, 0, last})};
  }

  private InetAddress[] lookUp(String spelling) throws UnknownHostException {
    Cached known = cache.get(spelling);
    if (known == null || seconds >= known.untilSeconds()) {
      known = new Cached(askDns(spelling)[0], seconds + cachedSeconds);
      cache.put(spelling, known);
    }
    return new InetAddress[] {known.address()};
  }

  private int aSecondLater(String host) throws UnknownHostException {
    seconds++;
    return names.resolve(host)[0].getAddress()[3];
  }

  @ParameterizedTest
  @CsvSource({"db.internal, 30", "Stock-1.Shop, 30", "db, 30", "db.internal, 300", "redis, 999999"})
  void aMoveShowsWithinASecondHoweverShortTheNameAndHoweverLongTheJvmCaches(String host, int ttl)
      throws UnknownHostException {
    cachedSeconds = ttl;
    for (int address = 1; address < 100; address++) {
      int now = address;
      dns = spelling -> now;
      assertThat(aSecondLater(host)).isEqualTo(now);
      String dialled = new NameWatch(names, host).reachable(host);
      assertThat(dialled.equals(host) ? lookUp(host)[0].getHostAddress() : dialled)
          .isEqualTo("127.0.0." + now);
    }
  }

  @Test
  void aNameNeverGoesBackInAJvmThatCachesForMinutes() throws UnknownHostException {
    cachedSeconds = 300;
    dns = spelling -> seconds < 20 ? 1 : 2;
    while (seconds < 400) {
      assertThat(aSecondLater("catalog.test")).isEqualTo(seconds < 20 ? 1 : 2);
    }
  }

  @Test
  void aNameDoesNotGoBackWhenDnsFails() throws UnknownHostException {
    NameWatch watch = new NameWatch(names, "stock");
    aSecondLater("stock");
    dns = spelling -> 2;
    aSecondLater("stock");
    assertThat(watch.reachable("stock")).isEqualTo("127.0.0.2");
    dns = spelling -> DNS_IS_DOWN;

    assertThatThrownBy(() -> aSecondLater("stock")).isInstanceOf(UnknownHostException.class);
    assertThat(watch.reachable("stock")).isEqualTo("127.0.0.2");
  }

  @Test
  void aNameThatStaysPutCostsOneQueryASecond() throws UnknownHostException {
    for (; seconds < 20; seconds++) {
      names.resolve("stock");
      names.resolve("stock");
    }

    assertThat(queries).as("with the JVM's own").isEqualTo(21);
  }

  @Test
  void aDriverThatNeedsANameGetsASpellingThatLeadsToTheNewAddress() throws UnknownHostException {
    aSecondLater("db");
    dns = spelling -> 2;
    aSecondLater("db");

    String spelling = new NameWatch(names, "db").spelling("db");
    assertThat(spelling).isEqualToIgnoringCase("db");
    assertThat(lookUp(spelling)[0].getHostAddress()).isEqualTo("127.0.0.2");
  }

  private void loseTheSystemsResolver() {
    NameWatch.Resolver unlinked =
        host -> {
          throw new UnsatisfiedLinkError("no library");
        };
    names =
        new UncachedNames(unlinked, this::lookUp, cachedSeconds, () -> SECONDS.toNanos(seconds));
  }

  /** A driver dials each second, and so fills the JVM's cache too. */
  private void assertMovesShowWithin(int lateSeconds, String host) throws UnknownHostException {
    int shown = 1;
    dns = spelling -> (int) (1 + seconds / 37);
    while (seconds < 1000) {
      int now = aSecondLater(host);
      assertThat(now).isGreaterThanOrEqualTo(shown);
      assertThat(now).isGreaterThanOrEqualTo((int) (1 + (seconds - lateSeconds) / 37));
      shown = now;
      String dialled = new NameWatch(names, host).reachable(host);
      assertThat(dialled.equals(host) ? lookUp(host)[0].getHostAddress() : dialled)
          .isEqualTo("127.0.0." + now);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "redis, 30, 0",
    "db.internal, 30, 0",
    "db.internal, 300, 0",
    "db, 30, 11",
    "redis, 300, 10"
  })
  void withNoSystemsResolverAMoveShowsSoonAndNeverGoesBack(String host, int ttl, int lateSeconds)
      throws UnknownHostException {
    cachedSeconds = ttl;
    loseTheSystemsResolver();

    assertMovesShowWithin(lateSeconds, host);
  }

  @Test
  @ExpectedToFail(value = "the name has too few spellings", withExceptions = AssertionError.class)
  void withNoSystemsResolverAShortNamesMoveShowsWithinASecond() throws UnknownHostException {
    loseTheSystemsResolver();

    assertMovesShowWithin(1, "db");
  }

  @Test
  void withNoSystemsResolverOneThatHeedsCaseIsNotPassedOver() throws UnknownHostException {
    loseTheSystemsResolver();
    dns = spelling -> spelling.equals("stock") ? 1 : 2;
    assertThat(aSecondLater("stock")).isEqualTo(1);
    dns = spelling -> spelling.equals("stock") ? 1 : DNS_IS_DOWN;
    assertThat(aSecondLater("stock")).isEqualTo(1);
  }

  @Test
  void aDriverThatNeedsANameIsRefusedWhileEverySpellingLeadsToAnOldAddress() throws Exception {
    NameWatch watch = new NameWatch(names, "db");
    dns = spelling -> (int) seconds;
    while (seconds < 5) {
      aSecondLater("db");
    }
    assertThatThrownBy(() -> watch.requireSpelling("db"))
        .hasMessageContaining("networkaddress.cache.ttl");

    seconds += cachedSeconds;
    assertThat(lookUp(watch.requireSpelling("db"))[0].getHostAddress()).isEqualTo("127.0.0.35");
  }

  @Test
  void aHostsFileThatHeedsCaseIsNotPassedOver() throws UnknownHostException {
    dns = spelling -> spelling.equals("stock") ? 1 : 2;

    assertThat(aSecondLater("stock")).isEqualTo(1);
  }

  @Test
  void aDriverIsGivenTheAddressWhileTheJvmHasAnOlderOne() throws UnknownHostException {
    assertThat(new NameWatch(names, "stock").reachable("stock")).isEqualTo("stock");
    dns = spelling -> 2;
    aSecondLater("stock");

    assertThat(new NameWatch(names, "stock").reachable("stock")).isEqualTo("127.0.0.2");
  }
}
