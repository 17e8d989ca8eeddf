package io.tailblame.cluster.ask;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.StubLink;
import io.tailblame.cluster.link.Link;
import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AskerTest {
  private final Asker asker = new Asker();
  private final List<String> asked = new ArrayList<>();

  private Link open(String process) {
    Link link = StubLink.to("s", frame -> asked.add(process));
    asker.opened(link);
    return link;
  }

  private void ask() {
    var unused = asker.ask(new KeyQuestion("a", Key.of("k")), List.of("s"));
  }

  @Test
  void aServerIsAskedAgainOnceItsNamesakeHasGone() {
    Link first = open("first");
    Link namesake = open("namesake");
    ask();
    asker.closed(namesake);
    ask();
    asker.closed(first);

    assertThat(asked).containsExactly("namesake", "first");
    assertThat(asker.canAsk("s")).isFalse();
  }
}
