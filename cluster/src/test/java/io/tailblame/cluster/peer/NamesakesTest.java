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

  @Test
  void twoProcessesThatGoOnAnsweringAreBothToldUntilOneHasGone() {
    PeerLink one = link("a", 1);
    PeerLink other = link("a", 2);
    tickWithAnswersFrom(one, other);
    assertThat(told).containsOnly(one, other);

    told.clear();
    namesakes.remove(other);
    tickWithAnswersFrom(one);

    assertThat(told).isEmpty();
  }

  @Test
  void aRestartedServerIsNotTakenForItsLastProcess() {
    PeerLink last = link("a", 1);
    namesakes.echoed(last, 0);
    PeerLink next = link("a", 2);
    namesakes.echoed(last, 77);
    namesakes.echoed(next, 0);

    tickWithAnswersFrom(next, link("a", 2));

    assertThat(told).isEmpty();
  }

  @Test
  void aServerThatIsItsOwnSeedIsNoNamesake() {
    tickWithAnswersFrom(link("self", namesakes.process), link("self", namesakes.process));

    assertThat(told).isEmpty();
  }

  private PeerLink link(String name, long process) {
    PeerLink link = new PeerLink(StubLink.to(name, frame -> {}), new Neighbour(name));
    namesakes.add(link, process);
    return link;
  }

  private void tickWithAnswersFrom(PeerLink... links) {
    for (int tick = 0; tick < 3; tick++) {
      namesakes.tick();
      List.of(links).forEach(link -> namesakes.echoed(link, 0));
    }
  }
}
