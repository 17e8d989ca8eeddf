package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.source.Batch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacedBackendTest {
  private final Cell cell = new Cell(1);
  private final Engine engine = cell.start("a", settings -> settings).engine;
  private final List<Batch> atOld = new ArrayList<>();
  private final List<Batch> atNew = new ArrayList<>();
  private final Backend old =
      engine.addBackend(BackendSettings.of("shop", atOld::add).withMaxFetches(1));
  private boolean oldSourceUnused;

  @Test
  void aKeyInFlightIsAnsweredByTheOldSourceAndOnlyThenFetchedFromTheNew() {
    Miss before = lookUp(old, "k");
    Backend next = replace();
    Miss after = lookUp(next, "k");
    assertThat(atNew).isEmpty();

    answer(atOld.get(0), "old");
    answer(atNew.get(0), "new");

    assertThat(before.valueOrThrow().bytes()).asString().isEqualTo("old");
    assertThat(after.valueOrThrow().bytes()).asString().isEqualTo("new");
  }

  @Test
  void aKeyThatTheOldSourcePutOffIsFetchedFromTheNew() {
    lookUp(old, "k");
    atOld.get(0).putOff(0, "it answered 429", 20_000 * MS);
    Backend next = replace();
    cell.time.pass(1000 * MS);

    lookUp(next, "k");

    assertThat(atNew).hasSize(1);
  }

  @Test
  void aQueuedKeyIsServedToo() {
    lookUp(old, "k");
    Miss queued = lookUp(old, "queued");
    replace();

    answer(atOld.get(0), "old");
    answer(atOld.get(1), "old");

    assertThat(queued.value()).isNotNull();
  }

  @Test
  void aLookupThatStillNamesTheOldBackendGoesToTheNewSource() {
    replace();
    Miss late = lookUp(old, "k");

    answer(atNew.get(0), "new");

    assertThat(late.valueOrThrow().bytes()).asString().isEqualTo("new");
    assertThat(atOld).isEmpty();
  }

  @Test
  void aKeyThatTheOldSourceNeverAnswersIsFetchedAgainAfterItsLifetime() {
    lookUp(old, "k");
    lookUp(old, "queued");
    Backend next = replace();
    assertThat(oldSourceUnused).isFalse();

    cell.time.pass(600 * MS);
    assertThat(oldSourceUnused).isTrue();
    lookUp(next, "k");
    assertThat(atNew).isEmpty();

    cell.time.pass(2000 * MS);
    lookUp(next, "k");
    lookUp(next, "queued");
    assertThat(atNew).hasSize(2);
  }

  private Backend replace() {
    return engine.replaceBackend(
        BackendSettings.of("shop", atNew::add), () -> oldSourceUnused = true);
  }

  private Miss lookUp(Backend backend, String key) {
    Round round = engine.openPage().round();
    Miss miss = round.lookup(backend, Key.of(key), new HeapSink());
    round.send(() -> {});
    return miss;
  }

  private static void answer(Batch batch, String value) {
    batch.answer(0, Value.wrap(value.getBytes(UTF_8)));
  }
}
