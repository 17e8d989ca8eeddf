package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.stats.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Hints on their way to one peer, no faster than it can take their values. One batch is out at a
 * time, and the next waits as long again as that one took, which leaves the peer half its time for
 * its pages. Guarded by the pool's lock.
 */
final class Transfer {
  /** What taking an entry costs its receiver, beyond the bytes. */
  private static final int ENTRY_BYTES = 512;

  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
  private static final int TIMEOUTS_TO_STALL = 2;
  private static final int WAITING_BATCHES = 8;
  private static final int MIN_WAITING = 16;
  private static final long NONE_OUT = Long.MIN_VALUE;

  private final Peer to;
  private final int batchBytes;
  private final Deque<Hint> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long sentNanos = NONE_OUT;
  private long nextNanos;
  private int timeouts;

  Transfer(Peer to, int batchBytes) {
    this.to = to;
    this.batchBytes = batchBytes;
  }

  void add(Hint hint) {
    waiting.add(hint);
    waitingBytes += hint.sizeBytes() + ENTRY_BYTES;
  }

  boolean full() {
    return waitingBytes >= (long) WAITING_BATCHES * batchBytes && waiting.size() >= MIN_WAITING;
  }

  /** Returns whether the peer has left the last few batches unanswered. */
  boolean stalled() {
    return timeouts >= TIMEOUTS_TO_STALL;
  }

  /** Gives up on what has not been sent. */
  void discard() {
    waiting.clear();
    waitingBytes = 0;
  }

  boolean done() {
    return waiting.isEmpty() && sentNanos == NONE_OUT;
  }

  void pulled(long nowNanos) {
    timeouts = 0;
    if (sentNanos != NONE_OUT) {
      nextNanos = nowNanos + (nowNanos - sentNanos);
      sentNanos = NONE_OUT;
    }
  }

  /** Sends a batch if one is due. Only the {@code last} may be short. */
  void send(boolean last, PeerNetwork network, Frame frame, long nowNanos) {
    if (sentNanos != NONE_OUT && nowNanos - sentNanos > TIMEOUT_NANOS) {
      timeouts++;
      sentNanos = NONE_OUT;
    }
    if (sentNanos != NONE_OUT || nowNanos < nextNanos || waitingBytes < (last ? 1 : batchBytes)) {
      return;
    }
    List<Hint> batch = new ArrayList<>();
    for (long rest = Math.max(0, waitingBytes - batchBytes); waitingBytes > rest; ) {
      Hint next = waiting.remove();
      waitingBytes -= next.sizeBytes() + ENTRY_BYTES;
      batch.add(next);
      next.backend().recorder.count(Counter.HANDED_OVER);
    }
    Hint.write(batch, MessageKind.TRANSFER, frame);
    network.send(to.name, frame);
    sentNanos = nowNanos;
  }
}
