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
  private static final String WEB =
      "cache: 8MB\nbackends:\n- name: a\n  type: http\n  source:\n    url: http://a/{key}\n";
  private static final String HEADER = "    headers: {Tenant: one}\n";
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
    backends.match(OpenBackends.plan(node, fleet), /* missedEdits= */ false);
  }

  @Test
  void aRenameSoonAfterAWriteInPlaceIs() {
    edit(Duration.ZERO, Fleets.writtenInPlace(FIRST));
    edit(Duration.ofSeconds(5), Fleets.renamed(LONGER));

    assertThat(opened).containsExactly("a", "a");
  }

  @Test
  void aReplicaStaysListedWhenOnlyItsOptionsChange() {
    List<String> listed = List.of("jdbc:postgresql://one/shop?sslmode=require");

    assertThat(OpenBackends.isListed("jdbc:postgresql://one/shop", listed)).isTrue();
    assertThat(OpenBackends.isListed("jdbc:postgresql://two/shop", listed)).isFalse();
  }

  @Test
  void aShorterListOfReplicasIsNotTakenForThoseOfOtherData() {
    List<String> opened = List.of("one", "two");

    assertThat(OpenBackends.areAllOthers(opened, List.of("two"))).isFalse();
    assertThat(OpenBackends.areAllOthers(opened, List.of())).isFalse();
    assertThat(OpenBackends.areAllOthers(opened, List.of("three"))).isTrue();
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
    edit(Duration.ZERO, Fleets.writtenInPlace(WEB));
    edit(Duration.ofSeconds(5), Fleets.writtenInPlace(WEB + "    connections: 8\n"));
    assertThat(opened).as("a new one may lack its password").containsExactly("a", "a");

    edit(
        Duration.ofMinutes(2),
        Fleets.writtenInPlace(WEB + "    connections: 8\n    cache_buster: never\n"));
    assertThat(opened).containsExactly("a", "a");
  }

  @Test
  void aHeaderThatAnEditAddedCanBeRenamedAndTakenBack() {
    edit(Duration.ZERO, Fleets.renamed(WEB));
    for (String end : List.of(HEADER, HEADER.replace("Tenant", "Shop"), "")) {
      edit(Duration.ofMinutes(2), Fleets.writtenInPlace(WEB + end));
    }

    assertThat(opened).hasSize(4);
  }

  @Test
  void onlyAWholeFileTakesAwayAHeaderThatABackendStartedWith() {
    edit(Duration.ZERO, Fleets.renamed(WEB + HEADER));
    edit(Duration.ofMinutes(2), Fleets.writtenInPlace(WEB));
    assertThat(opened).hasSize(1);

    edit(Duration.ofMinutes(2), Fleets.renamed(WEB));
    assertThat(opened).hasSize(2);
  }

  @Test
  void aHeaderThatHasBeenTakenAwayHoldsUpNoLaterEditInPlace() {
    String other = HEADER.replace("Tenant", "Shop");
    edit(Duration.ZERO, Fleets.renamed(WEB + HEADER));
    edit(Duration.ofMinutes(2), Fleets.renamed(WEB + other));
    edit(Duration.ofMinutes(2), Fleets.writtenInPlace(WEB + other.replace("one", "two")));

    assertThat(opened).hasSize(3);
  }

  private static String redis(String host, int connections, String password) {
    return "cache: 8MB\nbackends: [{name: a, type: redis, source: {url: 'redis://%s', connections: %d, password: %s}}]"
        .formatted(host, connections, password);
  }

  private static String passwordOf(Fleet fleet) {
    return fleet.top().get("backends").list().get(0).get("source").get("password").secret().get();
  }

  @Test
  void anEditThatWaitsForARestartHoldsUpNoLaterPassword() {
    Fleet first = Fleets.renamed(redis("one", 2, "old"));
    edit(Duration.ZERO, first);
    edit(Duration.ofMinutes(2), Fleets.renamed(redis("one", 3, "old")));
    edit(Duration.ofMinutes(2), Fleets.renamed(redis("one", 3, "new")));

    assertThat(passwordOf(first)).isEqualTo("new");
    assertThat(opened).hasSize(1);
  }

  @Test
  void anEditThatWaitsForARestartHoldsUpNoLaterTokenInAHeader() {
    String service = WEB + "    feed_url: http://a/changes\n    headers: {Authorization: old}\n";
    String waiting = service + "    connections: 8\n";
    edit(Duration.ZERO, Fleets.renamed(service));
    edit(Duration.ofMinutes(2), Fleets.renamed(waiting));
    assertThat(opened).hasSize(1);

    edit(Duration.ofMinutes(2), Fleets.renamed(waiting.replace("old", "new")));
    assertThat(opened).hasSize(2);
  }

  @Test
  void aPasswordForAnotherHostIsNotSentToTheOneThatIsOpen() {
    Fleet first = Fleets.renamed(redis("one", 2, "old"));
    edit(Duration.ZERO, first);
    edit(Duration.ofMinutes(2), Fleets.renamed(redis("two", 2, "old")));
    edit(Duration.ofMinutes(2), Fleets.renamed(redis("two", 2, "new")));

    assertThat(passwordOf(first)).isEqualTo("old");
  }

  @Test
  void aBackendThatAnotherHasFollowedInTheFileIsNotOpenedAgain() {
    edit(Duration.ZERO, Fleets.writtenInPlace(FIRST));
    edit(Duration.ofSeconds(5), Fleets.writtenInPlace(FIRST + NEXT));
    edit(Duration.ofSeconds(5), Fleets.writtenInPlace(LONGER + NEXT));

    assertThat(opened).containsExactly("a", "b");
  }
}
