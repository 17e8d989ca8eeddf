package io.tailblame.cluster.link;

import static io.tailblame.cluster.link.Identity.ofController;
import static io.tailblame.cluster.link.Identity.ofRelay;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.Fuzz;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdentityTest {
  private static final Protocol PROTOCOL = new Protocol("test", 1, 1024);

  private static List<Address> at(String... addresses) {
    return Stream.of(addresses).map(Address::parse).toList();
  }

  private static Identity server(String... controllers) {
    return Identity.ofServer(at(controllers), List.of(), List.of()).afterResolving(at(controllers));
  }

  private static Identity seeded(String... seeds) {
    return Identity.ofServer(List.of(), at(seeds), List.of()).afterResolving(at(seeds));
  }

  private static boolean link(Identity one, Identity other, boolean direct) {
    String conflict = one.conflictWith(other, direct);
    assertThat(other.conflictWith(one, direct)).isEqualTo(conflict);
    return conflict == null;
  }

  @Test
  void peersAreJudgedByTheControllersThatTheyReachedAndOtherwiseByThoseThatTheyList() {
    Identity ours = ofController(at());
    Identity theirs = ofController(at());

    assertThat(link(server("a:1").afterMeeting(ours), server("b:1").afterMeeting(ours), true))
        .isTrue();
    assertThat(link(server("a:1").afterMeeting(ours), server("a:1").afterMeeting(theirs), true))
        .isFalse();
    assertThat(link(server("a:1", "2").afterMeeting(ours), server("LOCALHOST:2", "A:1"), true))
        .isTrue();
    assertThat(link(server("a:1", "b:1"), server("a:1"), false)).isFalse();
    assertThat(link(server("a:1"), server(), true)).isFalse();
  }

  @Test
  void aCellWithNoControllersIsKnownByItsSeeds() {
    assertThat(link(seeded("1", "2"), seeded("2", "1"), true)).isTrue();
    assertThat(link(seeded("1"), seeded(), true)).isFalse();
    assertThat(link(seeded(), seeded(), true)).isFalse();
    assertThat(link(seeded("1", "2"), seeded("2", "3"), true)).isFalse();
  }

  @Test
  void aRelayNeedsOneControllerInCommonAndAControllerAllOfThem() {
    assertThat(link(server("1", "2"), ofRelay(at("1")), true)).isTrue();
    assertThat(link(server("2"), ofRelay(at("1")), true)).isFalse();
    assertThat(link(server("1", "2"), ofController(at("1")), true)).isFalse();
    assertThat(link(server("2"), ofController(at("1")), false)).isTrue();
    assertThat(link(server("2"), Identity.UNKNOWN, true)).isTrue();
  }

  @Test
  void aLinkEndsOnceItsServerLearnsThatTheSameListMeansOtherControllers() {
    try (Network production = new Network(Security.NONE, 1);
        Network staging = new Network(Security.NONE, 1)) {
      production.identify(server("7400").afterMeeting(ofController(at())));
      staging.identify(server("7400"));
      Inbox dialled = new Inbox();
      Inbox accepted = new Inbox();
      Address taken = staging.listen(Address.loopback(0), PROTOCOL, "s", accepted).address();
      production.dial(List.of(taken), PROTOCOL, "p", dialled);
      Link link = dialled.awaitLink(0);

      staging.identity().updateAndGet(own -> own.afterMeeting(ofController(at())));
      Inbox.send(link, "a request");

      Await.until("the link closes", () -> !dialled.closed.isEmpty());
      assertThat(accepted.frames).isEmpty();
    }
  }

  @Test
  void theSameListIsNotEnoughIfItsNamesMeanOtherMachinesOrNone() {
    assertKnownByMachines(server("a:1").afterMeeting(ofController(at())), server("a:1"));
    assertKnownByMachines(seeded("a:1"), seeded("a:1"));
  }

  private static void assertKnownByMachines(Identity one, Identity other) {
    Identity here = one.afterResolving(at("10.0.0.1:1", "10.0.0.2:1"));
    assertThat(link(here, other.afterResolving(at("10.0.0.2:1", "10.0.0.3:1")), true)).isTrue();
    assertThat(link(here, other.afterResolving(at("10.0.9.1:1")), true)).isFalse();
    assertThat(link(here, other.afterResolving(at()), true)).isFalse();
  }

  @Test
  void survivesFuzzing() {
    Identity full =
        Identity.ofServer(at("1", "2"), at("3"), List.of()).afterMeeting(ofController(at()));
    Fuzz.parser(List.of(Fuzz.bytes(full::write)), Identity::read);
  }
}
