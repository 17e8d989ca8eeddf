package io.tailblame.cluster.feed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.Fuzz;
import io.tailblame.cluster.Tap;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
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
    log.append(Key.of("a"));
    log.append(Key.wrap(new byte[] {0, (byte) 0xff}));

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
  void anAnswerTooLargeForAFrameIsAFreshStart() {
    server.offer("reviews", log);
    String longest = "%" + Key.MAX_BYTES + "d";
    Position end =
        log.append(
            1, IntStream.range(0, 20_000).mapToObj(longest::formatted).map(Key::of).toList());

    assertThat(ask(read("reviews", server.address()), START)).isEqualTo(Changes.startAt(end));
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
      log.append(Key.of("during"));
      for (var lost : feeds.stream().map(feed -> feed.changesSince(START)).toList()) {
        assertThatThrownBy(lost::join).hasMessageContaining("link");
      }
      tap.cut(false);
      log.append(Key.of("after"));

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
      IntStream.range(0, Changes.MAX_KEYS).forEach(i -> log.append(Key.of("a long key " + i)));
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
    List<Poll> polls = List.of(new Poll(1, "réviews", null), new Poll(2, "b", START));
    log.append(3, List.of(Key.of("a"), Key.of(""), Key.of("b".repeat(200))));
    List<Answer> answers =
        List.of(
            Answer.of(1, log.read(null)), Answer.of(2, log.read(START)), Answer.failed(3, "no"));
    byte[] pollBytes = Fuzz.bytes(out -> FeedCodec.writePolls(out, polls));
    byte[] answerBytes = Fuzz.bytes(out -> FeedCodec.writeAnswers(out, answers));

    assertThat(FeedCodec.readPolls(Unpooled.wrappedBuffer(pollBytes))).isEqualTo(polls);
    assertThat(FeedCodec.readAnswers(Unpooled.wrappedBuffer(answerBytes))).isEqualTo(answers);
    Fuzz.parser(List.of(pollBytes), FeedCodec::readPolls);
    Fuzz.parser(List.of(answerBytes), FeedCodec::readAnswers);
  }
}
