package io.tailblame.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.StubLink;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NamesakesTest {
  private final Set<Object> told = new HashSet<>();
  private final Namesakes namesakes =
      new Namesakes(
          "self",
          (link, kind, number, bytes) -> {
            if (kind == Records.NAMESAKE) {
              told.add(link);
            }
          },
          () -> told.add("self"));
  private long nanos;

  @Test
  void twoProcessesThatGoOnAnsweringAreBothToldUntilOneHasGone() {
    PeerLink one = link("a", 1);
    PeerLink other = link("a", 2);
    tickWhileHearing(one, other);
    assertThat(told).containsOnly(one, other);

    told.clear();
    namesakes.remove(other);
    tickWhileHearing(one);

    assertThat(told).isEmpty();
  }

  @Test
  void aRestartedServerIsNotTakenForItsLastProcess() {
    link("a", 1);

    tickWhileHearing(link("a", 2), link("a", 2));

    assertThat(told).isEmpty();
  }

  @Test
  void aServerThatIsItsOwnSeedIsNoNamesake() {
    tickWhileHearing(link("self", namesakes.process), link("self", namesakes.process));

    assertThat(told).isEmpty();
  }

  private PeerLink link(String name, long process) {
    PeerLink link = new PeerLink(StubLink.to(name, frame -> {}), new Neighbour(name));
    link.heardNanos = ++nanos;
    namesakes.add(link, process);
    return link;
  }

  private void tickWhileHearing(PeerLink... links) {
    for (int tick = 0; tick < 3; tick++) {
      namesakes.tick(++nanos);
      List.of(links).forEach(link -> link.heardNanos = ++nanos);
    }
  }
}
