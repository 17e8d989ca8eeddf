package io.tailblame.server.sidecar;

import io.tailblame.server.sidecar.Conversation.Refusal;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts one connection's requests, when its {@link Outbox} has room and the loop's {@link
 * AdmissionQueue} gives it a turn. For its event loop only.
 */
final class Starter implements AdmissionQueue.Member {
  private final Connection connection;
  private final Sidecar sidecar;
  private final Loop loop;
  private final Outbox outbox;
  private final Sender sender;
  private final Arrivals arrivals;
  private final Runnable startRequests = this::startRequests;
  private final AdmissionQueue.Member refuseFirst = this::refuseFirst;
  private final IntSupplier nextRank = this::nextRank;

  /** Every request that has arrived whole has been started. */
  private boolean starved = true;

  private boolean queued;

  /** Requests are waiting for their own connection, which is no fault of the server's. */
  private boolean blocked;

  Starter(Connection connection, Loop loop, Outbox outbox, Sender sender) {
    this.connection = connection;
    this.sidecar = connection.sidecar();
    this.loop = loop;
    this.outbox = outbox;
    this.sender = sender;
    boolean stream = connection.isStream();
    this.arrivals =
        new Arrivals(
            sidecar, stream ? connection.channel().parent() : connection.channel(), stream);
  }

  /** Notes input that may have made a request whole, and refuses that if the queue is full. */
  void received() {
    starved = false;
    AdmissionQueue queue = loop.admissions();
    if (!queued && !blocked && connection.conversation().authenticated() && mayStart()) {
      queue.turnAway(refuseFirst, nextRank);
    }
    arrivals.read(queue, /* waits= */ !starved);
  }

  /** It does not ask how long the request lay unread, which would take a system call. */
  private void refuseFirst() {
    AdmissionQueue queue = loop.admissions();
    start(queue, queue.joinedNanos(), queue.joinedNanos());
  }

  boolean hasReceived() {
    return arrivals.hasRead();
  }

  boolean isStarved() {
    return starved;
  }

  /** Drops the input of a conversation that takes no more requests, and ends its connection. */
  void stopIfOver() {
    if (connection.conversation().isOver()) {
      connection.takeNoMoreInput();
      starved = true;
      connection.conversation().clear();
    }
  }

  /**
   * Runs at once the requests of a client that has yet to give the secret, which are few and look
   * nothing up. So an app is never taken for a stranger while its {@code AUTH} waits in the queue.
   */
  void startStrangers() {
    while (!connection.conversation().authenticated() && !starved && mayStart()) {
      var unused = startNext();
    }
  }

  /** Joins the queue, if it has a request that may start. */
  void queueUp() {
    if (starved || queued) {
      return;
    }
    if (blocked) {
      arrivals.restart();
    }
    blocked = !mayStart();
    if (!blocked) {
      queued = true;
      AdmissionQueue queue = loop.admissions();
      queue.join(this, queue.hasBacklog() ? nextRank() : 0);
    }
  }

  private int nextRank() {
    return connection.pages().nextRank(connection.conversation()::nextKind);
  }

  @Override
  public void takeTurn() {
    queued = false;
    connection.guarded(startRequests);
  }

  private boolean mayStart() {
    return !connection.isClosed()
        && !sender.isSuspended()
        && outbox.hasRoom()
        && connection.socketHasRoom()
        && (connection.conversation().mayOverlap() || !outbox.anyWaiting());
  }

  private void startRequests() {
    AdmissionQueue queue = loop.admissions();
    for (boolean first = true;
        !starved && mayStart() && (first || queue.hasTime());
        first = false) {
      long joinedNanos = first ? queue.joinedNanos() : Long.MAX_VALUE;
      start(
          queue,
          Math.min(joinedNanos, arrivals.readyNanos()),
          Math.min(joinedNanos, arrivals.deadlinesFromNanos()));
    }
    connection.pump();
  }

  private void start(AdmissionQueue queue, long arrivedNanos, long deadlinesFromNanos) {
    connection.pages().admit(queue, arrivedNanos, deadlinesFromNanos);
    Reply reply = startNext();
    if (reply != null) {
      queue.started(reply.waiting() && reply.lookups != null);
    }
  }

  /** Returns its reply, or null if the next request has not all arrived, or is malformed. */
  private @Nullable Reply startNext() {
    Conversation conversation = connection.conversation();
    Reply reply = null;
    try {
      reply = conversation.next() ? run(conversation) : null;
      starved = reply == null || conversation.unstartedBytes() == 0;
    } catch (ProtocolException e) {
      sidecar.clients().dropped.increment();
      connection.refuse(Refusal.MALFORMED, String.valueOf(e.getMessage()));
    }
    stopIfOver();
    if (conversation.unstartedBytes() == 0) {
      conversation.clear();
    }
    return reply;
  }

  private Reply run(Conversation conversation) throws ProtocolException {
    connection.noteSecret();
    Reply reply = new Reply(connection);
    try {
      conversation.run(reply);
    } finally {
      outbox.add(reply);
    }
    connection.countRequest();
    return reply;
  }
}
