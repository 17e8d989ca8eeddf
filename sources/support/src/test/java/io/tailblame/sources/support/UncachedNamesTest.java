package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A name moves, behind a cache that works as the JVM's does. */
class UncachedNamesTest {
  private static final int DNS_IS_DOWN = 0;

  private record Cached(InetAddress address, long untilSeconds) {}

  private final Map<String, Cached> cache = new HashMap<>();
  private long seconds;
  private ToIntFunction<String> dns = spelling -> 1;
  private final UncachedNames names =
      new UncachedNames(this::lookUp, () -> SECONDS.toNanos(seconds), Runnable::run);

  private InetAddress[] lookUp(String spelling) throws UnknownHostException {
    Cached known = cache.get(spelling);
    if (known == null || seconds >= known.untilSeconds()) {
      byte last = (byte) dns.applyAsInt(spelling);
      if (last == DNS_IS_DOWN) {
        throw new UnknownHostException(spelling);
      }
      known =
          new Cached(
              InetAddress.getByAddress(spelling, new byte[] {127, 0, 0, last}), seconds + 30);
      cache.put(spelling, known);
    }
    return new InetAddress[] {known.address()};
  }

  private int aSecondLater(String host) throws UnknownHostException {
    seconds++;
    return names.resolve(host)[0].getAddress()[3];
  }

  private void assertFollowsEachMove(String host) throws UnknownHostException {
    for (int address = 1; address < 100; address++) {
      int now = address;
      dns = spelling -> now;
      assertThat(aSecondLater(host)).isEqualTo(now);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"db.internal", "redis", "Stock-1.Shop"})
  void aMoveShowsWithinASecond(String host) throws UnknownHostException {
    assertFollowsEachMove(host);
  }

  @Test
  @ExpectedToFail(
      value = "the name has fewer spellings than the cache has seconds",
      withExceptions = AssertionError.class)
  void aMoveOfANameWithFewLettersShowsWithinASecond() throws UnknownHostException {
    assertFollowsEachMove("db");
  }

  @Test
  void aNameWithFewLettersNeverGoesBack() throws UnknownHostException {
    dns = spelling -> (int) seconds;
    int before = 0;
    while (seconds < 100) {
      int now = aSecondLater("db");
      assertThat(now).isGreaterThanOrEqualTo(before).isGreaterThan((int) seconds - 12);
      before = now;
    }
  }

  @Test
  void aNameDoesNotGoBackWhenDnsFails() throws UnknownHostException {
    aSecondLater("stock");
    dns = spelling -> 2;
    aSecondLater("stock");
    dns = spelling -> DNS_IS_DOWN;

    assertThat(aSecondLater("stock")).isEqualTo(2);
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
