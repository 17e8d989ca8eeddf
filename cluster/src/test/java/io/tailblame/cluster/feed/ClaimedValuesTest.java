package io.tailblame.cluster.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.feed.FeedCodec.ValueClaim;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.ChangeSet;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.source.SelectiveFeed;
import io.tailblame.source.Source;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relay holds back a large answer's values, and each server claims those that it can use. */
class ClaimedValuesTest {
  private static final Position START = new Position(7, 0);

  @AutoClose private final Network network = new Network(Security.NONE, 2);
  private final FeedServer relay = new FeedServer(network, Address.loopback(0));
  private final ChangeLog log = ChangeLog.origin(START.epoch(), 1 << 30).asSoleWriter();
  private final ChangeFeed remote =
      new FeedClient(network, List.of(relay.address())).feed("prices");

  @BeforeEach
  void offerTheLog() {
    relay.offer("prices", log);
    Await.until(
        "the relay answers",
        () -> remote.changesSince(START).handle((changes, failure) -> failure == null).join());
  }

  private void reprice(int keys) {
    ChangeSet changes = new ChangeSet();
    for (int key = 0; key < keys; key++) {
      changes.add(Key.of("sku" + key), Value.wrap(("new" + key).getBytes(UTF_8)).withVersion(2));
    }
    log.append(1, changes);
  }

  private Changes askFor(String... keys) {
    return ((SelectiveFeed) remote)
        .withValuesOnlyFor(key -> List.of(keys).contains(key.toString()))
        .of("dataset")
        .changesSince(START)
        .join();
  }

  @Test
  void aServerGetsEveryKeyOfAStormButOnlyTheValuesThatItWants() {
    reprice(5000);

    Changes changes = askFor("sku7", "sku4999");

    assertThat(changes.withValues(List.of())).isEqualTo(log.read(START).withValues(List.of()));
    assertThat(changes.values())
        .map(
            each ->
                each.key()
                    + " "
                    + new String(each.value().bytes(), UTF_8)
                    + " "
                    + each.value().version())
        .containsExactly("sku7 new7 2", "sku4999 new4999 2");
    assertThat(askFor().values()).isEmpty();
    assertThat(remote.changesSince(START).join().values()).hasSize(5000);
  }

  @Test
  void aFewValuesComeUnclaimed() {
    reprice(10);

    assertThat(askFor().values()).hasSize(10);
  }

  @Test
  void aCacheTakesTheValueOfAKeyThatItHoldsOutOfAStorm() {
    class OldPrices implements Source, NonBlocking {
      @Override
      public void fetch(Batch batch) {
        batch.answer(0, Value.wrap("old".getBytes(UTF_8)).withVersion(1));
      }
    }
    AtomicInteger polls = new AtomicInteger();
    relay.offer(
        "prices",
        since ->
            log.changesSince(since).whenComplete((changes, failure) -> polls.incrementAndGet()));
    try (Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build()) {
      BackendCache<String> prices =
          cache.backend("prices", Codec.utf8()).feed(remote).buildOn(new OldPrices());
      Await.until("the cache follows the feed", () -> polls.get() > 3);
      assertThat(prices.get("sku7")).contains("old");

      reprice(5000);

      Await.until("the new value is served", () -> prices.get("sku7").equals(Optional.of("new7")));
    }
  }

  @Test
  void claimsSurviveTheWireAndFuzzing() {
    reprice(5000);
    List<Poll> polls =
        List.of(new Poll(9, Topic.of("prices", ""), START, new ValueClaim(3, List.of(-1, 5))));
    Answer answer =
        Answer.withoutValues(polls.get(0), log.read(START).withKeys(List.of(Key.of("k"))));
    byte[] pollBytes = Fuzz.bytes(out -> new FeedCodec().writePolls(out, polls));
    byte[] answerBytes = Fuzz.bytes(out -> FeedCodec.writeAnswers(out, List.of(answer)));

    assertThat(new FeedCodec().readPolls(Unpooled.wrappedBuffer(pollBytes))).isEqualTo(polls);
    assertThat(FeedCodec.readAnswers(Unpooled.wrappedBuffer(answerBytes), id -> START))
        .containsExactly(answer);
    Fuzz.parser(List.of(pollBytes), in -> new FeedCodec().readPolls(in));
    Fuzz.parser(List.of(answerBytes), in -> FeedCodec.readAnswers(in, id -> START));
  }
}
