package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.peer.Warming.Need;
import org.junit.jupiter.api.Test;

/** When a server that warms up in its fleet stops rehearsing, and when it is ready. */
class WarmUpTimingTest {
  private static final long LIMIT_NANOS = SECONDS.toNanos(45);

  private long nowNanos;
  private long compiledMillis;
  private Need need = Need.WHEN_WARM;
  private int quietFromTurn;
  private int turns;
  private int loadedAtTurn = -1;

  @Test
  void aRehearsalGoesOnUntilTheCompilerIsQuiet() {
    quietFromTurn = Pace.TURNS + 20;

    assertThat(rehearse(MILLISECONDS.toNanos(1))).isEqualTo(quietFromTurn);
    assertThat(loadedAtTurn).isEqualTo(Pace.FEWEST_TURNS);
  }

  @Test
  void aQuietCompilerDoesNotShortenARehearsal() {
    assertThat(rehearse(MILLISECONDS.toNanos(1))).isEqualTo(Pace.TURNS);
  }

  @Test
  void aServerThatIsNeededSoonPlaysTheFewestTurns() {
    need = Need.SOON;

    assertThat(rehearse(MILLISECONDS.toNanos(1))).isEqualTo(Pace.FEWEST_TURNS);
  }

  @Test
  void aServerThatIsNeededNowOnlyLoadsItsCode() {
    need = Need.NOW;

    assertThat(rehearse(MILLISECONDS.toNanos(1))).isEqualTo(FleetPace.HURRIED_TURNS);
  }

  @Test
  void aStarvedRehearsalEndsSoonAfterItsLimit() {
    rehearse(SECONDS.toNanos(1));

    assertThat(nowNanos).isEqualTo(LIMIT_NANOS + Pace.OVERTIME_NANOS + SECONDS.toNanos(1));
  }

  @Test
  void compilersAreQuietOnlyAfterAWholeSpanOfLittleWork() {
    CompilerWatch watch = new CompilerWatch(() -> nowNanos, () -> compiledMillis);

    for (int look = 0; look < 100; look++) {
      assertThat(isQuietAfter100Millis(watch, 50)).isFalse();
    }
    assertThat(isQuietAfter100Millis(watch, 300)).isFalse();
    for (int look = 1; look < 20; look++) {
      assertThat(isQuietAfter100Millis(watch, 10))
          .isEqualTo(MILLISECONDS.toNanos(100L * look) >= CompilerWatch.SPAN_NANOS);
    }
  }

  @Test
  void aLongCalmDoesNotHideABurstOfCompiling() {
    CompilerWatch watch = new CompilerWatch(() -> nowNanos, () -> compiledMillis);
    for (int look = 0; look < 600; look++) {
      isQuietAfter100Millis(watch, 0);
    }

    assertThat(isQuietAfter100Millis(watch, 400)).isFalse();
  }

  @Test
  void aServerWaitsAWhileForItsCompiler() {
    Settling settling = new Settling(LIMIT_NANOS);

    assertThat(settling.isOver(Need.WHEN_WARM, false, true, 0)).isFalse();
    assertThat(settling.isOver(Need.WHEN_WARM, true, true, 1)).isTrue();
    assertThat(settling.isOver(Need.WHEN_WARM, false, true, Settling.COMPILING_NANOS)).isTrue();
  }

  @Test
  void aServerThatCannotKeepUpWithItsPeersTakesPagesOnlyIfNeededOrAtTheLimit() {
    Settling settling = new Settling(LIMIT_NANOS);

    assertThat(settling.isOver(Need.WHEN_WARM, true, false, 0)).isFalse();
    assertThat(settling.isOver(Need.WHEN_WARM, true, false, LIMIT_NANOS - 1)).isFalse();
    assertThat(settling.isOver(Need.SOON, false, false, LIMIT_NANOS - 1)).isTrue();
    assertThat(settling.isOver(Need.WHEN_WARM, false, false, LIMIT_NANOS)).isTrue();
  }

  private boolean isQuietAfter100Millis(CompilerWatch watch, long compilingMillis) {
    nowNanos += MILLISECONDS.toNanos(100);
    compiledMillis += compilingMillis;
    return watch.isQuiet();
  }

  /** Returns how many turns were played. */
  private int rehearse(long turnNanos) {
    var cues =
        new FleetPace.Cues() {
          @Override
          public Need need() {
            return need;
          }

          @Override
          public boolean compilerIsQuiet() {
            return turns >= quietFromTurn;
          }

          @Override
          public void codeIsLoaded() {
            loadedAtTurn = turns;
          }

          @Override
          public void ended() {}
        };
    try (Pace pace = new FleetPace(() -> nowNanos, LIMIT_NANOS, cues)) {
      for (; pace.goesOn(turns, turns); turns++) {
        nowNanos += turnNanos;
      }
    }
    return turns;
  }
}
