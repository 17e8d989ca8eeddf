package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Fleets;
import io.tailblame.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which text at a backend's end is taken for the rest of a half-written file. */
class OpenBackendsTest {
  private static final String FIRST =
      "cache: 8MB\nbackends:\n- name: a\n  type: shelf\n  source:\n    label: a\n";
  private static final String LONGER = FIRST + "    offers: none\n";
  private static final String NEXT = "- {name: b, type: shelf, source: {label: b}}\n";

  private final List<String> opened = new ArrayList<>();
  private long nowNanos;
  private final Scheduler time =
      new Scheduler() {
        @Override
        public long nanos() {
          return nowNanos;
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
          throw new UnsupportedOperationException();
        }
      };
  private final Node node = new Node("n", Fleets.renamed(FIRST), null, time, new Resources());
  private final OpenBackends backends =
      new OpenBackends(node, (plan, wiring) -> opened.add(wiring.backend()));

  private void edit(Duration after, Fleet fleet) {
    nowNanos += after.toNanos();
    backends.match(OpenBackends.plan(node, fleet));
  }

  @Test
  void aRenameSoonAfterAWriteInPlaceIs() {
    edit(Duration.ZERO, Fleets.writtenInPlace(FIRST));
    edit(Duration.ofSeconds(5), Fleets.renamed(LONGER));

    assertThat(opened).containsExactly("a", "a");
  }

  @Test
  void aLaterRenameIsNot() {
    edit(Duration.ZERO, Fleets.writtenInPlace(FIRST));
    edit(Duration.ofMinutes(2), Fleets.renamed(LONGER));

    assertThat(opened).containsExactly("a");
  }

  @Test
  void aWriteInPlaceIsHoweverLateItComes() {
    edit(Duration.ZERO, Fleets.writtenInPlace(FIRST));
    edit(Duration.ofDays(1), Fleets.writtenInPlace(LONGER));

    assertThat(opened).containsExactly("a", "a");
  }

  @Test
  void anOlderBackendKeepsItsEntriesIfItStillReadsTheSameData() {
    String web =
        "cache: 8MB\nbackends:\n- name: a\n  type: http\n  source:\n    url: http://a/{key}\n";
    edit(Duration.ZERO, Fleets.writtenInPlace(web));
    edit(Duration.ofSeconds(5), Fleets.writtenInPlace(web + "    connections: 8\n"));
    assertThat(opened).as("a new one may lack its password").containsExactly("a", "a");

    edit(
        Duration.ofMinutes(2),
        Fleets.writtenInPlace(web + "    connections: 8\n    cache_buster: never\n"));
    assertThat(opened).containsExactly("a", "a");
  }

  @Test
  void aBackendThatAnotherHasFollowedInTheFileIsNotOpenedAgain() {
    edit(Duration.ZERO, Fleets.writtenInPlace(FIRST));
    edit(Duration.ofSeconds(5), Fleets.writtenInPlace(FIRST + NEXT));
    edit(Duration.ofSeconds(5), Fleets.writtenInPlace(LONGER + NEXT));

    assertThat(opened).containsExactly("a", "b");
  }
}
