package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Condition;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With no controller, servers that have swamped a backend give a page all its fetches or none. The
 * backend serves 400 fetches a second, and usually gets 200.
 */
class WholePagesTest {
  private static final PageKind PRODUCT = PageKind.of("product", 150 * MS).withPriority(1);
  private static final PageKind CHECKOUT = PageKind.of("checkout", 300 * MS).withPriority(2);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("reviews");
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Server> servers = new ArrayList<>();
  private int keys;

  /** Pages with one new key, and pages with four. */
  private final List<List<Read>> small = new ArrayList<>();

  private final List<List<Read>> large = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void withinASecondPagesThatNeedFewFetchesAreQuickAndOthersAreRefusedWhole(int count) {
    start(count);
    surge(SECOND);
    forgetPages();
    surge(5 * SECOND);
    time.pass(SECOND);

    assertThat(part(small, WholePagesTest::isQuick)).isGreaterThan(0.93);
    assertThat(part(large, WholePagesTest::isRefusedAtOnce)).isBetween(0.6, 0.85);
    assertThat(part(large, page -> isQuick(page) || isRefusedAtOnce(page))).isGreaterThan(0.93);
    assertThat(quickFetchesPerSecond(5)).isGreaterThan(0.85 * 400);
    assertThat(conditions()).containsKey(Condition.OVERLOADED);
  }

  @Test
  void aMajorPageGetsItsFetchesHoweverManyItNeeds() {
    start(3);
    surge(SECOND);
    List<List<Read>> checkouts = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      checkouts.add(send(CHECKOUT, 8));
      surge(300 * MS);
    }

    assertThat(checkouts).allMatch(page -> page.stream().allMatch(WholePagesTest::isServed));
  }

  @Test
  void pagesThatNeedTheSameKeysShareTheirPrice() {
    start(3);
    surge(3 * SECOND);
    List<Read> last = List.of();
    for (int i = 0; i < 20; i++) {
      last = servers.get(0).send(origin, "a", "b", "c", "d", "e", "f", "g", "h");
      surge(20 * MS);
    }
    time.pass(SECOND);

    assertThat(last).allMatch(WholePagesTest::isServed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void noPageIsRefusedSoonAfterTheSurge(int count) {
    start(count);
    surge(5 * SECOND);
    send(1500 * MS, 0.1, 0.025);
    forgetPages();
    send(5 * SECOND, 0.1, 0.025);
    time.pass(SECOND);

    assertThat(large).isNotEmpty().allMatch(WholePagesTest::isQuick);
    assertThat(conditions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDelayRefusesNoPageEvenAsTrafficRises(boolean rises) {
    start(3);
    origin.serviceNanos = 0;
    servers.forEach(server -> server.fetchReplies.delay(250 * MS, 0));
    send(5 * SECOND, 0.2, rises ? 0.2 : 0);
    time.pass(SECOND);

    assertThat(part(small, page -> isServed(page.get(0)))).isOne();
    assertThat(large).allMatch(page -> page.stream().allMatch(WholePagesTest::isServed));
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 900})
  void lookupsThatWaitedThroughAnOutageStartNoPrice(int millis) {
    start(3);
    origin.serviceNanos = MS / 10;
    servers.forEach(server -> server.fetchReplies.hold());
    sendLongPages(millis * MS);
    servers.forEach(server -> server.fetchReplies.heal());
    sendLongPages(20 * MS);
    forgetPages();

    sendLongPages(SECOND);
    time.pass(SECOND);

    assertThat(large)
        .isNotEmpty()
        .allMatch(page -> page.stream().allMatch(WholePagesTest::isServed));
  }

  @Test
  void aServerSoonStopsRefusingPagesIfThatDoesNotShortenTheWait() {
    start(3);
    surge(3 * SECOND);
    origin.serviceNanos = 0;
    servers.forEach(server -> server.fetchReplies.delay(250 * MS, 0));
    surge(8 * SECOND);
    forgetPages();
    surge(10 * SECOND);
    time.pass(SECOND);

    assertThat(large).allMatch(page -> page.stream().allMatch(WholePagesTest::isServed));
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 90})
  void serversThatStartInAnOverloadSoonLearnThatTheBackendIsSlowWithNoQueue(int millis) {
    startCold(8);
    origin.serviceNanos = 6 * MS;
    servers.forEach(server -> server.fetchReplies.delay(millis * MS, 0));
    send(4 * SECOND, 0, 0.1);
    send(25 * SECOND, 0, 0.03);
    forgetPages();

    send(5 * SECOND, 0, 0.03);
    time.pass(SECOND);

    assertThat(large).allMatch(page -> page.stream().allMatch(WholePagesTest::isServed));
    assertThat(conditions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16})
  void aRefusedPageGetsNoFetchEvenAsServersFindTheQueueOneByOne(int count) {
    start(count);
    send(6 * SECOND, 0.2, 0.06);
    time.pass(SECOND);

    assertThat(large).anyMatch(WholePagesTest::isRefusedAtOnce);
    assertThat(large)
        .filteredOn(
            page ->
                page.stream()
                    .anyMatch(
                        read -> read.content.equals(Read.FAILED) && read.tookNanos < 100 * MS))
        .allMatch(page -> page.stream().noneMatch(WholePagesTest::isServed));
  }

  @Test
  void aQueueThatCreepsBackIsNotTakenForTheBackendsOwnSpeed() {
    start(3);
    surge(3 * SECOND);
    send(6 * SECOND, 0.2, 0.025);
    assertThat(conditions()).isEmpty();
    forgetPages();

    for (int tenth = 0; tenth < 100; tenth++) {
      for (int page = 0; page < 41; page++) {
        small.add(send(PRODUCT, 1));
        time.pass(100 * MS / 41);
      }
    }
    time.pass(SECOND);

    assertThat(part(small, WholePagesTest::isQuick)).isGreaterThan(0.9);
  }

  @Test
  void aServerThatIsShortOfCoresDoesNotBlameTheBackend() {
    start(1);
    Server server = servers.get(0);
    origin.serviceNanos = 0;
    Random order = new Random(1);
    for (int turn = 0; turn < 40; turn++) {
      server.fetchReplies.delay(Math.min(15L * turn, 200) * MS, 0);
      assertThat(server.engine.gate().isOpen(3, server.host.nanos())).isTrue();
      server.host.pause();
      surge(25 * MS);
      server.host.resume(order);
      surge(MS);
    }

    assertThat(large).noneMatch(WholePagesTest::isRefusedAtOnce);
  }

  @Test
  void withPacingOffNoPageIsRefused() {
    start(3);
    servers.forEach(server -> server.backend(origin).pace(false));
    surge(3 * SECOND);
    time.pass(SECOND);

    assertThat(large).noneMatch(WholePagesTest::isRefusedAtOnce);
  }

  private void start(int count) {
    startCold(count);
    send(8 * SECOND, 0.2, 0);
    forgetPages();
  }

  private void startCold(int count) {
    origin.serviceNanos = 2500_000;
    for (int i = 0; i < count; i++) {
      Server server = cell.start("s" + i, same -> same);
      server.engine.setPageKinds(new PageKinds(List.of(PRODUCT, CHECKOUT)));
      servers.add(server);
    }
    cell.join();
  }

  /** Adds 200 large pages a second, of which a quarter can be served. */
  private void surge(long nanos) {
    send(nanos, 0.2, 0.2);
  }

  /** Takes the chance of each size of page in each millisecond. */
  private void send(long nanos, double smallChance, double largeChance) {
    for (long passed = 0; passed < nanos; passed += MS) {
      if (random.nextDouble() < smallChance) {
        small.add(send(PRODUCT, 1));
      }
      if (random.nextDouble() < largeChance) {
        large.add(send(PRODUCT, 4));
      }
      time.pass(MS);
    }
  }

  /** Sends 4,000 new keys a second, which soon fill {@code max_fetches} if none is answered. */
  private void sendLongPages(long nanos) {
    for (long passed = 0; passed < nanos; passed += 5 * MS) {
      large.add(send(PRODUCT, 20));
      time.pass(5 * MS);
    }
  }

  private List<Read> send(PageKind kind, int misses) {
    List<Read> page =
        IntStream.range(0, misses).mapToObj(i -> new Read(origin, "k" + keys++)).toList();
    return servers.get(random.nextInt(servers.size())).send(kind, page);
  }

  private void forgetPages() {
    small.clear();
    large.clear();
  }

  private Map<Condition, String> conditions() {
    return servers.get(0).engine.measure().backends().get(origin.name).conditions();
  }

  private double quickFetchesPerSecond(int seconds) {
    return (part(small, WholePagesTest::isQuick) * small.size()
            + 4 * part(large, WholePagesTest::isQuick) * large.size())
        / seconds;
  }

  private static double part(List<List<Read>> pages, Predicate<List<Read>> test) {
    return (double) pages.stream().filter(test).count() / pages.size();
  }

  private static boolean isServed(Read read) {
    return read.content.equals("v0");
  }

  private static boolean isQuick(List<Read> page) {
    return page.stream().allMatch(read -> isServed(read) && read.tookNanos < 150 * MS);
  }

  private static boolean isRefusedAtOnce(List<Read> page) {
    return page.stream()
        .allMatch(read -> read.content.equals(Read.FAILED) && read.tookNanos < 20 * MS);
  }
}
