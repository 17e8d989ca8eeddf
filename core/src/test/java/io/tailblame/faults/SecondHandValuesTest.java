package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.source.SettlingSource;
import io.tailblame.source.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A card's loader reads the cached price, which a loader must not. The price's refresh is slow, so
 * the old one is served for as long as it may be.
 */
class SecondHandValuesTest {
  private static final String KEY = "k";

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin prices = cell.addOrigin("prices");
  private final Origin cards = new Origin("cards", time);

  @Test
  @ExpectedToFail("A value that a loader builds from a cached one can be served for up to 4 s")
  void anOldCardIsNotServedPastTheBound() {
    assertThat(cardAfter(2 * SECOND, () -> cards.write(KEY))).isEqualTo("v1");
  }

  @Test
  void anOldCardIsNotRenewedThoughAResetHidesItsChange() {
    assertThat(cardAfter(4 * SECOND, cards::restart)).isEqualTo("v1");
  }

  @ParameterizedTest(name = "a load takes {0} ms")
  @ValueSource(ints = {20, 200, 300, 600})
  void aHotKeyOfALoaderThatKeepsTheRuleStaysAHit(int loadMs) {
    Server server = cell.start("a", settings -> settings);
    server.add(
        cards,
        settings -> settings.withSource(SettlingSource.always(settings.source(), server.host)));
    server.fetchReplies.delay(loadMs * MS, 0);
    time.pass(SECOND);
    server.send(cards, KEY);
    time.pass(SECOND);
    List<Read> reads = new ArrayList<>();

    for (int step = 0; step < 1000; step++) {
      if (step % 100 == 0) {
        cards.write(KEY);
      }
      reads.addAll(server.send(cards, KEY));
      time.pass(MS);
      server.fetchReplies.heal();
      server.send(cards, "quick" + step);
      time.pass(MS);
      server.fetchReplies.delay(loadMs * MS, 0);
      time.pass(8 * MS);
    }

    assertThat(reads).allMatch(read -> read.hit);
  }

  private Server start(String name) {
    Server server = cell.start(name, settings -> settings);
    server.add(
        cards,
        settings ->
            settings.withSource(SettlingSource.always(batch -> build(server, batch), server.host)));
    return server;
  }

  private void build(Server server, Batch batch) {
    lookUp(server, prices, price -> time.after(20 * MS, () -> batch.answer(0, price)));
  }

  /** Returns the card that a lookup gets this long after the price was written. */
  private String cardAfter(long nanos, Runnable announce) {
    Server server = start("a");
    cell.join();
    server.read(prices, KEY);
    server.fetchReplies.hold();
    time.pass(SECOND);
    prices.write(KEY);
    announce.run();
    List<String> served = new ArrayList<>();
    Runnable read = () -> lookUp(server, cards, card -> served.add(prices.contentOf(KEY, card)));
    time.after(1200 * MS, read);
    time.after(1600 * MS, server.fetchReplies::heal);
    time.after(nanos, read);
    time.pass(nanos + SECOND);
    return served.get(1);
  }

  private static void lookUp(Server server, Origin origin, Consumer<Value> take) {
    Round round = server.engine.openPage().round();
    HeapSink sink = new HeapSink();
    Miss miss = round.lookup(server.backend(origin), Key.of(KEY), sink);
    round.send(() -> take.accept(miss == null ? sink.value() : miss.valueOrThrow()));
  }
}
