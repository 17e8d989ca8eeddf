package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.StubLink;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MissedDropsTest {
  private static final Address PEER_PORT = Address.loopback(7300);

  private final Asker asker = new Asker();
  private final MissedDrops missed = new MissedDrops(asker);
  private long nanos;
  private long runs;
  private String machine = "one";

  /** A process named {@code s}, which has just linked and reported. */
  private final class Run {
    final List<Question<?>> told = new ArrayList<>();
    final ServerId id;
    final Link link =
        StubLink.to(
            "s",
            machine,
            frame -> {
              QuestionFrames.readNumber(frame);
              told.add(QuestionFrames.readQuestion(frame));
            });

    Run(@Nullable Address peerPort) {
      this(++runs, peerPort);
    }

    Run(long incarnation, @Nullable Address peerPort) {
      id = new ServerId("s", incarnation, "", peerPort);
      asker.opened(link);
      missed.reported(id, link, nanos);
    }

    void close() {
      asker.closed(link);
      missed.closed(link);
    }
  }

  @Test
  void aServerWithNoPeersIsToldOnlyTheDropsThatItMayHaveMissed() {
    DropQuestion beforeItWasKnown = drop("1");
    Run first = new Run(null);
    drop("2");
    reportFor(10, first);
    first.close();
    DropQuestion whileItWasAway = drop("3");

    assertThat(first.told).containsExactly(beforeItWasKnown);
    assertThat(new Run(null).told).containsExactly(whileItWasAway);
    assertThat(new Run(PEER_PORT).told).isEmpty();
  }

  @Test
  void aDropThatIsNoLongerRememberedEndsItsWholeBackend() {
    for (int key = 0; key <= MissedDrops.MOST_REMEMBERED; key++) {
      drop("" + key);
    }

    assertThat(new Run(null).told).contains(new DropQuestion("a", List.of(Wildcards.EVERYTHING)));
  }

  @Test
  void whatIsRepeatedFitsInALinkHoweverLargeTheDropsWere() {
    List<Key> keys = Collections.nCopies(DropQuestion.MAX_KEYS, Key.of("k".repeat(100)));
    for (int drops = 0; drops < 200; drops++) {
      missed.add(new DropQuestion("a", keys), nanos);
    }

    assertThat(new Run(null).told)
        .hasSizeLessThan(20)
        .contains(new DropQuestion("a", List.of(Wildcards.EVERYTHING)));
  }

  @Test
  void aServerIsNotToldEverythingAgainAfterARedialOrAShortRun() {
    drop("1");
    Run first = new Run(null);
    reportFor(20, first);

    Run redialled = new Run(first.id.incarnation(), null);
    first.close();
    redialled.close();

    assertThat(redialled.told).isEmpty();
    assertThat(new Run(null).told).isEmpty();
  }

  @Test
  void aServerThatMovesBackToAMachineIsToldWhatItHeardElsewhere() {
    Run first = new Run(null);
    reportFor(10, first);
    first.close();
    machine = "two";
    Run moved = new Run(null);
    DropQuestion drop = drop("1");
    reportFor(20, moved);
    moved.close();
    machine = "one";

    assertThat(new Run(null).told).containsExactly(drop);
  }

  @Test
  void theOneOfTwoNamesakesThatIsNotAskedIsToldOfADrop() {
    Run older = new Run(null);
    Run newer = new Run(null);

    DropQuestion drop = drop("1");

    assertThat(older.told).containsExactly(drop);
    assertThat(newer.told).isEmpty();
  }

  @Test
  void namesakesAreToldOfEachOtherOnlyIfBothGoOnReporting() {
    Run ended = new Run(PEER_PORT);
    Run next = new Run(PEER_PORT);
    reportFor(1, ended, next);
    reportFor(10, next);
    assertThat(next.told).isEmpty();

    Run namesake = new Run(PEER_PORT);
    reportFor(5, next, namesake);

    assertThat(next.told).containsOnly(new NamesakeNotice());
    assertThat(namesake.told).containsOnly(new NamesakeNotice());
  }

  private DropQuestion drop(String key) {
    DropQuestion drop = new DropQuestion("a", List.of(Key.of(key)));
    missed.add(drop, nanos);
    return drop;
  }

  private void reportFor(int seconds, Run... reporting) {
    for (int second = 0; second < seconds; second++) {
      nanos += SECONDS.toNanos(1);
      List.of(reporting).forEach(run -> missed.reported(run.id, run.link, nanos));
    }
  }
}
