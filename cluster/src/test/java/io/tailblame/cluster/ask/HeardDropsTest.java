package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.StubLink;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Inspector;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.time.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeardDropsTest {
  private final List<Runnable> later = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDropThatIsPassedOnEndsItsWholeBackendOnlyIfItsKeysDoNotFollow(boolean keysFollow) {
    try (var scheduler = new SystemScheduler();
        var engine = new Engine(new ArenaStore(8 << 20), scheduler, 1)) {
      engine.addBackend(
          BackendSettings.of("a", batch -> batch.answer(0, Value.wrap(new byte[1])))
              .withMaxStalenessNanos(HOURS.toNanos(1)));
      Await.until("it holds another key", () -> holdsAnotherKey(engine));
      HeardDrops heard = new HeardDrops(new Inspector(engine));
      var drop = new NumberedDrop(1, 1, false, new DropQuestion("a", List.of(Key.of("1"))));

      tell(heard, NumberedDrop.ofEverything(drop.receipt(), true));
      if (keysFollow) {
        tell(heard, drop);
      }
      later.forEach(Runnable::run);

      assertThat(holdsAnotherKey(engine)).isEqualTo(keysFollow);
    }
  }

  private void tell(HeardDrops heard, NumberedDrop drop) {
    QuestionFrames.sendUnasked(
        StubLink.to("s", frame -> heard.received(frame, Runnable::run, later::add)), drop::write);
  }

  private static boolean holdsAnotherKey(Engine engine) {
    Round round = engine.openPage().round();
    boolean isHit = round.lookup(engine.backend("a"), Key.of("2"), new HeapSink()) == null;
    round.send(() -> {});
    return isHit;
  }
}
