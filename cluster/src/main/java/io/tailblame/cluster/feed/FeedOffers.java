package io.tailblame.cluster.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.feed.FeedCodec.ValueClaim;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.source.CarriedValue;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.PackedValues;
import io.tailblame.source.Position;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Answers the polls of {@link FeedClient}s, for a relay or a stand-in. Any thread may call it.
 *
 * <p>Every poll is answered, if only with a failure. The answers that are ready at once go back
 * together, and the rest as they come, so a slow feed holds up no other. If none is ready, an empty
 * frame shows that this server is alive.
 *
 * <p>A reader that is far behind gets a frame at a time, in turn with the others. If a fleet of
 * them were each answered in full, the links would time out first, and all would ask again for
 * more. It gets no frame while its socket has one to take, so slow readers cost little memory.
 */
final class FeedOffers implements LinkHandler {
  private static final int MAX_WAITING_A_FEED = 8192;
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(3);
  private static final long DRAIN_MILLIS = 10;

  /** Values that weigh no more go with their keys, which saves a round trip. */
  private static final int MAX_UNCLAIMED_BYTES = 64 << 10;

  private static final long HOLD_VALUES_NANOS = SECONDS.toNanos(1);

  private static final String NOT_OFFERED =
      "no feed is offered for %s. List that backend in the relay's fleet file, with a feed in its"
          + " source, and without 'feed: direct' or 'feed: none'";
  private static final String OTHER_DATASET =
      "the relay follows another source for %s than this server reads. Give both the same URL,"
          + " query and other source settings, and restart the one that has the old ones";
  private static final String NEEDS_ITS_SOURCE =
      "the feed of %s names an expired key late, which a loader cannot make up for. Build that"
          + " backend on its own source, such as a RedisBackend's openSource()";

  private record Offer(Topic topic, ChangeFeed feed, Semaphore room) {}

  private record HeldValues(long pollId, List<CarriedValue> values) {}

  private final Map<String, Offer> offers = new ConcurrentHashMap<>();
  private final Map<Link, Reader> readers = new ConcurrentHashMap<>();
  private final Scheduler scheduler;

  FeedOffers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void offer(String backend, String dataset, ChangeFeed feed) {
    offers.put(
        backend, new Offer(Topic.of(backend, dataset), feed, new Semaphore(MAX_WAITING_A_FEED)));
  }

  void withdraw(String backend) {
    offers.remove(backend);
  }

  @Override
  public void opened(Link link) {
    readers.put(link, new Reader(link));
  }

  @Override
  public void received(Link link, ByteBuf frame) {
    requireNonNull(readers.get(link)).receive(frame);
  }

  @Override
  public void closed(Link link) {
    requireNonNull(readers.remove(link)).forget();
  }

  /**
   * One link's polls. Only the thread that has the turn asks feeds and sends, with no lock held.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // No answer fails.
  private final class Reader {
    private final Link link;
    private final FeedCodec codec = new FeedCodec();
    private final Queue<Poll> backlog = new LinkedBlockingQueue<>();
    private final Queue<Answer> unsent = new ConcurrentLinkedQueue<>();

    /** Those of each backend's latest answer, until they are claimed. */
    private final Map<String, HeldValues> held = new ConcurrentHashMap<>();

    private final AtomicBoolean turnTaken = new AtomicBoolean();
    private volatile boolean closed;

    Reader(Link link) {
      this.link = link;
    }

    void receive(ByteBuf frame) {
      for (Poll poll : codec.readPolls(frame)) {
        if (poll.claim() == null) {
          backlog.add(poll);
        } else {
          reply(release(poll, poll.claim()));
        }
      }
      if (backlog.size() > FeedCodec.MAX_POLLS || unsent.size() > 2 * MAX_WAITING_A_FEED) {
        link.close();
      } else if (claimTurn()) {
        takeTurn();
      }
    }

    void forget() {
      closed = true;
    }

    private boolean claimTurn() {
      return !closed
          && !(backlog.isEmpty() && unsent.isEmpty())
          && turnTaken.compareAndSet(false, true);
    }

    private void takeTurn() {
      boolean socketIsFull = link.backlogBytes() > FeedCodec.FULL_FRAME_BYTES;
      try {
        if (!socketIsFull) {
          sendFrame();
        }
      } catch (RuntimeException | Error e) {
        link.close(); // Or the polls that were taken would never be answered.
        throw e;
      } finally {
        turnTaken.set(false);
        takeTurnAfter(socketIsFull ? DRAIN_MILLIS : 1);
      }
    }

    private void takeTurnAfter(long millis) {
      if (claimTurn()) {
        scheduler.schedule(MILLISECONDS.toNanos(millis), this::takeTurn);
      }
    }

    /** Answers polls until a frame is full, and leaves the rest for a later turn. */
    private void sendFrame() {
      List<Answer> ready = new ArrayList<>();
      int bytes = 0;
      while (bytes < FeedCodec.FULL_FRAME_BYTES && ready.size() < FeedCodec.MAX_POLLS) {
        Answer next = unsent.poll();
        if (next != null) {
          ready.add(next);
          bytes += next.bytes();
        } else if (backlog.isEmpty()) {
          break;
        } else {
          ask(backlog.remove());
        }
      }
      link.send(bytes, out -> FeedCodec.writeAnswers(out, ready));
    }

    private void reply(Answer answer) {
      unsent.addAll(answer.cutToFit());
    }

    private void ask(Poll poll) {
      String backend = poll.topic().backend();
      Offer offer = offers.get(backend);
      if (offer == null || offer.topic().conflictsWith(poll.topic())) {
        String reason = offer == null ? NOT_OFFERED : OTHER_DATASET;
        reply(Answer.failed(poll.id(), reason.formatted(backend)));
        return;
      }
      if (poll.topic().dataset() == 0 && offer.feed().needsItsSource()) {
        reply(Answer.failed(poll.id(), NEEDS_ITS_SOURCE.formatted(backend)));
        return;
      }
      CompletableFuture<Changes> asked = ChangeFeed.ask(offer.feed(), poll.since());
      if (asked.isDone()) {
        reply(asked.handle((changes, failure) -> answer(poll, changes, failure)).join());
      } else if (offer.room().tryAcquire()) {
        replyLater(poll, asked, offer.room());
      } else {
        asked.cancel(false);
        reply(Answer.failed(poll.id(), "too many polls wait for " + backend));
      }
    }

    private void replyLater(Poll poll, CompletableFuture<Changes> asked, Semaphore room) {
      CompletableFuture<Changes> awaited = asked.copy();
      Scheduler.Timer giveUp =
          scheduler.schedule(
              MAX_WAIT_NANOS, () -> awaited.completeExceptionally(new TimeoutException()));
      awaited.whenComplete(
          (changes, failure) -> {
            giveUp.cancel();
            room.release();
            asked.cancel(false);
            reply(answer(poll, changes, failure));
            takeTurnAfter(0);
          });
    }

    private Answer answer(Poll poll, @Nullable Changes changes, @Nullable Throwable failure) {
      if (changes == null) {
        return failed(poll, failure);
      }
      if (areFew(changes.values())) {
        return Answer.of(poll, changes);
      }
      String backend = poll.topic().backend();
      held.put(backend, new HeldValues(poll.id(), changes.values()));
      scheduler.schedule(HOLD_VALUES_NANOS, () -> takeHeld(backend, poll.id()));
      return Answer.withoutValues(poll, changes);
    }

    /** Answers a claim, with no values if they are gone. Their keys are then plain changes. */
    private Answer release(Poll poll, ValueClaim claim) {
      Position since = poll.since();
      if (since == null) {
        throw new IllegalArgumentException("a claim has no position");
      }
      List<CarriedValue> values =
          PackedValues.select(takeHeld(poll.topic().backend(), claim.pollId()), claim.keyHashes());
      return Answer.of(
          poll,
          new Changes(since, since, List.of(), Changes.NO_EVIDENCE, false).withValues(values));
    }

    private List<CarriedValue> takeHeld(String backend, long pollId) {
      HeldValues latest = held.get(backend);
      return latest != null && latest.pollId() == pollId && held.remove(backend, latest)
          ? latest.values()
          : List.of();
    }
  }

  private static boolean areFew(List<CarriedValue> values) {
    int bytes = 0;
    for (int index = 0; index < values.size() && bytes <= MAX_UNCLAIMED_BYTES; index++) {
      bytes += values.get(index).weight();
    }
    return bytes <= MAX_UNCLAIMED_BYTES;
  }

  private static Answer failed(Poll poll, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    String reason = cause == null ? null : cause.getMessage();
    return Answer.failed(poll.id(), reason == null ? "the feed did not answer" : reason);
  }
}
