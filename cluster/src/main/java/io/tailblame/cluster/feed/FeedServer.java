package io.tailblame.cluster.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Listener;
import io.tailblame.cluster.link.Network;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Offers change feeds to {@link FeedClient}s, by backend name. Any thread may call it.
 *
 * <p>Every poll is answered, if only with a failure. The answers that are ready at once go back
 * together, and the rest as they come, so a slow feed holds up no other.
 *
 * <p>A reader that is far behind gets a frame at a time, in turn with the others. If a fleet of
 * them were each answered in full, the links would time out first, and all would ask again for
 * more.
 */
public final class FeedServer implements AutoCloseable {
  private static final int MAX_WAITING_A_FEED = 8192;
  private static final long MAX_WAIT_SECONDS = 3;

  private record Offer(ChangeFeed feed, Semaphore room) {}

  private final Map<String, Offer> offers = new ConcurrentHashMap<>();
  private final Map<Link, Queue<Poll>> backlogs = new HashMap<>();
  private final ScheduledExecutorService loops;
  private final Listener listener;

  public FeedServer(Network network, Address address) {
    loops = network.loops();
    listener = network.listen(address, FeedCodec.PROTOCOL, "feed", this::received);
  }

  /** Serves {@code feed} under a backend's name, in place of any other. */
  public void offer(String backend, ChangeFeed feed) {
    offers.put(backend, new Offer(feed, new Semaphore(MAX_WAITING_A_FEED)));
  }

  public void withdraw(String backend) {
    offers.remove(backend);
  }

  public Address address() {
    return listener.address();
  }

  private void received(Link link, ByteBuf frame) {
    if (enqueue(link, FeedCodec.readPolls(frame))) {
      takeTurn(link);
    }
  }

  /** Returns whether the link needs a turn, having none under way or to come. */
  private synchronized boolean enqueue(Link link, List<Poll> polls) {
    Queue<Poll> backlog = backlogs.putIfAbsent(link, new ArrayDeque<>(polls));
    if (backlog != null && backlog.size() + polls.size() > FeedCodec.MAX_POLLS) {
      link.close();
    } else if (backlog != null) {
      backlog.addAll(polls);
    }
    return backlog == null;
  }

  private synchronized @Nullable Poll next(Link link) {
    Poll poll = requireNonNull(backlogs.get(link)).poll();
    if (poll == null) {
      forget(link);
    }
    return poll;
  }

  private synchronized void forget(Link link) {
    backlogs.remove(link);
  }

  /** Answers a link's polls until a frame is full, and leaves the rest for a later turn. */
  @SuppressWarnings("FutureReturnValueIgnored") // An answer's future never fails.
  private void takeTurn(Link link) {
    List<Answer> ready = new ArrayList<>();
    long readyBytes = 0;
    for (Poll poll = next(link); poll != null; poll = next(link)) {
      CompletableFuture<Answer> answer = ask(poll);
      if (answer.isDone()) {
        ready.add(answer.join());
        readyBytes += answer.join().maxBytes();
      } else {
        answer.thenAccept(late -> send(link, List.of(late), late.maxBytes()));
      }
      if (readyBytes >= FeedCodec.FULL_FRAME_BYTES) {
        if (send(link, ready, readyBytes)) {
          loops.schedule(() -> takeTurn(link), 1, MILLISECONDS);
        } else {
          forget(link);
        }
        return;
      }
    }
    if (!ready.isEmpty()) {
      send(link, ready, readyBytes);
    }
  }

  private static boolean send(Link link, List<Answer> answers, long bytes) {
    return link.send((int) bytes, out -> FeedCodec.writeAnswers(out, answers));
  }

  private CompletableFuture<Answer> ask(Poll poll) {
    Offer offer = offers.get(poll.backend());
    if (offer == null || !offer.room().tryAcquire()) {
      String reason = offer == null ? "no feed is offered for " : "too many polls wait for ";
      return CompletableFuture.completedFuture(Answer.failed(poll.id(), reason + poll.backend()));
    }
    CompletableFuture<Changes> asked = ChangeFeed.ask(offer.feed(), poll.since());
    return (asked.isDone() ? asked : asked.copy().orTimeout(MAX_WAIT_SECONDS, SECONDS))
        .handle(
            (changes, failure) -> {
              offer.room().release();
              asked.cancel(false);
              return failure == null
                  ? Answer.of(poll.id(), changes)
                  : Answer.failed(poll.id(), reason(failure));
            });
  }

  private static String reason(Throwable failure) {
    @Nullable Throwable cause =
        failure instanceof CompletionException ? failure.getCause() : failure;
    return cause == null || cause.getMessage() == null
        ? "the feed did not answer"
        : cause.getMessage();
  }

  @Override
  public void close() {
    listener.close();
  }
}
