package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of four servers reads pages whose values all come from its peers, over a narrow link. */
class FullLinkTest {
  private static final PageKind PRODUCT = PageKind.of("product", 150 * MS).withPriority(1);
  private static final PageKind CHECKOUT = PageKind.of("checkout", 150 * MS).withPriority(2);
  private static final PageKind CRAWLER = PageKind.of("crawler", 450 * MS);
  private static final String[] NAMES = {"a", "b", "c", "d"};

  private static final int VALUE_BYTES = 4000;
  private static final int LOOKUPS = 5;

  /** The pages a second that the link carries. */
  private static final int CARRIED = 125;

  private static final int LINK_BYTES = CARRIED * LOOKUPS * (VALUE_BYTES + 100);

  private record Page(PageKind kind, List<Read> reads) {
    boolean isServed() {
      return reads.stream().allMatch(read -> read.content.equals("v0"));
    }

    boolean isRefusedAtOnce() {
      return reads.stream()
          .allMatch(read -> read.content.equals(Read.FAILED) && read.tookNanos == 0);
    }
  }

  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("media");
  private Server narrow;
  private int keys;

  @BeforeEach
  void start() {
    origin.paddingBytes = key -> VALUE_BYTES;
    Stream.of(NAMES).forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    narrow = cell.servers.get("a");
    narrow.engine.setPageKinds(new PageKinds(List.of(PRODUCT, CHECKOUT, CRAWLER)));
    narrow.receiving.limit(LINK_BYTES);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.25, 2, 4})
  void aServerServesWhatItsLinkCarriesAndRefusesTheRestAtOnce(double load) {
    offer(load, 2, PRODUCT);
    List<Page> pages = offer(load, 3, PRODUCT);
    cell.time.pass(SECOND);

    assertThat(count(pages, Page::isServed)).isGreaterThan((long) (0.9 * 3 * CARRIED));
    assertThat(pages).allMatch(page -> page.isServed() || page.isRefusedAtOnce());
    assertThat(pages).allMatch(page -> page.reads.get(0).tookNanos < PRODUCT.goalNanos());
    assertThat(narrow.fetches).isZero();
  }

  @Test
  void theLeastImportantPagesAreRefusedFirst() {
    offer(2.25, 2, PRODUCT, CHECKOUT, CRAWLER);
    List<Page> pages = offer(2.25, 3, PRODUCT, CHECKOUT, CRAWLER);
    cell.time.pass(SECOND);

    assertThat(servedPart(pages, CHECKOUT)).isGreaterThan(0.95);
    assertThat(servedPart(pages, PRODUCT)).isBetween(0.2, 0.5);
    assertThat(servedPart(pages, CRAWLER)).isLessThan(0.1);
  }

  @Test
  void refusalsEndWithTheOverload() {
    offer(4, 2, PRODUCT);
    offer(0.7, 1, PRODUCT);
    List<Page> pages = offer(0.7, 3, PRODUCT);
    cell.time.pass(SECOND);
    assertThat(pages).allMatch(Page::isServed);
  }

  @Test
  void aBurstThatTheLinkSoonCarriesIsServedWhole() {
    offer(0.3, 1, PRODUCT);
    List<Page> pages = new ArrayList<>();
    IntStream.range(0, CARRIED / 10).forEach(i -> pages.add(send(PRODUCT)));
    pages.addAll(offer(0.3, 1, PRODUCT));
    cell.time.pass(SECOND);
    assertThat(pages).allMatch(Page::isServed);
    assertThat(narrow.fetches).isZero();
  }

  @Test
  void aPeerThatStopsIsGonePastThoughTheLinkIsFull() {
    offer(2, 2, PRODUCT);
    cell.servers.get("b").host.pause();
    List<Page> pages = offer(2, 2, PRODUCT);
    cell.time.pass(SECOND);
    assertThat(pages).allMatch(page -> page.isServed() || page.isRefusedAtOnce());
    assertThat(count(pages, Page::isServed)).isGreaterThan((long) (0.85 * 2 * CARRIED));
  }

  @Test
  void peersThatAllStopAreGonePastAtOnceAndNoPageIsRefused() {
    offer(0.5, 1, PRODUCT);
    Stream.of("b", "c", "d").forEach(name -> cell.servers.get(name).host.pause());
    List<Page> pages = offer(0.5, 1, PRODUCT);
    cell.time.pass(SECOND);
    assertThat(pages)
        .allMatch(page -> page.isServed() && page.reads.get(0).tookNanos < PRODUCT.goalNanos());
  }

  @Test
  void aPeerWhoseOwnLinkIsFullIsGonePastAndNoPageIsRefused() {
    narrow.receiving.limit(1e9);
    cell.servers.get("b").sending.limit(CARRIED * VALUE_BYTES);
    List<Page> pages = offer(2, 4, PRODUCT);
    cell.time.pass(SECOND);
    assertThat(pages).allMatch(Page::isServed);
  }

  @Test
  void aPeerWhoseLoopCannotKeepUpIsGonePastAndNoPageIsRefused() {
    narrow.receiving.limit(1e9);
    cell.servers.get("b").frameNanos = 10 * MS;
    List<Page> pages = offer(2, 4, PRODUCT);
    cell.time.pass(SECOND);
    assertThat(pages).allMatch(Page::isServed);
  }

  @Test
  void aZoneThatGrowsSlowIsGonePastAndNoPageIsRefused() {
    List<String> names = List.of("a1", "a2", "b1", "b2", "c1", "c2");
    Cell fleet = new Cell(1);
    Origin media = fleet.addOrigin("media");
    media.paddingBytes = key -> VALUE_BYTES;
    names.forEach(name -> fleet.start(name, settings -> settings).placeAmong(names));
    fleet.time.pass(3 * SECOND);
    List<Read> reads = new ArrayList<>();
    for (int page = 0; page < 1500; page++) {
      for (String far : names.subList(2, names.size())) {
        fleet.peerWire(far, "a1").delay(page * MS / 5, 0);
      }
      reads.addAll(fleet.servers.get("a1").send(media, "k" + keys++, "k" + keys++));
      fleet.time.pass(2 * MS);
    }
    fleet.time.pass(SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aPeerThatHandsItsEntriesOverTakesNoneOfAFullLink() {
    offer(2, 4, PRODUCT);
    var unused = cell.servers.get("b").pool.handOver();
    List<Page> pages = offer(2, 1, PRODUCT);
    cell.time.pass(100 * MS);
    assertThat(count(pages, Page::isServed)).isGreaterThan((long) (0.9 * CARRIED));
    assertThat(pages).allMatch(page -> page.reads.get(0).tookNanos < PRODUCT.goalNanos());
  }

  @Test
  void aHomeHoldsOnlyItsShareOfTheBudgetForAPeerThatItCannotKeepUpWith() {
    origin.paddingBytes = key -> 100_000;
    Server home = cell.servers.get("b");
    home.sending.limit(1e6);
    String[] many =
        IntStream.range(0, 1000).mapToObj(i -> keyAt("b"::equals)).toArray(String[]::new);
    narrow.send(origin, many);
    cell.time.pass(100 * MS);
    assertThat(home.sending.backlogBytes()).isBetween(1L << 20, PeerNetwork.MAX_BACKLOG_BYTES / 8);
  }

  @Test
  void noServerStarvesWhenEveryLinkIsFullBothWays() {
    List<Server> servers = List.copyOf(cell.servers.values());
    for (Server server : servers) {
      server.sending.limit(LINK_BYTES);
      server.receiving.limit(LINK_BYTES);
    }
    Map<String, List<Page>> pages = new TreeMap<>();
    for (long end = cell.time.now() + 3 * SECOND; cell.time.now() < end; ) {
      Server server = servers.get(cell.random.nextInt(servers.size()));
      pages.computeIfAbsent(server.name, name -> new ArrayList<>()).add(send(server, PRODUCT));
      cell.time.pass((long) (cell.random.nextExponential() * SECOND / (2 * 4 * CARRIED)));
    }
    cell.time.pass(SECOND);
    List<Long> served = pages.values().stream().map(own -> count(own, Page::isServed)).toList();
    assertThat(served).allMatch(count -> count > 0.85 * 3 * CARRIED);
  }

  @Test
  void aServerThatHasGonePastAllItsPeersOnAFullLinkGoesBackToThem() {
    narrow.fetchesUseLink = true;
    List<Server> peers = Stream.of("b", "c", "d").map(cell.servers::get).toList();
    peers.forEach(peer -> peer.host.pause());
    cell.time.after(500 * MS, () -> peers.forEach(peer -> peer.host.resume(cell.random)));
    offer(3, 3, PRODUCT);
    narrow.fetches = 0;

    List<Page> pages = offer(3, 2, PRODUCT);
    cell.time.pass(SECOND);

    assertThat(narrow.fetches).isZero();
    assertThat(pages).allMatch(page -> page.isServed() || page.isRefusedAtOnce());
  }

  private static long count(List<Page> pages, Predicate<Page> which) {
    return pages.stream().filter(which).count();
  }

  private static double servedPart(List<Page> pages, PageKind kind) {
    return (double) count(pages, page -> page.kind.equals(kind) && page.isServed())
        / count(pages, page -> page.kind.equals(kind));
  }

  /** Sends pages at random times, at so many times the rate that the link carries. */
  private List<Page> offer(double load, int seconds, PageKind... kinds) {
    List<Page> pages = new ArrayList<>();
    for (long end = cell.time.now() + seconds * SECOND; cell.time.now() < end; ) {
      pages.add(send(kinds[cell.random.nextInt(kinds.length)]));
      cell.time.pass((long) (cell.random.nextExponential() * SECOND / (load * CARRIED)));
    }
    return pages;
  }

  private Page send(PageKind kind) {
    return send(narrow, kind);
  }

  private Page send(Server server, PageKind kind) {
    List<Read> reads =
        IntStream.range(0, LOOKUPS)
            .mapToObj(i -> new Read(origin, keyAt(home -> !home.equals(server.name))))
            .toList();
    return new Page(kind, server.send(kind, reads));
  }

  /** Returns a new key whose home passes a test. */
  private String keyAt(Predicate<String> isWanted) {
    while (true) {
      String key = "k" + keys++;
      if (cell.servers.values().stream()
          .anyMatch(server -> isWanted.test(server.name) && server.pool.isHome(Key.of(key)))) {
        return key;
      }
    }
  }
}
