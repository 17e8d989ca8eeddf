package io.tailblame.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A log that has heard more streams than it passes on. */
class DropLogTest {
  private static final long BUSY = 1;
  private static final long QUIET = 2;

  private final DropLog log = new DropLog(1);

  @Test
  void aServerThatMissedARetiredStreamIsToldOfALoss() {
    hearStreams(DropLog.MAX_STREAMS + 1);

    assertThat(log.stream(1)).isNull();
    assertThat(log.grownAfter(0)).filteredOn(it -> it.after(0).followsLoss()).hasSize(1);
  }

  @Test
  void aRetiredStreamStillCountsAsHeardAndMayGoOn() {
    hearStreams(DropLog.MAX_STREAMS + 1);
    assertThat(log.heard(1)).isEqualTo(1);

    hear(BUSY, 1, 1);

    assertThat(log.stream(1).after(1)).matches(it -> !it.followsLoss() && it.through() == 2);
    assertThat(log.stream(1).after(0).followsLoss()).isTrue();
  }

  @Test
  void aBusyBackendsStreamsAreBoundedAndDisplaceNoneOfAQuietBackends() {
    hear(QUIET, -1, 0);

    hearStreams(3 * DropLog.MAX_STREAMS);

    assertThat(log.grownAfter(0).size()).isBetween(DropLog.MAX_STREAMS, DropLog.MAX_STREAMS + 1);
    assertThat(log.retiredOf(log.section(BUSY))).hasSize(DropLog.MAX_STREAMS);
    assertThat(log.stream(-1).after(0).drops()).hasSize(1);
  }

  @Test
  void theStreamsOfAllBackendsAreBoundedTogether() {
    LongStream.rangeClosed(1, 50_000).forEach(stream -> hear(stream % 20, stream, 0));

    assertThat(log.grownAfter(0)).hasSize(DropLog.MAX_STREAMS_IN_ALL).hasSizeLessThan(33_000);
  }

  @Test
  void manyBusyStreamsTogetherKeepToTheLogsBound() {
    for (int after = 0; after < 20_000; after++) {
      for (int stream = 1; stream <= 20; stream++) {
        hear(BUSY, stream, after);
      }
    }

    assertThat(log.grownAfter(0).stream().mapToInt(it -> it.after(0).drops().size()).sum())
        .isBetween(30_000, 262_144);
  }

  @Test
  void aSummaryKeepsTheLatestDropsOfEveryStream() {
    for (int after = 0; after < 50; after++) {
      for (int stream = 1; stream <= 100; stream++) {
        hear(BUSY, stream, after);
      }
    }

    List<DropRun> runs = log.section(BUSY).latest(300 * (Drop.WRITTEN_BYTES + 1));

    assertThat(runs).hasSize(100).allMatch(run -> run.after() == 47 && run.through() == 50);
  }

  private void hearStreams(int count) {
    LongStream.rangeClosed(1, count).forEach(stream -> hear(BUSY, stream, 0));
  }

  private void hear(long backend, long stream, long after) {
    Drop drop = new Drop(Key.of("k"), 0, 0);
    log.add(new DropRun(backend, stream, after, false, 0, List.of(drop)), 0);
  }
}
