package io.tailblame.engine;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 100_000).mapToObj(rank -> Key.of("k" + rank)).toList();

  private static List<Peer> peersOf(String self) {
    List<Peer> peers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      if (!self.equals("s" + i)) {
        Peer peer = new Peer("s" + i, null);
        peer.prompt = true;
        peers.add(peer);
      }
    }
    return peers;
  }

  private static List<String> homeNames(String self, Homes homes) {
    return KEYS.stream().map(homes::of).map(peer -> peer == null ? self : peer.name).toList();
  }

  @Test
  void serversAgreeAndShareTheKeysEvenly() {
    List<String> names = homeNames("s0", Homes.of("s0", peersOf("s0")));

    assertThat(homeNames("s7", Homes.of("s7", peersOf("s7")))).isEqualTo(names);
    assertThat(names.stream().collect(groupingBy(name -> name, counting())).values())
        .hasSize(40)
        .allSatisfy(count -> assertThat(count).isBetween(2000L, 3000L));
  }

  @Test
  void aPeerThatGoesAndComesBackMovesOnlyItsOwnKeys() {
    List<Peer> peers = peersOf("s0");
    Homes homes = Homes.of("s0", peers);
    List<String> before = homeNames("s0", homes);
    Peer leaver = peers.get(3);

    leaver.prompt = false;
    homes = homes.afterChangeOf(leaver);
    List<String> during = homeNames("s0", homes);

    assertThat(during).isEqualTo(homeNames("s0", Homes.of("s0", peers)));
    for (int i = 0; i < before.size(); i++) {
      assertThat(!during.get(i).equals(before.get(i))).isEqualTo(before.get(i).equals(leaver.name));
    }
    leaver.prompt = true;
    assertThat(homeNames("s0", homes.afterChangeOf(leaver))).isEqualTo(before);
  }
}
