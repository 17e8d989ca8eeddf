package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.source.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source with few connections, in front of a backend that takes a flat 200 ms. */
class SourceConcurrencyTest {
  private final Cell cell = new Cell(1);
  private final Origin prices = cell.addOrigin("prices");
  private int keysSent;

  @ParameterizedTest
  @CsvSource({"64, 1, 0.2", "16, 1, 0.8", "16, 4, 0.2", "4, 128, 0"})
  void onlyTheExcessFails(int connections, int keysPerBatch, double excess) {
    Connections source = new Connections(new Concurrency(connections, keysPerBatch));
    Server server = cell.start("a", settings -> settings.withSource(source));
    List<Read> reads = new ArrayList<>();

    for (int i = 0; i < 8000; i++) {
      reads.addAll(server.send(prices, "k" + i));
      cell.time.pass(SECOND / 400);
    }
    cell.time.pass(SECOND);

    long failed = reads.stream().filter(read -> read.content.equals(Read.FAILED)).count();
    assertThat((double) failed / reads.size()).isBetween(excess - 0.02, excess + 0.04);
    assertThat(source.mostWaiting).isLessThanOrEqualTo(1);
  }

  @Test
  void belowCapacityABusySpellFailsNothing() {
    Connections source = new Connections(Concurrency.ofKeys(64));
    source.latencyNanos = 100 * MS;
    Server server = cell.start("a", settings -> settings.withSource(source));
    List<Read> reads = new ArrayList<>();

    for (int page = 0; page < 2000; page++) {
      String prefix = page + "-";
      String[] keys = IntStream.range(0, 10).mapToObj(i -> prefix + i).toArray(String[]::new);
      reads.addAll(server.send(prices, keys));
      cell.time.pass((long) (cell.random.nextExponential() * SECOND / (64 * 0.8)));
    }
    cell.time.pass(SECOND);

    assertThat(reads.stream().filter(read -> !read.content.equals("v0")).count()).isZero();
  }

  @Test
  void pastCapacityThoseThatAreServedAreQuick() {
    Connections source = new Connections(Concurrency.ofKeys(64));
    Server server = cell.start("a", settings -> settings.withSource(source));
    List<Read> reads = new ArrayList<>();

    for (int i = 0; i < 8000; i++) {
      reads.addAll(server.send(prices, "k" + i));
      cell.time.pass((long) (cell.random.nextExponential() * SECOND / 500));
    }
    cell.time.pass(SECOND);

    assertThat(reads.stream().filter(read -> read.tookNanos < 250 * MS).count())
        .as("it can serve 5,120")
        .isGreaterThan(4000);
  }

  @Test
  void aKeyThatIsAskedForAgainKeepsItsTurn() {
    Connections source = new Connections(Concurrency.ofKeys(1));
    source.latencyNanos = 50 * MS;
    Server server = cell.start("a", settings -> settings.withSource(source));
    server.send(prices, "first");
    Read hot = server.send(prices, "hot").get(0);

    server.send(prices, "later1", "later2");
    server.send(prices, "hot");
    cell.time.pass(110 * MS);

    assertThat(hot.content).isEqualTo("v0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 128})
  void aBrokenConnectionMakesRoomForOtherKeysAtOnce(int keysPerBatch) {
    Connections source = new Connections(new Concurrency(1, keysPerBatch));
    Server server = cell.start("a", settings -> settings.withSource(source));
    source.breaksNext = true;

    Read lost = server.send(prices, "lost").get(0);

    assertThat(server.read(prices, "next").content).isEqualTo("v0");
    assertThat(lost.content).isEqualTo(Read.FAILED);
  }

  @Test
  void keysThatGetA502CostOtherKeysNothing() {
    assertDeadKeysCostOthersNothing(this::gateway);
  }

  @Test
  @ExpectedToFail("they keep their places in max_fetches, since the backend may be at work on them")
  void keysThatAGatewayGivesUpOnCostOtherKeysNothing() {
    assertDeadKeysCostOthersNothing(this::breaking);
  }

  private void assertDeadKeysCostOthersNothing(Source source) {
    Server server = cell.start("a", settings -> settings.withSource(source));
    List<Read> good = new ArrayList<>();

    for (int i = 0; i < 1000; i++) {
      server.send(prices, "dead" + i);
      good.addAll(server.send(prices, "k" + i));
      cell.time.pass(5 * MS);
    }
    cell.time.pass(SECOND);

    assertThat(good.stream().filter(read -> !read.content.equals("v0")).count()).isZero();
    assertThat(server.read(prices, "dead999").content).isEqualTo(Read.FAILED);
    assertThat(keysSent).as("each is barred for its lifetime").isEqualTo(2000);
  }

  @Test
  void aBackendThatAnswersNothingStillGetsNoMoreThanMaxFetches() {
    assertDeadKeysKeepToMaxFetches(this::breaking);
  }

  @Test
  @ExpectedToFail(
      value = "a quick 502 frees its place, or one dead shard would fail the others' keys",
      withExceptions = AssertionError.class)
  void aBackendThatWorksOnAfterA502GetsNoMoreThanMaxFetches() {
    assertDeadKeysKeepToMaxFetches(this::gateway);
  }

  @Test
  void aBackendThatIsOpenedAnewGetsNoMoreThanMaxFetches() {
    Server server = cell.start("a", settings -> settings.withSource(this::answerLiveKeys));

    for (int i = 0; i < 1000; i++) {
      if (i == 500) {
        server.engine.replaceBackend(server.backend(prices).settings(), () -> {});
      }
      server.send(prices, "dead" + i);
      cell.time.pass(MS);
    }

    assertThat(keysSent).isLessThanOrEqualTo(256);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 300, 700})
  void editsInARowKeepToMaxFetchesAndLoseNoPlace(int editEveryMillis) {
    int[] atWork = {0, 0}; // Now, and at most.
    Source slow =
        batch -> {
          atWork[0] += batch.keys().size();
          atWork[1] = Math.max(atWork[0], atWork[1]);
          cell.time.after(
              900 * MS,
              () -> {
                atWork[0] -= batch.keys().size();
                answerLiveKeys(batch);
              });
        };
    Server server = cell.start("a", settings -> settings.withSource(slow).withMaxFetches(8));

    for (int i = 0; i < 4000; i += 10) {
      if (i % editEveryMillis == 0) {
        server.engine.replaceBackend(server.backend(prices).settings(), () -> {});
      }
      server.send(prices, "k" + i);
      cell.time.pass(10 * MS);
    }
    cell.time.pass(4 * SECOND);
    assertThat(atWork[1]).isEqualTo(8);

    server.send(prices, IntStream.range(0, 20).mapToObj(i -> "last" + i).toArray(String[]::new));
    assertThat(atWork[0]).isEqualTo(8);
  }

  @Test
  void anEditThatMendsAHungSourceServesOnceTheOldFetchesHaveEnded() {
    Server server = cell.start("a", settings -> settings.withSource(this::answerLiveKeys));
    server.send(prices, IntStream.range(0, 300).mapToObj(i -> "dead" + i).toArray(String[]::new));

    server.engine.replaceBackend(server.backend(prices).settings(), () -> {});
    cell.time.pass(2400 * MS);

    assertThat(server.read(prices, "k").content).isEqualTo("v0");
  }

  @Test
  void twoEditsThatShortenTheDeadlineGiveNoKeyASecondFetch() {
    Server server = cell.start("a", settings -> settings.withSource(this::answerLiveKeys));
    server.send(prices, "dead");
    var hasty = server.backend(prices).settings().withDeadlineNanos(100 * MS);
    server.engine.replaceBackend(hasty, () -> {});
    server.engine.replaceBackend(hasty, () -> {});

    for (int i = 0; i < 20; i++) {
      cell.time.pass(100 * MS);
      server.send(prices, "dead");
    }
    assertThat(keysSent).isOne();

    cell.time.pass(SECOND);
    server.send(prices, "dead");
    assertThat(keysSent).isEqualTo(2);
  }

  @Test
  void aGatewayThatGives502WhenItTiresOfWaitingGetsNoMoreThanMaxFetches() {
    assertDeadKeysKeepToMaxFetches(
        batch -> {
          answerLiveKeys(batch);
          cell.time.after(300 * MS, () -> batch.failAll(Fault.GATEWAY, "the gateway gave up"));
        });
  }

  @Test
  void loadsThatIgnoreTheirCancelKeepTheirPlacesUntilTheyReturn() {
    CompletableFuture<Void> returned = new CompletableFuture<>();
    Server server = startWithEightPlacesAndDeafLoads(returned);

    sendDeadKeys(server, "dead", 200);
    assertThat(keysSent).as("one more looks for a sign of life").isEqualTo(8 + 1);

    returned.complete(null);
    cell.time.pass(SECOND);
    assertThat(server.read(prices, "k").content).isEqualTo("v0");
  }

  @Test
  void loadsOnDeadSocketsGiveUpOneSetOfPlacesOnceALaterLoadReturns() {
    Server server = startWithEightPlacesAndDeafLoads(new CompletableFuture<>());
    sendDeadKeys(server, "dead", 8);
    assertThat(server.read(prices, "k").content).isEqualTo("v0");

    sendDeadKeys(server, "dead again", 200);

    assertThat(keysSent).isEqualTo(8 + 1 + 8);
  }

  private Server startWithEightPlacesAndDeafLoads(CompletableFuture<Void> returned) {
    Source deaf =
        batch -> {
          batch.keepKeysUntil(returned);
          answerLiveKeys(batch);
        };
    return cell.start("a", settings -> settings.withSource(deaf).withMaxFetches(8));
  }

  private void sendDeadKeys(Server server, String prefix, int count) {
    for (int i = 0; i < count; i++) {
      server.send(prices, prefix + i);
      cell.time.pass(100 * MS);
    }
    cell.time.pass(4 * SECOND);
  }

  private void assertDeadKeysKeepToMaxFetches(Source source) {
    Server server = cell.start("a", settings -> settings.withSource(source));
    server.read(prices, "k");

    for (int i = 0; i < 1000; i++) {
      server.send(prices, "dead" + i);
      cell.time.pass(2 * MS);
    }

    assertThat(keysSent).isEqualTo(1 + 256);
  }

  @Test
  void brokenConnectionsKeepToMaxFetchesThoughAKeyIsAnsweredNowAndThen() {
    Server server = cell.start("a", settings -> settings.withSource(this::breaking));

    for (int i = 0; i < 500; i++) {
      server.send(prices, i % 100 == 0 ? "k" + i : "dead" + i);
      cell.time.pass(2 * MS);
    }

    assertThat(keysSent).isLessThanOrEqualTo(5 + 256);
  }

  private void gateway(Batch batch) {
    answerLiveKeys(batch);
    batch.failAll(Fault.GATEWAY, "the gateway gave up");
  }

  private void breaking(Batch batch) {
    answerLiveKeys(batch);
    batch.lose("the connection broke");
  }

  private void answerLiveKeys(Batch batch) {
    keysSent += batch.keys().size();
    for (int i = 0; i < batch.keys().size(); i++) {
      String key = batch.keys().get(i).toString();
      if (!key.startsWith("dead")) {
        batch.answer(i, prices.value(key));
      }
    }
  }

  @Test
  void whatASourceAnswersWhenItIsCancelledIsIgnored() {
    Source givesUp = batch -> batch.onExpiry(() -> batch.answer(0, Value.NOT_FOUND));
    Server server = cell.start("a", settings -> settings.withSource(givesUp));
    cell.time.pass(SECOND);

    server.read(prices, "k");
    cell.time.pass(3 * SECOND);

    assertThat(server.read(prices, "k").content).isEqualTo(Read.FAILED);
  }

  /** Makes batches wait for a connection, oldest first, as a pool of threads does. */
  private final class Connections implements Source {
    private final Concurrency concurrency;
    private final Queue<Batch> waiting = new ArrayDeque<>();
    private int busy;
    int mostWaiting;
    boolean breaksNext;
    long latencyNanos = 200 * MS;

    Connections(Concurrency concurrency) {
      this.concurrency = concurrency;
    }

    @Override
    public Concurrency concurrency() {
      return concurrency;
    }

    @Override
    public void fetch(Batch batch) {
      cell.require(batch.keys().size() <= concurrency.keysPerBatch(), "a batch fits", batch.keys());
      waiting.add(batch);
      serve();
      mostWaiting = Math.max(mostWaiting, waiting.size());
    }

    private void serve() {
      while (busy < concurrency.batches() && !waiting.isEmpty()) {
        Batch batch = waiting.remove();
        busy++;
        cell.time.after(latencyNanos, () -> end(batch));
      }
    }

    private void end(Batch batch) {
      if (breaksNext) {
        breaksNext = false;
        batch.lose("the connection broke");
      } else {
        for (int i = 0; i < batch.keys().size(); i++) {
          batch.answer(i, prices.value(batch.keys().get(i).toString()));
        }
      }
      busy--;
      serve();
    }
  }
}
