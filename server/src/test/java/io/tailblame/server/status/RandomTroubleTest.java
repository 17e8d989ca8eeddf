package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.status.RandomTrouble.Kind;
import io.tailblame.server.status.RandomTrouble.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Fetch budgets in fleets that are drawn from seeds. It also prints each kind's mean outcome, for
 * comparing two versions: pass {@code -Dseed.first=N -Dseed.count=M} for more fleets.
 */
class RandomTroubleTest {
  private static final long FIRST_SEED = Long.getLong("seed.first", 1);
  private static final long SEEDS = Long.getLong("seed.count", 3);

  @ParameterizedTest
  @EnumSource
  void noBudgetOutlastsTheTroubleAndADelayFailsNextToNothing(Kind kind) {
    double failed = 0;
    double slow = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      RandomTrouble trouble = new RandomTrouble(kind, seed);
      Outcome outcome = trouble.run();
      failed += outcome.failed() / SEEDS;
      slow += outcome.slow() / SEEDS;

      assertThat(trouble.fleet.run(10).backends().get("a").fetchBudget())
          .as("seed %d: %s", seed, trouble)
          .isZero();
    }
    System.out.printf("%s: %.1f%% of misses failed, %.1f%% slow%n", kind, 100 * failed, 100 * slow);
    if (kind == Kind.DELAY || kind == Kind.GRADUAL_DELAY) {
      assertThat(failed).isLessThan(0.001);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SLOWDOWN, 117",
    "GRADUAL_SLOWDOWN, 106",
    "GRADUAL_SLOWDOWN, 113",
    "QUEUE_THAT_SOME_KEYS_SKIP, 113"
  })
  void aBackendWhoseUsualWaitIsNearTheGoalLosesItsBudgetWhenItRecovers(Kind kind, long seed) {
    RandomTrouble trouble = new RandomTrouble(kind, seed);
    trouble.run();

    assertThat(trouble.fleet.run(10).backends().get("a").fetchBudget()).isZero();
  }

  /** The slowest of a backend's answers can pass the deadline with no help. */
  @Test
  void aGradualDelayFailsNoLookupThatWouldBeServedWithPacingOff() {
    for (long seed = 101; seed <= 120; seed++) {
      double failed = new RandomTrouble(Kind.GRADUAL_DELAY, seed).run().failed();
      if (failed > 0) {
        var unpaced = new RandomTrouble(Kind.GRADUAL_DELAY, seed, /* pacing= */ false);
        assertThat(failed).as("seed %d", seed).isEqualTo(unpaced.run().failed());
      }
    }
  }

  /** The excess is 53% of the misses. */
  @Test
  @ExpectedToFail("each server sends a whole fetch on a fraction of one, so the queue stays")
  void fortyServersThatShareABudgetOfAFewFetchesFailLittleMoreThanTheExcess() {
    assertThat(new RandomTrouble(Kind.SLOWDOWN, 107).run().failed()).isLessThan(0.7);
  }

  /** The excess is 15% of the misses. */
  @Test
  @ExpectedToFail("the budget swings")
  void aSlightOverloadAtFiftyMissesASecondFailsUnderTwiceTheExcess() {
    assertThat(new RandomTrouble(Kind.SLOWDOWN, 231).run().failed()).isLessThan(0.3);
  }
}
