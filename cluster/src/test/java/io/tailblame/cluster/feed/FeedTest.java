package io.tailblame.cluster.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.Tap;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class FeedTest {
  private static final Position START = new Position(7, 0);

  private final Network network = new Network(Security.NONE, 2);
  private final FeedServer server = new FeedServer(network, Address.loopback(0));
  private final ChangeLog log = ChangeLog.origin(START.epoch(), 1 << 30);

  @AfterEach
  void close() {
    network.close();
  }

  private ChangeFeed read(String backend, Address... addresses) {
    return new FeedClient(network, List.of(addresses)).feed(backend);
  }

  /** Asks until the feed answers. */
  private static Changes ask(ChangeFeed feed, Position since) {
    List<Changes> answers = new ArrayList<>();
    Await.until(
        "the feed answers",
        () -> feed.changesSince(since).thenApply(answers::add).exceptionally(e -> false).join());
    return answers.get(0);
  }

  @Test
  void givesWhatTheFeedItselfWould() {
    server.offer("reviews", log);
    ChangeFeed remote = read("reviews", server.address());
    log.appendCommitted(Key.of("a"));
    log.appendCommitted(Key.wrap(new byte[] {0, (byte) 0xff}));

    assertThat(ask(remote, null)).isEqualTo(log.read(null));
    assertThat(ask(remote, START)).isEqualTo(log.read(START));
  }

  @Test
  void aHungOrBrokenFeedHoldsUpNoOther() {
    CompletableFuture<Changes> hung = new CompletableFuture<>();
    server.offer("hung", since -> hung);
    server.offer(
        "broken",
        since -> {
          throw new IllegalStateException("out of order");
        });
    server.offer("sound", log);
    FeedClient client = new FeedClient(network, List.of(server.address()));
    ask(client.feed("sound"), START);

    CompletableFuture<Changes> waiting = client.feed("hung").changesSince(START);
    assertThat(ask(client.feed("sound"), START).ageNanos()).isZero();
    assertThatThrownBy(client.feed("broken").changesSince(START)::join)
        .hasMessageContaining("out of order");
    assertThatThrownBy(client.feed("absent").changesSince(START)::join)
        .hasMessageContaining("no feed is offered for absent");
    assertThatThrownBy(waiting::join).hasMessageContaining("did not answer");
    assertThat(hung).isCancelled();
  }

  @Test
  void anAnswerTooLargeForAFrameComesWhole() {
    long freeBytes = MemoryBudget.PROCESS.freeBytes();
    ChangeFeed remote = read("reviews", server.address());
    for (Changes large : List.of(changesOf(20_000, Key.MAX_BYTES), changesOf(300_000, 6))) {
      server.offer("reviews", since -> CompletableFuture.completedFuture(large));

      assertThat(ask(remote, START).equals(large)).isTrue();
    }
    Await.until("its memory is given back", () -> MemoryBudget.PROCESS.freeBytes() >= freeBytes);
  }

  @Test
  void anAnswerInPartsThatDoesNotFitInMemoryIsAFreshStart() {
    MemoryBudget budget = new MemoryBudget(1 << 20, 0);
    Changes large = changesOf(1000, Key.MAX_BYTES);
    Parts parts = new Parts(new Allowance(budget));
    parts.add(large.keys());
    parts.add(List.of(Key.of("small")));

    assertThat(parts.endWith(large.withKeys(List.of())).from()).isNull();
    assertThat(budget.freeBytes()).isEqualTo(1 << 20);
  }

  private static Changes changesOf(int keys, int keyBytes) {
    String format = "%" + keyBytes + "d";
    List<Key> named = IntStream.range(0, keys).mapToObj(format::formatted).map(Key::of).toList();
    return new Changes(START, new Position(7, 1), named, 0, false);
  }

  @Test
  void aResetThatGoesBackStandsThoughAnotherRelayMissedIt() {
    FeedServer other = new FeedServer(network, Address.loopback(0));
    FeedClient client = linkedToAll(List.of(server, other));
    Changes reset = Changes.startAt(START);
    AtomicInteger polls = new AtomicInteger();
    ChangeFeed onlyTheFirstSawIt =
        since ->
            CompletableFuture.completedFuture(
                polls.getAndIncrement() == 0
                    ? reset
                    : new Changes(since, since, List.of(), 0, false));
    server.offer("reviews", onlyTheFirstSawIt);
    other.offer("reviews", onlyTheFirstSawIt);

    assertThat(client.feed("reviews").changesSince(new Position(7, 5)).join()).isEqualTo(reset);
  }

  @Test
  void aRelayWithOldEvidenceCostsNoPoll() {
    FeedServer other = new FeedServer(network, Address.loopback(0));
    List<FeedServer> relays = List.of(server, other);
    ChangeFeed remote = linkedToAll(relays).feed("reviews");
    Changes old = new Changes(START, START, List.of(), MILLISECONDS.toNanos(400), false);
    for (int cutOff = 0; cutOff < 2; cutOff++) {
      relays.get(cutOff).offer("reviews", since -> CompletableFuture.completedFuture(old));
      relays.get(1 - cutOff).offer("reviews", log);

      assertThat(remote.changesSince(START).join().ageNanos()).isZero();
    }

    server.offer("reviews", since -> new CompletableFuture<>());
    assertThat(remote.changesSince(START).join()).as("with nothing better").isEqualTo(old);
  }

  @Test
  void aThirdRelayIsAskedWhileTwoAreSilent() throws Exception {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    try (Network a = new Network(Security.NONE, 1);
        Network b = new Network(Security.NONE, 1);
        Network c = new Network(Security.NONE, 1)) {
      FeedClient client =
          linkedToAll(firstTwoPausing(List.of(a, b, c), new AtomicInteger(), resumed));
      try {
        // A silent link is closed after 3 s, and entries have expired by then.
        assertThat(client.feed("reviews").changesSince(START))
            .succeedsWithin(Duration.ofSeconds(2));
      } finally {
        resumed.complete(true);
      }
    }
  }

  @Test
  void aSilentRelayIsNotAskedAgainWhenReadersReturnToTheFirst() throws Exception {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    AtomicInteger asked = new AtomicInteger();
    try (Network a = new Network(Security.NONE, 1);
        Network b = new Network(Security.NONE, 1);
        Network c = new Network(Security.NONE, 1)) {
      List<FeedServer> relays = firstTwoPausing(List.of(a, b, c), asked, resumed);
      long justBeforeReturnMillis = System.currentTimeMillis() + 4800;
      ChangeFeed feed = linkedToAll(relays).feed("reviews");
      Thread.sleep(Math.max(0, justBeforeReturnMillis - System.currentTimeMillis()));
      try {
        var unused = feed.changesSince(START);
        Await.until("the second relay has been asked", () -> asked.get() >= 2);
        ask(feed, START);
      } finally {
        resumed.complete(true);
      }
      Thread.sleep(300); // The paused relays read what was sent to them.
      assertThat(asked).hasValue(3);
    }
  }

  /** Starts relays, of which the first two to be asked pause until they are resumed. */
  private List<FeedServer> firstTwoPausing(
      List<Network> networks, AtomicInteger asked, CompletableFuture<Boolean> resumed) {
    ChangeFeed pausing =
        since -> {
          if (asked.incrementAndGet() <= 2) {
            resumed.join();
          }
          return log.changesSince(since);
        };
    List<FeedServer> relays =
        networks.stream().map(each -> new FeedServer(each, Address.loopback(0))).toList();
    relays.forEach(relay -> relay.offer("reviews", pausing));
    return relays;
  }

  @Test
  void aKeyTooLongToCacheDoesNotBreakTheFeed() {
    server.offer("reviews", log);
    log.append(1, List.of(Key.wrap(new byte[Key.MAX_BYTES + 1]), Key.of("a")));

    assertThat(ask(read("reviews", server.address()), START).keys()).containsExactly(Key.of("a"));
  }

  @Test
  void twentyFeedsComeBackAfterABlackHole() throws Exception {
    try (Tap tap = new Tap(server.address())) {
      FeedClient client = new FeedClient(network, List.of(tap.address()));
      List<ChangeFeed> feeds = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        server.offer("b" + i, log);
        feeds.add(client.feed("b" + i));
      }
      ask(feeds.get(0), START);
      tap.cut(true);
      log.appendCommitted(Key.of("during"));
      for (var lost : feeds.stream().map(feed -> feed.changesSince(START)).toList()) {
        assertThatThrownBy(lost::join).hasMessageContaining("link");
      }
      tap.cut(false);
      log.appendCommitted(Key.of("after"));

      for (ChangeFeed feed : feeds) {
        assertThat(ask(feed, START).keys()).containsExactly(Key.of("during"), Key.of("after"));
      }
    }
  }

  @Test
  void leavesARelayThatHangsFailsOrIsStale() {
    FeedServer other = new FeedServer(network, Address.loopback(0));
    List<FeedServer> relays = List.of(server, other);
    ChangeFeed remote = read("reviews", server.address(), other.address());
    Changes stale = new Changes(START, START, List.of(), SECONDS.toNanos(5), false);
    List<ChangeFeed> faults =
        List.of(
            since -> CompletableFuture.completedFuture(stale),
            since -> CompletableFuture.failedFuture(new IllegalStateException()),
            since -> new CompletableFuture<>());
    int bad = 0;
    for (ChangeFeed fault : faults) {
      for (int turn = 0; turn < 2; turn++, bad = 1 - bad) {
        relays.get(bad).offer("reviews", fault);
        relays.get(1 - bad).offer("reviews", log);
        Await.until("fresh evidence comes", () -> ask(remote, START).ageNanos() == 0);
      }
    }
  }

  @Test
  void aPollThatHangsIsRepeatedThoughItsRelayAnswersOthers() {
    FeedServer other = new FeedServer(network, Address.loopback(0));
    CompletableFuture<Changes> hung = new CompletableFuture<>();
    CompletableFuture<Boolean> repeatedWhileOpen = new CompletableFuture<>();
    for (FeedServer relay : List.of(server, other)) {
      relay.offer("sound", log);
      relay.offer(
          "reviews",
          since -> {
            if (hung.getNumberOfDependents() == 0 && !hung.isDone()) {
              return hung;
            }
            repeatedWhileOpen.complete(!hung.isDone());
            return log.changesSince(since);
          });
    }
    FeedClient client = linkedToAll(List.of(server, other));

    var unused = client.feed("reviews").changesSince(START);
    while (!repeatedWhileOpen.isDone()) {
      ask(client.feed("sound"), START);
    }

    assertThat(repeatedWhileOpen.join()).isTrue();
  }

  @Test
  void aPollThatFailsEverywhereIsTriedOnceOnEachRelay() {
    FeedServer other = new FeedServer(network, Address.loopback(0));
    AtomicInteger polls = new AtomicInteger();
    ChangeFeed failing =
        since ->
            CompletableFuture.failedFuture(
                new IllegalStateException("#" + polls.incrementAndGet()));
    server.offer("reviews", failing);
    other.offer("reviews", failing);
    ChangeFeed remote = read("reviews", server.address(), other.address());

    Await.until(
        "one poll reaches both",
        () -> {
          polls.set(0);
          assertThatThrownBy(remote.changesSince(START)::join).hasMessageContaining("IOException");
          return polls.get() == 2;
        });
  }

  @Test
  void noMoreThanTwoBusyRelaysWorkOnAQuestion() {
    List<CompletableFuture<Changes>> asked = new CopyOnWriteArrayList<>();
    AtomicInteger mostAtOnce = new AtomicInteger();
    ChangeFeed busy =
        since -> {
          mostAtOnce.accumulateAndGet(
              1 + (int) asked.stream().filter(poll -> !poll.isDone()).count(), Math::max);
          CompletableFuture<Changes> poll = new CompletableFuture<>();
          asked.add(poll);
          return poll;
        };
    List<FeedServer> relays =
        Stream.generate(() -> new FeedServer(network, Address.loopback(0))).limit(4).toList();
    relays.forEach(relay -> relay.offer("reviews", busy));
    FeedClient client = linkedToAll(relays);

    var unused = client.feed("reviews").changesSince(START);
    Await.until("a third is asked", () -> asked.size() >= 3);

    assertThat(mostAtOnce).hasValue(2);
  }

  private FeedClient linkedToAll(List<FeedServer> relays) {
    AtomicInteger refusals = new AtomicInteger();
    for (FeedServer relay : relays) {
      relay.offer(
          "refused",
          since ->
              CompletableFuture.failedFuture(
                  new IllegalStateException("#" + refusals.incrementAndGet())));
    }
    FeedClient client = new FeedClient(network, relays.stream().map(FeedServer::address).toList());
    Await.until(
        "one poll reaches all",
        () -> {
          refusals.set(0);
          client.feed("refused").changesSince(START).exceptionally(e -> null).join();
          return refusals.get() == relays.size();
        });
    return client;
  }

  @Test
  void aReaderThatIsFarBehindTakesTurnsWithTheOthers() {
    try (Network oneLoop = new Network(Security.NONE, 1)) {
      FeedServer relay = new FeedServer(oneLoop, Address.loopback(0));
      IntStream.range(0, Changes.MAX_KEYS)
          .forEach(
              i -> log.appendCommitted(Key.of("a key so long that an answer fills a frame " + i)));
      CompletableFuture<Boolean> otherTurn = new CompletableFuture<>();
      AtomicInteger answered = new AtomicInteger();
      relay.offer("ready", log);
      relay.offer(
          "behind",
          since -> {
            if (answered.incrementAndGet() == 1) {
              oneLoop.loops().execute(() -> otherTurn.complete(answered.get() == 1));
            }
            return log.changesSince(since);
          });
      FeedClient client = new FeedClient(network, List.of(relay.address()));
      ask(client.feed("ready"), START);

      // On the client's own loop, so that they share a frame.
      List<Position> positions = IntStream.range(0, 20).mapToObj(i -> new Position(7, i)).toList();
      var polls =
          CompletableFuture.supplyAsync(
                  () -> positions.stream().map(client.feed("behind")::changesSince).toList(),
                  network.upkeepLoop())
              .join();

      assertThat(otherTurn.join()).isTrue();
      assertThat(polls.stream().map(CompletableFuture::join))
          .containsExactlyElementsOf(positions.stream().map(log::read).toList());
    }
  }

  @Test
  void callersThatAskAgainShareASlowPollAndAreToldItsTrueAge() {
    CompletableFuture<Changes> slow = new CompletableFuture<>();
    AtomicInteger polls = new AtomicInteger();
    server.offer("slow", since -> polls.getAndIncrement() == 0 ? slow : new CompletableFuture<>());
    server.offer("sound", log);
    FeedClient client = new FeedClient(network, List.of(server.address()));
    ask(client.feed("sound"), START);
    CompletableFuture<Changes> first = client.feed("slow").changesSince(START);
    Await.until("it is asked", () -> polls.get() > 0);
    long arrivedNanos = System.nanoTime();

    List<CompletableFuture<Changes>> later = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      later.add(client.feed("slow").changesSince(START));
    }
    long lastAskedNanos = System.nanoTime();
    CompletableFuture<Changes> last = client.feed("slow").changesSince(START);
    ask(client.feed("sound"), START);
    slow.complete(log.read(START));

    assertThat(first.join().ageNanos()).isZero();
    assertThat(last.join().ageNanos()).isGreaterThanOrEqualTo(lastAskedNanos - arrivedNanos);
    assertThat(later).allMatch(CompletableFuture::isDone);
    assertThat(polls.get()).isLessThan(10);
  }

  @Test
  void messagesSurviveTheWireAndFuzzing() {
    Topic topic = Topic.of("réviews", "a query");
    Position ahead = new Position(7, 1L << 60);
    List<Poll> polls =
        List.of(
            new Poll(1, topic, null),
            new Poll(2, Topic.of("b", ""), START),
            new Poll(300, topic, ahead),
            new Poll(301, topic, ahead),
            new Poll(302, topic, START));
    log.append(3, List.of(Key.of("a"), Key.of(""), Key.of("b".repeat(200))));
    List<Answer> answers =
        List.of(
            Answer.of(polls.get(1), log.read(START)),
            Answer.of(polls.get(0), log.read(null)),
            Answer.of(polls.get(2), Changes.startAt(START, "a gap")),
            Answer.of(
                polls.get(3), new Changes(ahead, ahead, List.of(), Changes.NO_EVIDENCE, true)),
            new Answer(
                301,
                new Changes(ahead, ahead, List.of(Key.of("a")), Changes.NO_EVIDENCE, true),
                "",
                true),
            Answer.failed(302, "no"));
    LongFunction<Position> asked = id -> id == 2 ? START : id == 301 ? ahead : null;
    byte[] pollBytes = Fuzz.bytes(out -> new FeedCodec().writePolls(out, polls));
    byte[] answerBytes = Fuzz.bytes(out -> FeedCodec.writeAnswers(out, answers));

    assertThat(new FeedCodec().readPolls(Unpooled.wrappedBuffer(pollBytes))).isEqualTo(polls);
    assertThat(FeedCodec.readAnswers(Unpooled.wrappedBuffer(answerBytes), asked))
        .isEqualTo(answers);
    Fuzz.parser(List.of(pollBytes), in -> new FeedCodec().readPolls(in));
    Fuzz.parser(List.of(answerBytes), in -> FeedCodec.readAnswers(in, asked));
  }

  @Test
  void aQuietTickOfTwentyBackendsIsTinyAndNeverUnderstatesAnAge() {
    List<Poll> polls =
        IntStream.range(0, 20).mapToObj(i -> new Poll(i, Topic.of("b" + i, "d"), START)).toList();
    Changes none = new Changes(START, START, List.of(), 99_000_001, false);
    FeedCodec codec = new FeedCodec();
    codec.writePolls(Unpooled.buffer(), polls);
    byte[] answers =
        Fuzz.bytes(
            out ->
                FeedCodec.writeAnswers(
                    out, polls.stream().map(poll -> Answer.of(poll, none)).toList()));

    assertThat(Fuzz.bytes(out -> codec.writePolls(out, polls))).hasSize(1 + 3 * 20);
    assertThat(answers).hasSize(1 + 5 * 20);
    assertThat(FeedCodec.readAnswers(Unpooled.wrappedBuffer(answers), id -> START))
        .allMatch(answer -> answer.changes().ageNanos() == 100_000_000);
  }

  @Test
  void aReaderOfAnotherDatasetIsRefusedByName() {
    server.offer("reviews", "SELECT a", log);
    ChangeFeed remote = read("reviews", server.address());

    assertThat(ask(remote.of("SELECT a"), START).ageNanos()).isZero();
    assertThatThrownBy(remote.of("SELECT a JOIN b").changesSince(START)::join)
        .hasMessageContaining("the relay follows another source for reviews");
  }

  @Test
  void anEmbeddedCacheIsNotRenewedByARelayThatFollowsAnotherQuery() throws InterruptedException {
    server.offer("catalog", "SELECT a", log);
    AtomicReference<String> joined = new AtomicReference<>("old");
    Source withJoin =
        new Source() {
          @Override
          public void fetch(Batch batch) {
            batch.answer(0, Value.wrap(joined.get().getBytes(UTF_8)));
          }

          @Override
          public String dataset() {
            return "SELECT a JOIN b";
          }
        };
    ChangeFeed relayed = read("catalog", server.address());
    ask(relayed, START);
    try (Tailblame cache = Tailblame.builder().capacityBytes(8 << 20).build()) {
      BackendCache<String> catalog =
          cache.backend("catalog", Codec.utf8()).feed(relayed).buildOn(withJoin);
      SECONDS.sleep(1); // An entry is renewed only if the feed had begun before it was fetched.
      assertThat(catalog.get("1")).contains("old");
      joined.set("new"); // The relay does not watch the joined table.
      SECONDS.sleep(2);
      assertThat(catalog.get("1")).contains("new");
    }
  }

  @Test
  void aResetIsPassedOnOnlyIfNoRelayCanDoBetter() {
    FeedServer other = new FeedServer(network, Address.loopback(0));
    List<FeedServer> relays = List.of(server, other);
    FeedClient client = linkedToAll(relays);
    Changes reset = Changes.startAt(new Position(7, 9), "it restarted");
    Changes cutOff = new Changes(START, START, List.of(), SECONDS.toNanos(5), false);
    for (int restarted = 0; restarted < 2; restarted++) {
      ChangeFeed feed = client.feed("reviews");
      relays.get(restarted).offer("reviews", since -> CompletableFuture.completedFuture(reset));
      FeedServer survivor = relays.get(1 - restarted);

      survivor.offer("reviews", log);
      assertThat(feed.changesSince(START).join()).isEqualTo(log.read(START));
      survivor.offer(
          "reviews",
          since ->
              CompletableFuture.supplyAsync(
                  () -> log.read(since), CompletableFuture.delayedExecutor(1, SECONDS)));
      assertThat(feed.changesSince(START).join().from()).isEqualTo(START);
      survivor.offer("reviews", since -> CompletableFuture.completedFuture(cutOff));
      Await.until("the reset comes", () -> feed.changesSince(START).join().equals(reset));
      survivor.offer("reviews", since -> new CompletableFuture<>());
      assertThat(feed.changesSince(START).join()).isEqualTo(reset);
    }
  }

  @Test
  void aRestartedRelayGetsItsShareOfReadersBack() {
    FeedServer down = new FeedServer(network, Address.loopback(0));
    down.close();
    server.offer("reviews", log);
    List<ChangeFeed> feeds =
        Stream.generate(() -> read("reviews", server.address(), down.address()))
            .limit(100)
            .toList();
    feeds.parallelStream().forEach(feed -> ask(feed, START));

    Changes marked = new Changes(START, START, List.of(Key.of("back")), 0, false);
    new FeedServer(network, down.address())
        .offer("reviews", since -> CompletableFuture.completedFuture(marked));

    LongSupplier back =
        () ->
            feeds.stream().map(feed -> feed.changesSince(START)).toList().stream()
                .filter(answer -> !answer.join().keys().isEmpty())
                .count();
    Await.until("about half have moved", () -> back.getAsLong() >= 25);
    assertThat(back.getAsLong()).isLessThan(75);
  }
}
