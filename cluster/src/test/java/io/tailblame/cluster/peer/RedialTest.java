package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.DialRule;
import io.tailblame.cluster.link.DialRule.Turn;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a server dials the peers that it has lost. Each of those hangs up at once. */
class RedialTest {
  @AutoClose private final Network network = new Network(Security.NONE.withFleetName("test"), 1);
  private final Membership membership =
      new Membership(
          "self",
          Map.of(),
          (name, cell) -> cell.equals("east"),
          Clock.SYSTEM,
          (addresses, protocol, handler, rule) ->
              network.dial(network.firstLoop(), addresses, protocol, "self", handler, rule),
          new LinkHandler() {
            @Override
            public void opened(Link link) {}

            @Override
            public void received(Link link, ByteBuf frame) {}

            @Override
            public void closed(Link link) {}
          });
  private final AtomicInteger dials = new AtomicInteger();

  @Test
  void manyLostPeersAreDialledAgainAtTenASecondInAll() {
    long beganNanos = System.nanoTime();

    lose(50);
    Await.until("some have been dialled again", () -> dials.get() >= 50 + 24);

    assertThat(NANOSECONDS.toMillis(System.nanoTime() - beganNanos)).isGreaterThan(1900);
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 900})
  void aLostPeerThatDialsInIsDialledAheadOfTheRest(int lost) {
    int before = loseAndAwaitTurns(lost);
    AtomicInteger itsDials = new AtomicInteger();
    Address address = hangingUp(itsDials);
    membership.discover("back", "east", address);
    Await.until("it has been dialled", () -> itsDials.get() == 1);

    Await.until(
        "it has been dialled again",
        () -> {
          membership.discover("back", "east", address);
          return itsDials.get() > 1;
        });
    assertThat(dials.get() - before).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 900})
  void aPeerWhoseLinkHasJustClosedIsDialledAheadOfThoseThatLeftLongAgo(int lost) {
    int before = loseAndAwaitTurns(lost);
    AtomicInteger itsLinks = new AtomicInteger();
    LinkHandler resetsThrice =
        new LinkHandler() {
          @Override
          public void opened(Link link) {
            if (itsLinks.incrementAndGet() <= 3) {
              link.close();
            }
          }

          @Override
          public void received(Link link, ByteBuf frame) {}
        };
    Address address =
        network
            .listen(Address.loopback(0), Records.protocol("east"), "live", resetsThrice)
            .address();

    membership.discover("live", "east", address);

    Await.until("it has been dialled again each time", () -> itsLinks.get() == 4);
    assertThat(dials.get() - before).isLessThan(100);
  }

  @Test
  void aLostZoneIsDialledAtAFixedPaceAndALivePeerDoesNotWaitBehindIt() {
    Address lost = hangingUp(dials);
    for (int peer = 0; peer < 900; peer++) {
      membership.discover("s" + peer, "west", lost);
    }
    AtomicInteger itsDials = new AtomicInteger();
    String eager =
        IntStream.range(0, 99)
            .mapToObj(i -> "live" + i)
            .filter(name -> Neighbour.idOf("self") - Neighbour.idOf(name) > 0)
            .findFirst()
            .orElseThrow();
    membership.discover(eager, "west", hangingUp(itsDials));

    Await.until("it has been dialled", () -> itsDials.get() > 0);

    assertThat(dials.get()).isLessThan(450);
  }

  @Test
  void aLongListOfSeedsIsDialledInTurnAndLeavesOutAServerThatHasDialledIn() {
    Map<Address, DialRule> rules = new ConcurrentHashMap<>();
    List<Address> seeds = IntStream.range(1, 200).mapToObj(Address::loopback).toList();
    Membership seeded =
        new Membership(
            "self",
            Map.of("east", seeds),
            (name, cell) -> false,
            Clock.SYSTEM,
            (addresses, protocol, handler, rule) -> {
              rules.put(addresses.get(0), rule);
              return network.dial(List.of(), protocol, "self", handler);
            },
            (link, frame) -> {});
    DialRule ofSeeds = rules.get(seeds.get(0));
    var machine = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7);
    assertThat(ofSeeds.turnOf(machine)).isEqualTo(Turn.LAST);

    seeded.called("caller", "east", Address.loopback(7));

    assertThat(rules.get(Address.loopback(7)).turnOf(machine)).isEqualTo(Turn.NONE);
    assertThat(ofSeeds.turnOf(machine)).isEqualTo(Turn.NONE);
  }

  /** A small fleet's peers are each dialled once before they take turns. Returns the dials. */
  private int loseAndAwaitTurns(int peers) {
    lose(peers);
    int begun = peers > 128 ? 8 : peers + 8;
    Await.until("the rest are waiting their turns", () -> dials.get() >= begun);
    return dials.get();
  }

  private void lose(int peers) {
    Address address = hangingUp(dials);
    for (int peer = 0; peer < peers; peer++) {
      membership.discover("s" + peer, "east", address);
    }
  }

  private Address hangingUp(AtomicInteger count) {
    return network
        .bind(
            Address.loopback(0),
            channel -> {
              count.incrementAndGet();
              var unused = channel.close();
            })
        .address();
  }
}
