package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counts;
import io.tailblame.internal.stats.Series;
import io.tailblame.internal.store.ArenaStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that stops cleanly, and starts again with its memory and a clock that is back at 0. */
class ReattachCasesTest {
  final Cell cell = new Cell(1);
  final Time time = cell.time;
  final Origin origin = cell.addOrigin("stock");
  Server server = cell.start("a", settings -> settings);

  @BeforeEach
  void fill() {
    time.pass(100 * SECOND);
    server.read(origin, "same");
    server.read(origin, "changed");
    time.pass(SECOND);
  }

  ArenaStore endProcess() {
    return server.stop();
  }

  void restart(Runnable meanwhile, UnaryOperator<BackendSettings> settings) {
    ArenaStore kept = endProcess();
    meanwhile.run();
    time.pass(10 * SECOND);
    server = cell.start("a", 1, kept, settings);
  }

  @Test
  void whatDidNotChangeIsAHitOnceTheFeedHasBeenReplayed() {
    restart(() -> origin.write("changed"), settings -> settings);
    assertThat(server.engine.isReplaying()).isTrue();
    time.pass(300 * MS);
    assertThat(server.engine.isReplaying()).isFalse();
    assertThat(server.read(origin, "same").hit).isTrue();
    assertThat(server.read(origin, "changed").content).isEqualTo("v1");
  }

  @Test
  void aServerThatKeptNoEntryWaitsForNoReplay() {
    server.drop(origin, "same");
    server.drop(origin, "changed");
    restart(() -> {}, settings -> settings);

    assertThat(server.engine.isReplaying()).isFalse();
  }

  @Test
  void theMissCurveGoesOnFromWhereItWas() {
    for (int key = 0; key < 10_000; key++) {
      server.read(origin, "k" + key % 7000);
    }
    awaitSaveOfSamples();
    Counts before = missCurve();
    restart(() -> {}, settings -> settings);
    assertThat(before.sum()).isGreaterThan(7000 * 40);
    assertThat(missCurve()).isEqualTo(before);
  }

  /** A clean stop saves them itself. */
  void awaitSaveOfSamples() {}

  private Counts missCurve() {
    return server.engine.measure().backends().get("stock").get(Series.HOME_BYTES);
  }

  @Test
  void aClosedServerServesNothingThatItKeeps() {
    restart(() -> {}, settings -> settings);
    time.pass(SECOND);
    Backend backend = server.backend(origin);
    server.engine.close();
    backend.drop(Key.of("same"));

    var round = server.engine.openPage().round();
    assertThat(round.lookup(backend, Key.of("same"), new HeapSink())).as("a miss").isNotNull();
  }

  @Test
  void nothingIsAHitWhileTheFeedIsSilent() {
    restart(() -> {}, settings -> settings.withFeed(since -> new CompletableFuture<>()));
    assertThat(server.read(origin, "same").hit).isFalse();
    time.pass(6 * SECOND);
    assertThat(server.engine.isReplaying()).isFalse();
    assertThat(server.read(origin, "changed").hit).isFalse();
  }

  @Test
  void aReplayOfManyAnswersServesNothingBeforeItsLast() {
    restart(
        () -> {
          for (int i = 0; i < 10_000; i++) {
            origin.write("other-" + i);
          }
          origin.write("changed");
        },
        settings -> settings);
    for (int i = 0; i < 20; i++) {
      assertThat(server.read(origin, "changed").content).isEqualTo("v1");
    }
    time.pass(SECOND);
    assertThat(server.read(origin, "same").hit).isTrue();
  }

  @Test
  void aChangeJustBeforeTheStopIsNotForgotten() {
    origin.write("changed");
    time.pass(300 * MS);
    origin.write("same");
    restart(() -> {}, settings -> settings);
    time.pass(300 * MS);
    assertThat(server.read(origin, "changed").content).isEqualTo("v1");
    assertThat(server.read(origin, "same").content).isEqualTo("v1");
  }

  @Test
  void aFeedThatRestartedMeanwhileRevivesNothing() {
    restart(
        () -> {
          origin.write("changed");
          origin.restart();
        },
        settings -> settings);
    time.pass(SECOND);
    assertThat(server.read(origin, "same").hit).isFalse();
    assertThat(server.read(origin, "changed").content).isEqualTo("v1");
  }

  @Test
  void entriesThatAResetHadEndedStayEnded() {
    origin.write("changed");
    origin.restart();
    time.pass(SECOND);
    restart(() -> {}, settings -> settings);
    time.pass(SECOND);
    assertThat(server.read(origin, "changed").content).isEqualTo("v1");
  }

  @Test
  void anotherSourceOrCodecVersionStartsEmpty() {
    restart(() -> {}, settings -> settings.withSource(settings.source().withDatasetPart("v2")));
    time.pass(SECOND);
    assertThat(server.engine.store().usage().get("stock").entries()).isZero();
  }

  @Test
  @SuppressWarnings("UnnecessaryMethodReference") // It hides the dataset.
  void aSourceThatNamesNoDatasetKeepsNothing() {
    UnaryOperator<BackendSettings> unnamed = s -> s.withSource(s.source()::fetch);
    restart(() -> {}, unnamed);
    time.pass(SECOND);
    server.read(origin, "same");
    assertThat(server.read(origin, "same").hit).isTrue();
    restart(() -> {}, unnamed);
    time.pass(SECOND);
    assertThat(server.read(origin, "same").hit).isFalse();
  }

  @Test
  void entriesOutliveTwoRestartsWithNoReplayBetween() {
    restart(() -> origin.write("changed"), s -> s.withFeed(since -> new CompletableFuture<>()));
    restart(() -> {}, settings -> settings);
    time.pass(SECOND);
    Read same = server.read(origin, "same");
    assertThat(same.hit).isTrue();
    assertThat(server.read(origin, "changed").content).isEqualTo("v1");
  }

  @Test
  void aBackendThatWasRemovedIsNotKept() {
    server.engine.removeBackend("stock");
    restart(() -> {}, settings -> settings);
    time.pass(SECOND);
    assertThat(server.read(origin, "same").hit).isFalse();
  }

  @Test
  void aChangeToAGroupIsNotForgotten() {
    List.of("{g}a", "{h}a").forEach(key -> server.read(origin, key));
    origin.writeUnannounced("{g}a");
    origin.announce("{g}*");
    time.pass(SECOND);

    restart(() -> {}, settings -> settings);
    time.pass(SECOND);

    assertThat(server.read(origin, "{g}a").content).isEqualTo("v1");
    assertThat(server.read(origin, "{h}a").hit).isTrue();
  }

  @Test
  void changesToMoreGroupsThanCouldBeListedEndOnlyTheirOwnEntries() {
    List.of("{g0}a", "{g299999}a", "{h}a").forEach(key -> server.read(origin, key));
    List.of("{g0}a", "{g299999}a").forEach(origin::writeUnannounced);
    for (int group = 0; group < 300_000; group++) {
      origin.announce("{g" + group + "}*");
      if (group % 10_000 == 0) {
        time.pass(300 * MS);
      }
    }
    time.pass(SECOND);

    restart(() -> {}, settings -> settings);
    time.pass(SECOND);

    assertThat(server.read(origin, "{g0}a").content).isEqualTo("v1");
    assertThat(server.read(origin, "{g299999}a").content).isEqualTo("v1");
    assertThat(server.read(origin, "{h}a").hit).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300_000})
  void aDropOfAGroupAtTheLastInstantIsNotForgotten(int otherGroups) {
    server.read(origin, "{g}a");
    time.pass(SECOND);
    origin.writeUnannounced("{g}a");
    IntStream.range(0, otherGroups)
        .forEach(group -> server.backend(origin).dropHere(Key.of("{other" + group + "}*")));
    server.backend(origin).dropHere(Key.of("{g}*"));

    restart(() -> {}, settings -> settings);
    time.pass(SECOND);

    assertThat(server.read(origin, "{g}a").content).isEqualTo("v1");
  }
}
