package io.tailblame.source;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairedFeedTest {
  private static final Position HEAD = new Position(7, 40);

  private final List<Position> asked = new ArrayList<>();
  private List<Key> changed = List.of();

  /** Returns the feed as a new process reads it, whose source has reached this run. */
  private ChangeFeed readAt(String run) {
    Source source =
        new ForwardingSource(batch -> {}) {
          @Override
          public String serverRun() {
            return run;
          }
        };
    return source
        .pairedWith("events")
        .follow(
            since -> {
              asked.add(since);
              return completedFuture(
                  since == null
                      ? Changes.startAt(HEAD)
                      : new Changes(since, HEAD, changed, 0, false));
            });
  }

  private Position keptAt(String run) {
    return readAt(run).changesSince(null).join().to();
  }

  @Test
  void aKeptPositionGoesOnInTheSameRunOfTheDatabase() {
    Position kept = keptAt("first");

    assertThat(readAt("first").changesSince(kept).join().from()).isEqualTo(kept);
    assertThat(asked).containsExactly(null, HEAD);
  }

  @Test
  void aKeptPositionIsResetInAnotherRunAndNoPeerThereSharesItsEpoch() {
    Position kept = keptAt("first");

    Changes answer = readAt("second").changesSince(kept).join();

    assertThat(answer.from()).isNull();
    assertThat(answer.to().epoch()).isNotEqualTo(kept.epoch());
  }

  @Test
  void nothingIsVouchedForUntilTheRunIsKnown() {
    assertThat(readAt(null).changesSince(keptAt("first"))).isCompletedExceptionally();
  }

  @Test
  void aSourceWithNoDatabaseKeepsTheFeedsOwnPositions() {
    assertThat(keptAt("")).isEqualTo(HEAD);
  }

  @ParameterizedTest
  @CsvSource({"'HALF  ', HALF", "'HALF :de', HALF:de", "'{HALF }*', {HALF}*", "'é ', é"})
  void aChangeToAPaddedKeyAlsoNamesThePlainKey(String padded, String plain) {
    changed = List.of(Key.of(padded));

    assertThat(readAt("").changesSince(HEAD).join().keys())
        .containsExactly(Key.of(padded), Key.of(plain));
  }

  @ParameterizedTest
  @CsvSource({"tea pot", "Tom & Jerry", "oak - large", "mug (blue)", "Poster #7"})
  void spacesBetweenWordsAreNoPadding(String key) {
    assertThat(Padding.isIn(Key.of(key))).isFalse();
  }
}
