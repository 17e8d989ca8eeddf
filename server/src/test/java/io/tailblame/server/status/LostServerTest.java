package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server's trouble is put down to that server. */
class LostServerTest {
  private final VirtualFleet fleet = new VirtualFleet("reviews", "stock");

  @Test
  void aRestartedControllerStillMissesASilentServer() {
    fleet.run(10);
    fleet.silence("s3");
    fleet.run(10);
    fleet.restartController();

    assertThat(fleet.run(10).unheard()).containsExactly("s3");
    fleet.restartController();
    assertThat(fleet.run(10).unheard()).containsExactly("s3");
  }

  @Test
  void aRestartedControllerMissesAServerNoLongerThanTheFirstWouldHave() {
    fleet.idle = true;
    fleet.run(10);
    fleet.silence("s3");
    fleet.run(300);
    fleet.restartController();

    assertThat(fleet.run(295).unheard()).containsExactly("s3");
    assertThat(fleet.run(10).unheard()).isEmpty();
  }

  @Test
  void aServerThatFallsSilentAsTheControllerRestartsIsMissedUntilItIsBack() {
    fleet.run(10);
    fleet.pause("s3", 12_000);
    fleet.restartController();

    assertThat(fleet.run(10).unheard()).containsExactly("s3");
    for (int second = 0; second < 5; second++) {
      assertThat(fleet.run(1).serverChanges()).isEmpty();
    }
    assertThat(fleet.run(1).unheard()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1", "s2", "s3"})
  void aServerThatStopsCleanlyAsTheControllerRestartsIsNotMissed(String name) {
    fleet.run(10);
    fleet.restartController();
    fleet.stop(name);

    assertThat(fleet.run(10).serversKnown()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("no controller or peer heard it leave, so it looks like one that died")
  void aLoneServerThatStopsCleanlyWhileNoControllerRunsIsNotMissed() {
    fleet.run(10);
    fleet.stop("s3");
    fleet.restartController();

    assertThat(fleet.run(10).unheard()).isEmpty();
  }

  @Test
  void aServerWhoseStopOnlyItsOwnCellSawIsNotMissed() {
    for (String peer : List.of("s1", "s2")) {
      var cells = new VirtualFleet("stock");
      cells.run(10);
      cells.stop("s3");
      cells.witness(peer, "s3");
      cells.restartController();

      assertThat(cells.run(10).unheard()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerThatWasReplacedLowersTheCoverageOfNoController(int restartsBefore) {
    fleet.run(10);
    fleet.silence("s2");
    for (int restart = 0; restart < 3; restart++) {
      if (restart == restartsBefore) {
        fleet.start("s4");
      }
      fleet.run(10);
      fleet.restartController();

      assertThat(fleet.run(10).coverage())
          .isCloseTo(restart < restartsBefore ? 0.67 : 1, within(0.02));
    }
  }

  @Test
  void aResumedServerAccusesNoBackend() {
    // It wakes at each point of the controller's round in turn.
    for (int millis = 16_000; millis < 17_000; millis += 125) {
      fleet.run(10);
      fleet.pause("s3", millis);
      fleet.run(15);
      for (int second = 0; second < 6; second++) {
        assertThat(fleet.run(1).notices())
            .noneMatch(notice -> notice.backend() != null && !notice.text().contains("s3"));
      }
    }
  }

  @Test
  void aServerThatLacksABackendIsNamed() {
    assertThat(fleet.run(10).describe()).doesNotContain("ALARM");
    fleet.lacking = "s3";

    assertThat(fleet.run(8).describe()).contains("ALARM: pages fail on server s3 with no backend");
  }

  @Test
  void aServerThatIsCutOffFromItsBackendsIsNamed() {
    fleet.run(10);
    fleet.backend("stock").cutOff = "s2";

    assertThat(fleet.run(8).describe()).contains("ALARM: stock is failing on server s2: ");
    fleet.backend("reviews").cutOff = "s2";
    assertThat(fleet.run(8).describe())
        .contains("ALARM: lookups fail on server s2 only, for reviews, stock")
        .doesNotContain("is failing:", "no backend to blame");
  }

  @Test
  void aSilentServerLowersTheCoverageOfARestartedController() {
    fleet.run(10);
    fleet.silence("s3");
    fleet.run(10);
    fleet.restartController();

    assertThat(fleet.run(10).coverage()).isBetween(0.6, 0.7);
  }
}
