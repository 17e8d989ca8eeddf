package io.tailblame.cluster.ask;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.StubLink;
import io.tailblame.cluster.ask.Receipts.Receipt;
import io.tailblame.cluster.link.Link;
import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MissedDropsTest {
  private static final DropQuestion ALL_OF_A = new DropQuestion("a", List.of(Wildcards.EVERYTHING));

  private long issuers;
  private MissedDrops missed = newController();

  /** A process named {@code s}, which has just linked and shown its cache's receipts. */
  private final class Run {
    final List<DropQuestion> told = new ArrayList<>();
    final Link link;

    Run(Receipts cache) {
      link =
          StubLink.to(
              "s",
              frame -> {
                QuestionFrames.readNumber(frame);
                NumberedDrop drop = NumberedDrop.read(frame);
                told.add(drop.drop());
                cache.add(drop.receipt());
              });
      show(cache);
    }

    void show(Receipts cache) {
      QuestionFrames.sendUnasked(
          StubLink.to("c", frame -> missed.received(link, frame)), cache::write);
    }

    void close() {
      missed.closed(link);
    }
  }

  private final Receipts blue = new Receipts();
  private final Receipts green = new Receipts();

  private MissedDrops newController() {
    return new MissedDrops(++issuers);
  }

  @Test
  void aServerWithNoPeersIsToldOnlyTheDropsThatItHasMissed() {
    DropQuestion beforeItWasKnown = drop("1");
    Run first = new Run(blue);
    DropQuestion whileItRan = drop("2");
    first.close();
    DropQuestion whileItWasAway = drop("3");

    assertThat(first.told).containsExactly(beforeItWasKnown, whileItRan);
    assertThat(new Run(blue).told).containsExactly(whileItWasAway);
  }

  @Test
  void aDropThatIsNoLongerRememberedEndsItsWholeBackend() {
    for (int key = 0; key <= MissedDrops.MOST_REMEMBERED; key++) {
      drop("" + key);
    }

    assertThat(new Run(blue).told).contains(ALL_OF_A);
  }

  @Test
  void whatIsRepeatedFitsInALinkHoweverLargeTheDropsWere() {
    List<Key> keys = Collections.nCopies(DropQuestion.MAX_KEYS, Key.of("k".repeat(100)));
    for (int drops = 0; drops < 200; drops++) {
      missed.add(new DropQuestion("a", keys));
    }

    assertThat(new Run(blue).told).hasSizeLessThan(20).contains(ALL_OF_A);
  }

  @Test
  void aServerIsNotToldEverythingAgainAfterARedialOrAShortRun() {
    drop("1");
    Run first = new Run(blue);

    Run redialled = new Run(blue);
    first.close();
    redialled.close();

    assertThat(redialled.told).isEmpty();
    assertThat(new Run(blue).told).isEmpty();
  }

  @Test
  void aServerThatMovesBackToAMachineIsToldWhatItHeardElsewhere() {
    new Run(blue).close();
    Run moved = new Run(green);
    DropQuestion drop = drop("1");
    moved.close();

    assertThat(new Run(blue).told).containsExactly(drop);
  }

  @Test
  void bothOfTwoNamesakesAreToldOfADrop() {
    Run older = new Run(blue);
    Run newer = new Run(green);

    DropQuestion drop = drop("1");

    assertThat(older.told).containsExactly(drop);
    assertThat(newer.told).containsExactly(drop);
  }

  @Test
  void aNewControllerEndsTheBackendOfADropOnlyOnTheServersThatMissedIt() {
    dropOnlyAtGreenAndRestartTheController();

    Run early = new Run(blue);
    Run witness = new Run(green);
    Run late = new Run(new Receipts());

    assertThat(early.told).containsExactly(ALL_OF_A);
    assertThat(late.told).containsExactly(ALL_OF_A);
    assertThat(witness.told).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a controller keeps nothing through a restart, and no running server has a receipt",
      withExceptions = AssertionError.class)
  void aServerHearsOfADropThoughItsControllerHasRestartedAndThoseThatHeardItAreAway() {
    dropOnlyAtGreenAndRestartTheController();

    assertThat(new Run(blue).told).isNotEmpty();
  }

  @Test
  void aStandbyTellsAServerOfTheLeadersDropOnceALinkedServerHasShownItsReceipt() {
    Run witness = new Run(green);
    green.add(new Receipt(issuers + 1, "a", 1));
    witness.show(green);

    assertThat(new Run(blue).told).containsExactly(ALL_OF_A);
    assertThat(witness.told).isEmpty();
  }

  @Test
  void aReceiptThatAServerHasNoRoomForIsNotToldAgainAndAgain() {
    dropOnlyAtGreenAndRestartTheController();
    new Run(green).close();
    Run run = new Run(blue);
    for (int backend = 0; backend < Receipts.MOST; backend++) {
      missed.add(new DropQuestion("b" + backend, List.of(Key.of("1"))));
    }
    run.close();

    assertThat(blue.all()).hasSize(Receipts.MOST);
    assertThat(new Run(blue).told).isEmpty();
  }

  @Test
  void anyReceiptsAndAnyNumberedDropAreReadOrRefused() {
    blue.add(new Receipt(1, "a", 2));
    blue.add(new Receipt(3, "b", 4));

    Fuzz.parser(List.of(Fuzz.bytes(blue::write)), Receipts::read);
    Fuzz.parser(
        List.of(Fuzz.bytes(new NumberedDrop(1, 2, true, ALL_OF_A)::write)), NumberedDrop::read);
  }

  private void dropOnlyAtGreenAndRestartTheController() {
    drop("1");
    new Run(green).close();
    missed = newController();
  }

  private DropQuestion drop(String key) {
    DropQuestion drop = new DropQuestion("a", List.of(Key.of(key)));
    missed.add(drop);
    return drop;
  }
}
