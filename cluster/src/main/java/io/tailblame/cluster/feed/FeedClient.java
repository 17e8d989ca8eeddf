package io.tailblame.cluster.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.feed.FeedCodec.Answer;
import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.feed.FeedCodec.ValueClaim;
import io.tailblame.cluster.feed.Inquiry.Caller;
import io.tailblame.cluster.feed.Inquiry.Fallback;
import io.tailblame.cluster.feed.Inquiry.Subject;
import io.tailblame.cluster.feed.Upstream.Sent;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Transport;
import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.source.SelectiveFeed;
import io.tailblame.time.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feeds of {@link FeedServer}s that all offer the same backends. Any thread may call it;
 * its state belongs to one event loop, where its futures complete.
 *
 * <p>It keeps a link to each server, and polls made together travel in one frame. {@link Routes}
 * lists the servers for each backend, and it reads from the first. A backend moves on when that
 * server fails, gives old evidence or is slow, and tries the first again every few seconds. So a
 * server that has restarted or paused gets its share of readers back.
 *
 * <p>A reset empties a cache, so it is passed on only once no server can go on from the position.
 * The exception is one that goes back: a server that can go on has then missed a restore.
 *
 * <p>A slow poll is repeated on the next server, and the first answer wins. But the slowness may be
 * this process's own, and then repeats would feed it. So "slow" is measured against the last answer
 * that won, repeats back off, and callers share an {@link Inquiry}. Or every server may be busy, so
 * a poll is not repeated while its server is answering earlier ones, and no more than two work on
 * it at once. A server that has said nothing since it was asked is not busy but paused or cut off,
 * so it does not count while there is another to ask.
 */
public final class FeedClient implements AutoCloseable {
  /** Both leave time to get fresh evidence elsewhere before a lease runs out. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(350);

  private static final long OLD_EVIDENCE_NANOS = MILLISECONDS.toNanos(700);

  /**
   * With the longest deadline, older evidence runs out before the next poll. If it came with no
   * keys, asking another server at once costs next to nothing.
   */
  private static final long SPARE_EVIDENCE_NANOS = MILLISECONDS.toNanos(240);

  /** Polls are gathered for this long, so that a round of them shares one frame. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(1);

  private static final long RETURN_NANOS = SECONDS.toNanos(5);

  /** How long a reset waits for a silent server, and the oldest evidence that is better than it. */
  private static final long RESET_PATIENCE_NANOS = SECONDS.toNanos(2);

  private static final long WATCH_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_DOUBLINGS = 4;
  private static final int MAX_ASKED_AT_ONCE = 2;

  private record Call(Subject subject, Caller caller) {}

  final Transport transport;
  final Routes routes;
  private final Transport.Endpoint dialer;
  private final String addresses;
  private final Queue<Call> calls = new ArrayBlockingQueue<>(FeedCodec.MAX_POLLS);
  private final AtomicBoolean gathering = new AtomicBoolean();
  private final Map<Subject, Inquiry> open = new HashMap<>();
  private final Allowance allowance = new Allowance();
  private long lastId;
  private long roundTripNanos;
  private long returnedNanos;
  private Scheduler.@Nullable Timer watch;

  /** Starts to dial, and returns at once. Polls fail while no server can be reached. */
  public FeedClient(Network network, List<Address> addresses) {
    this(Transport.onUpkeepLoop(network), addresses);
  }

  /** Does the same on a transport whose timers and dialled links share one thread. */
  public FeedClient(Transport transport, List<Address> addresses) {
    this.transport = transport;
    this.routes = new Routes(transport);
    this.returnedNanos = transport.nanos();
    this.addresses = addresses.toString();
    this.dialer =
        transport.dial(addresses, FeedCodec.PROTOCOL, "reader", handler(/* ofRelays= */ true));
  }

  /**
   * Returns the feed that is offered under a backend's name. If it is given to a source that has a
   * dataset, it fails unless the server follows the same.
   */
  public ChangeFeed feed(String backend) {
    return new Feed(Topic.of(backend, ""), key -> true);
  }

  private final class Feed implements SelectiveFeed, NonBlocking {
    private final Topic topic;
    private final Predicate<Key> wantsValue;

    Feed(Topic topic, Predicate<Key> wantsValue) {
      this.topic = topic;
      this.wantsValue = wantsValue;
    }

    @Override
    public ChangeFeed withValuesOnlyFor(Predicate<Key> wanted) {
      return new Feed(topic, wanted);
    }

    @Override
    public CompletableFuture<Changes> changesSince(@Nullable Position since) {
      Caller caller = new Caller(new CompletableFuture<>(), transport.nanos(), wantsValue);
      if (transport.isClosed() || !calls.offer(new Call(new Subject(topic, since), caller))) {
        caller.fail("the feed client is closed or too far behind");
      } else if (gathering.compareAndSet(false, true)) {
        transport.schedule(GATHER_NANOS, FeedClient.this::takeCalls);
      }
      return caller.result();
    }

    @Override
    public ChangeFeed of(String dataset) {
      return topic.dataset() == 0 ? new Feed(Topic.of(topic.backend(), dataset), wantsValue) : this;
    }
  }

  private void takeCalls() {
    gathering.set(false);
    long nowNanos = transport.nanos();
    if (nowNanos - returnedNanos > RETURN_NANOS) {
      returnedNanos = nowNanos;
      // A poll that is being repeated would start again at the servers that it has left.
      routes.returnAllBut(
          open.values().stream().filter(it -> it.polls > 1).map(it -> it.subject.topic()).toList());
    }
    for (Call call = calls.poll(); call != null; call = calls.poll()) {
      Inquiry inquiry = open.computeIfAbsent(call.subject(), Inquiry::new);
      inquiry.join(call.caller());
      if (inquiry.polls == 0) {
        poll(inquiry);
      }
    }
    flush();
  }

  /** Adds a poll to the next frame for the backend's server. */
  private void poll(Inquiry inquiry) {
    Upstream server = routes.of(inquiry.subject.topic());
    if (server == null || server.waiting.size() >= FeedCodec.MAX_POLLS) {
      giveUp(inquiry, server == null ? noLink() : "too many polls are unanswered");
      return;
    }
    inquiry.polls++;
    inquiry.lastAsked = server;
    inquiry.lastPollId = ++lastId;
    inquiry.activeNanos = transport.nanos();
    inquiry.firstSentNanos.putIfAbsent(server, inquiry.activeNanos);
    server.waiting.put(lastId, new Sent(inquiry, inquiry.activeNanos, new Parts(allowance), null));
    server.unsent.add(new Poll(lastId, inquiry.subject.topic(), inquiry.subject.since()));
  }

  private String noLink() {
    return "no link to " + addresses;
  }

  private void flush() {
    routes.flush();
    if (watch == null && !open.isEmpty()) {
      watch = transport.schedule(WATCH_NANOS, this::repeatSlowPolls);
    } else if (watch != null && open.isEmpty()) {
      watch.cancel();
      watch = null;
    }
  }

  private void repeatSlowPolls() {
    watch = null;
    long nowNanos = transport.nanos();
    for (Inquiry inquiry : List.copyOf(open.values())) {
      if (inquiry.reset != null && nowNanos - inquiry.reset.sentNanos() > RESET_PATIENCE_NANOS) {
        giveUp(inquiry, "");
        continue;
      }
      Topic topic = inquiry.subject.topic();
      List<Upstream> servers = routes.list(topic);
      int passedOver = pollsToPassOver(inquiry, servers);
      int atWork = inquiry.polls - inquiry.refusals - passedOver;
      // Once two have been silent, the rest may be too, and the lease leaves little time for each.
      long backoffNanos =
          passedOver > 1 && atWork == 0
              ? Routes.SILENT_NANOS
              : SLOW_NANOS << Math.min(Math.max(0, atWork - 1), MAX_DOUBLINGS);
      long patienceNanos = Math.max(backoffNanos, 2 * roundTripNanos);
      if (nowNanos - inquiry.activeNanos <= patienceNanos) {
        continue;
      }
      if (inquiry.old != null && inquiry.reset == null) {
        giveUp(inquiry, "");
        continue;
      }
      if (!inquiry.isWanted()) {
        open.remove(inquiry.subject);
        continue;
      }
      boolean enoughAsked = servers.size() > 1 && atWork >= MAX_ASKED_AT_ONCE;
      Upstream asked = requireNonNull(inquiry.lastAsked);
      if (enoughAsked || asked.isWorkingTowards(inquiry, nowNanos - patienceNanos)) {
        continue;
      }
      Upstream unasked =
          routes.firstOf(
              servers.stream().filter(each -> !inquiry.firstSentNanos.containsKey(each)).toList());
      if (unasked == null) {
        routes.leave(asked, topic);
      } else {
        routes.moveTo(unasked, topic);
      }
      poll(inquiry);
    }
    flush();
  }

  /**
   * Returns how many servers have been silent since they were asked, if any has yet to be asked.
   */
  private static int pollsToPassOver(Inquiry inquiry, List<Upstream> servers) {
    if (servers.stream().allMatch(inquiry.firstSentNanos::containsKey)) {
      return 0;
    }
    return (int)
        inquiry.firstSentNanos.entrySet().stream()
            .filter(sent -> sent.getKey().heardNanos < sent.getValue())
            .filter(sent -> !inquiry.refusedBy.contains(sent.getKey()))
            .count();
  }

  private void answered(Upstream by, Sent sent, Changes changes) {
    Inquiry inquiry = sent.inquiry();
    Position since = inquiry.subject.since();
    if (changes.from() == null && since != null && !since.isAfter(changes.to())) {
      if (inquiry.reset == null) {
        inquiry.reset = new Fallback(by.link, changes, transport.nanos());
      }
      refused(by, inquiry, "");
    } else if (inquiry.reset != null
        && !changes.more()
        && changes.ageNanos() > RESET_PATIENCE_NANOS) {
      refused(by, inquiry, ""); // It is cut off from the backend, and has yet to hear of the gap.
    } else if (isWorthASecondOpinion(inquiry, changes)) {
      if (inquiry.old == null || changes.ageNanos() < inquiry.old.changes().ageNanos()) {
        inquiry.old = new Fallback(by.link, changes, sent.nanos());
      }
      refused(by, inquiry, "");
    } else if (open.remove(inquiry.subject, inquiry)) {
      // A stand-in holds a poll while it opens the feed, which says nothing of the next poll.
      long mostNanos = by.isRelay ? SLOW_NANOS << MAX_DOUBLINGS : roundTripNanos;
      roundTripNanos = Math.min(transport.nanos() - sent.nanos(), mostNanos);
      routes.servedBy(by.link, inquiry.subject.topic());
      if (!changes.more() && changes.ageNanos() > OLD_EVIDENCE_NANOS - roundTripNanos) {
        routes.leave(by, inquiry.subject.topic());
      }
      inquiry.answer(changes, sent.nanos());
    }
  }

  private static boolean isWorthASecondOpinion(Inquiry inquiry, Changes changes) {
    boolean anotherIsAsked = inquiry.polls - inquiry.refusals > 1;
    return !anotherIsAsked
        && !changes.more()
        && changes.keys().isEmpty()
        && changes.ageNanos() > SPARE_EVIDENCE_NANOS;
  }

  /** Tries the next server, unless one is being tried already or all have refused. */
  private void refused(Upstream by, Inquiry inquiry, String reason) {
    if (!inquiry.equals(open.get(inquiry.subject))) {
      return;
    }
    inquiry.refusals++;
    inquiry.refusedBy.add(by);
    if (by.isRelay) {
      inquiry.relaysFailure = reason;
    }
    boolean relaysWillDo =
        by.isRelay && inquiry.old != null && inquiry.old.changes().ageNanos() <= OLD_EVIDENCE_NANOS;
    Upstream next =
        routes.firstOf(
            routes.list(inquiry.subject.topic()).stream()
                .filter(server -> !inquiry.refusedBy.contains(server))
                .filter(server -> server.isRelay || !relaysWillDo)
                .toList());
    if (next == null) {
      giveUp(inquiry, by.isRelay ? reason : withStandInsFailure(inquiry, by, reason));
    } else if (inquiry.refusals == inquiry.polls) {
      routes.moveTo(next, inquiry.subject.topic());
      poll(inquiry);
    }
  }

  private String withStandInsFailure(Inquiry inquiry, Upstream standIn, String reason) {
    String ofRelays = inquiry.relaysFailure.isEmpty() ? noLink() : inquiry.relaysFailure;
    return ofRelays.equals(reason)
        ? reason
        : "%s; and %s cannot stand in: %s".formatted(ofRelays, standIn.link.remoteName(), reason);
  }

  /** Passes on the best answer if there was any, and stays with the server that gave it. */
  private void giveUp(Inquiry inquiry, String reason) {
    open.remove(inquiry.subject);
    boolean oldWillDo =
        inquiry.old != null && inquiry.old.changes().ageNanos() <= RESET_PATIENCE_NANOS;
    Fallback best = oldWillDo || inquiry.reset == null ? inquiry.old : inquiry.reset;
    if (best == null) {
      inquiry.fail(reason);
      return;
    }
    routes.servedBy(best.from(), inquiry.subject.topic());
    inquiry.answer(best.changes(), best.sentNanos());
  }

  @Override
  public void close() {
    dialer.close();
  }

  /** Returns what takes the answers on its links to relays, or else to stand-ins. */
  LinkHandler handler(boolean ofRelays) {
    return new Handler(ofRelays);
  }

  private final class Handler implements LinkHandler {
    private final boolean ofRelays;

    Handler(boolean ofRelays) {
      this.ofRelays = ofRelays;
    }

    @Override
    public void opened(Link link) {
      routes.opened(link, ofRelays);
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      Upstream server = routes.at(link);
      server.heard(transport.nanos());
      for (Answer answer : FeedCodec.readAnswers(frame, server::asked)) {
        server.answeredNanos = server.heardNanos;
        take(server, answer);
      }
      flush();
    }

    private void take(Upstream server, Answer answer) {
      Sent sent = server.waiting.get(answer.id());
      if (sent == null) {
        throw new IllegalArgumentException("an answer came that was not asked for");
      }
      Changes changes = answer.changes();
      if (changes != null && answer.isPart()) {
        sent.inquiry().activeNanos = server.heardNanos;
        sent.parts().add(changes.keys());
        return;
      }
      server.waiting.remove(answer.id());
      server.newestAnsweredId = Math.max(server.newestAnsweredId, answer.id());
      try (Parts parts = sent.parts()) {
        if (changes == null) {
          refused(server, sent.inquiry(), answer.failure());
        } else if (sent.claimedFor() != null) {
          answered(server, sent, sent.claimedFor().withValues(changes.values()));
        } else if (answer.valuesHeld()) {
          claimValues(server, sent, answer.id(), parts.endWith(changes));
        } else {
          answered(server, sent, parts.endWith(changes));
        }
      }
    }

    /**
     * The poll counts as unanswered until its values come, so a slow claim is repeated elsewhere.
     */
    private void claimValues(Upstream server, Sent sent, long pollId, Changes changes) {
      Inquiry inquiry = sent.inquiry();
      List<Integer> wanted =
          changes.keys().stream()
              .filter(inquiry::wantsValue)
              .limit(FeedCodec.MAX_CLAIMED)
              .map(Key::hashCode)
              .toList();
      if (wanted.isEmpty()) {
        answered(server, sent, changes);
        return;
      }
      inquiry.lastPollId = ++lastId;
      server.waiting.put(lastId, new Sent(inquiry, sent.nanos(), new Parts(allowance), changes));
      server.unsent.add(
          new Poll(
              lastId, inquiry.subject.topic(), changes.from(), new ValueClaim(pollId, wanted)));
    }

    @Override
    public void closed(Link link) {
      Upstream server = routes.closed(link);
      for (Sent sent : server.waiting.values()) {
        sent.parts().close();
        refused(server, sent.inquiry(), "the link closed");
      }
      flush();
    }
  }
}
