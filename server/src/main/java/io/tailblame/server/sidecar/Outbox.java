package io.tailblame.server.sidecar;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tailblame.engine.Backend;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's replies, in the order of their requests. For its event loop only.
 *
 * <p>Replies go to the socket in batches, and a batch only once the kernel has taken all of the one
 * before. So replies wait here, where their leases can still be checked, and not in Netty's queue.
 */
final class Outbox {
  /** Small enough to be still in the processor's cache when the kernel copies it. */
  private static final int BATCH_BYTES = 256 << 10;

  /** The rest of a longer reply goes in batches, or encrypting it would hold up other pages. */
  private static final int WHOLE_REPLY_BYTES = 3 << 19;

  /** A reply this short never waits for other connections' replies. */
  private static final int SMALL_REPLY_BYTES = 64 << 10;

  private final Channel channel;
  private final Sidecar sidecar;
  private final ReplyBuffer out;
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private final Consumer<Object> writer = this::write;
  private @Nullable Object last;

  /** A reply of which only the first part has gone to the socket. */
  private @Nullable Reply unfinished;

  /** What the last reply to hold up all the others waited for. */
  private @Nullable Backend heldUpBy;

  private long queuedBytes;
  private long sendingBytes;
  private long sendingFreshUntilNanos = Long.MAX_VALUE;
  private int waiting;

  Outbox(Channel channel, Sidecar sidecar, ReplyBuffer out) {
    this.channel = channel;
    this.sidecar = sidecar;
    this.out = out;
  }

  /** Queues a reply, with whatever of it is still in the buffer. */
  void add(Reply reply) {
    reply.take(out);
    reply.behindOthers = waiting > 0;
    if (reply.behindOthers && reply.lookups != null) {
      makeWayFor(reply.lookups);
    }
    replies.add(reply);
    queuedBytes += reply.heldBytes();
    waiting += reply.waiting() ? 1 : 0;
    if (reply.waiting() && reply.streams()) {
      addPieceOf(reply);
    } else if (waiting > 0) {
      reply.setAside(out);
    }
  }

  /** Queues what a streamed reply has so far. That reply is the last, and is still waiting. */
  void addPieceOf(Reply reply) {
    long before = reply.heldBytes();
    Reply piece = reply.nextPiece(out);
    if (piece != null) {
      replies.removeLast();
      replies.add(piece);
      replies.add(reply);
      queuedBytes += piece.heldBytes() + reply.heldBytes() - before;
      if (sendingBytes > 0 || !piece.equals(replies.peek())) {
        piece.setAside(out);
      }
    }
  }

  /** A reply cannot pass those before it, so they must end by its deadline. */
  private void makeWayFor(Lookups later) {
    for (var newestFirst = replies.descendingIterator(); newestFirst.hasNext(); ) {
      Lookups earlier = newestFirst.next().lookups;
      if (earlier != null && !earlier.makeWayFor(later)) {
        return; // Those before it have made way for it.
      }
    }
  }

  /** Completes a reply whose misses have all ended. */
  void fill(Reply reply) {
    long before = reply.heldBytes();
    reply.fill(out, sidecar.now());
    queuedBytes += reply.heldBytes() - before;
    waiting--;
    if (reply.equals(replies.peek())) {
      heldUpBy = reply.lookups == null ? null : reply.lookups.slowest();
    }
    if (sendingBytes > 0 || !reply.equals(replies.peek())) {
      reply.setAside(out);
    }
  }

  /** Returns whether another request may start. */
  boolean hasRoom() {
    return replies.size() < Limits.PIPELINE_DEPTH
        && queuedBytes < (canSend() ? BATCH_BYTES : Limits.PIPELINE_BYTES);
  }

  boolean anyWaiting() {
    return waiting > 0;
  }

  /** Counts the pages that still wait for misses as failed. They are answered all the same. */
  void countWaitingAsFailed() {
    for (Reply reply : replies) {
      if (reply.waiting() && reply.lookups != null) {
        reply.lookups.fail();
      }
    }
  }

  boolean isEmpty() {
    return replies.isEmpty() && unfinished == null;
  }

  long heldBytes() {
    return queuedBytes + sendingBytes;
  }

  boolean canSend() {
    Reply first = replies.peek();
    return unfinished != null || (first != null && !first.waiting());
  }

  /** Returns whether the last batch ended in the middle of a reply. */
  boolean midReply() {
    return unfinished != null;
  }

  boolean nextIsSmall() {
    return unfinished == null && replies.element().heldBytes() <= SMALL_REPLY_BYTES;
  }

  /** Returns whether the reply that it {@link #canSend} would take several batches. */
  boolean nextIsLarge() {
    return unfinished != null || replies.element().heldBytes() > WHOLE_REPLY_BYTES;
  }

  /**
   * Fails a reply that is not small, and whose deadline has passed since it began to wait for the
   * loop. Sending it would make the replies behind it late too.
   */
  void refuseIfOverdue(long waitedFromNanos) {
    Lookups lookups = unfinished == null && !nextIsSmall() ? replies.element().lookups : null;
    if (lookups != null) {
      lookups.waitedToBeSent(waitedFromNanos, sidecar.now());
    }
  }

  /** Sends a batch, given that it {@link #canSend}. Call {@link #sent} when the future is done. */
  ChannelFuture send() {
    long nowNanos = sidecar.now();
    if (unfinished != null) {
      sendSome(unfinished, BATCH_BYTES);
    }
    while (unfinished == null && canSend() && sendingBytes < BATCH_BYTES) {
      Reply reply = replies.remove();
      queuedBytes -= reply.heldBytes();
      sendingBytes += reply.heldBytes();
      Lookups lookups = reply.lookups;
      if (lookups == null || check(reply, lookups, nowNanos)) {
        sendSome(reply, WHOLE_REPLY_BYTES);
      }
    }
    Object end = last;
    last = null;
    return end == null ? channel.newSucceededFuture() : channel.writeAndFlush(end);
  }

  private void sendSome(Reply reply, int enoughBytes) {
    unfinished = reply.send(writer, enoughBytes) ? null : reply;
  }

  void sent() {
    if (unfinished == null) {
      sendingBytes = 0;
      sendingFreshUntilNanos = Long.MAX_VALUE;
    }
  }

  /** Returns when the first value that is being sent stops being fresh. */
  long sendingFreshUntilNanos() {
    return sendingFreshUntilNanos;
  }

  /** Drops every reply. One that is waiting must be finished by whoever hears of its answer. */
  void discard() {
    for (Reply reply : replies) {
      reply.discard();
      if (!reply.waiting()) {
        reply.finish();
      }
    }
    replies.clear();
    if (unfinished != null) {
      unfinished.discard();
      unfinished = null;
    }
    queuedBytes = 0;
    sendingBytes = 0;
  }

  /**
   * Replaces a reply that has failed, or is too late to send, with its error, and ends its page.
   * Returns false for a piece of such a reply, which is dropped.
   */
  private boolean check(Reply reply, Lookups lookups, long nowNanos) {
    if (lookups.failIfLateAt(nowNanos)) {
      sidecar.clients().lateReplies.increment();
    }
    if (lookups.failedWhole()) {
      reply.discard();
    } else {
      sendingFreshUntilNanos = Math.min(sendingFreshUntilNanos, lookups.freshUntilNanos());
    }
    if (reply.isPiece()) {
      return !lookups.failedWhole();
    }
    if (lookups.failedWhole()) {
      lookups.writeFailure();
      reply.take(out);
    }
    if (reply.behindOthers) {
      sidecar
          .clients()
          .pipelineWaitNanos
          .add(lookups.countPipelineWait(heldUpBy, sidecar, nowNanos));
    }
    lookups.finish();
    return true;
  }

  /** Holds back the last message, so that only it needs a future. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void write(Object message) {
    if (last != null) {
      channel.write(last, channel.voidPromise());
    }
    last = message;
  }
}
