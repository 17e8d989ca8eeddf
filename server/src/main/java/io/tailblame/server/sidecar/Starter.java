package io.tailblame.server.sidecar;

import io.tailblame.server.sidecar.Conversation.Refusal;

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

  /** Notes input that may have made a request whole. */
  void received() {
    starved = false;
    arrivals.read(loop.admissions());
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
    Conversation conversation = connection.conversation();
    for (boolean first = true;
        !starved && mayStart() && (first || queue.hasTime());
        first = false) {
      long joinedNanos = first ? queue.joinedNanos() : Long.MAX_VALUE;
      connection
          .pages()
          .admit(
              queue,
              Math.min(joinedNanos, arrivals.readyNanos()),
              Math.min(joinedNanos, arrivals.deadlinesFromNanos()));
      try {
        starved = !start(conversation) || conversation.unstartedBytes() == 0;
      } catch (ProtocolException e) {
        sidecar.clients().dropped.increment();
        connection.refuse(Refusal.MALFORMED, String.valueOf(e.getMessage()));
      }
      stopIfOver();
      if (conversation.unstartedBytes() == 0) {
        conversation.clear();
      }
    }
    connection.pump();
  }

  /** Returns false if the next request has not all arrived. */
  private boolean start(Conversation conversation) throws ProtocolException {
    if (!conversation.next()) {
      return false;
    }
    connection.noteSecret();
    Reply reply = new Reply(connection);
    try {
      conversation.run(reply);
      loop.admissions().started(reply.waiting() && reply.lookups != null);
    } finally {
      outbox.add(reply);
    }
    connection.countRequest();
    return true;
  }
}
