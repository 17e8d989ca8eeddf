package io.tailblame.sources.grpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.tailblame.time.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one address of a service. Any thread may call it.
 *
 * <p>It is replaced every 10 s, while its calls finish, so calls follow a balancer's changes. It
 * stays in use until its successor is ready, unless it has gone silent. A connection that has
 * failed is tried again at each upkeep, where gRPC would wait for up to two minutes.
 */
final class Instance {
  private static final long LIFETIME_NANOS = SECONDS.toNanos(10);

  private static final long FAILURES_COUNT_NANOS = SECONDS.toNanos(1);

  /** A call's one message, and its sender. */
  @SuppressWarnings("ArrayRecordComponent") // Replies are never compared.
  record Reply(byte[] message, Instance sender) {}

  private final Supplier<ManagedChannel> opener;
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private final AtomicInteger badRepliesInARow = new AtomicInteger();
  private volatile long failuresCountUntilNanos;
  private volatile ManagedChannel channel;
  private volatile boolean lastCallWasCutOff;
  private @Nullable ManagedChannel successor;
  private long openedNanos = Clock.SYSTEM.nanos();

  Instance(Supplier<ManagedChannel> opener) {
    this.opener = opener;
    channel = opener.get();
  }

  /**
   * Returns a number that is lowest for the instance which should get the next call. A run of
   * failed calls counts as under way for a second, or an instance that fails at once would look
   * idle.
   */
  long load() {
    long unready =
        switch (channel.getState(/* requestConnection= */ false)) {
          case READY -> 0;
          case IDLE, CONNECTING -> 1;
          default -> 2;
        };
    int failures =
        Clock.SYSTEM.nanos() < failuresCountUntilNanos
            ? failuresInARow.get() + badRepliesInARow.get()
            : 0;
    return (unready << Integer.SIZE) + calls.get() + failures;
  }

  CompletableFuture<Reply> call(Function<ManagedChannel, CompletableFuture<byte[]>> start) {
    calls.incrementAndGet();
    return start
        .apply(channel)
        .whenComplete(
            (reply, failure) -> {
              count(failuresInARow, failure == null || failure instanceof UnaryCall.NoSuchKey);
              calls.decrementAndGet();
              lastCallWasCutOff = failure instanceof UnaryCall.CutOff;
            })
        .thenApply(message -> new Reply(message, this));
  }

  /** Notes whether the reply to a batch was well, or had an error inside it. */
  void noteReply(boolean looksWell) {
    count(badRepliesInARow, looksWell);
  }

  private void count(AtomicInteger run, boolean endsRun) {
    if (endsRun) {
      run.set(0);
    } else {
      failuresCountUntilNanos = Clock.SYSTEM.nanos() + FAILURES_COUNT_NANOS;
      run.incrementAndGet();
    }
  }

  /** Connects, or reconnects if it is time. Takes what closes a connection that is out of use. */
  synchronized void keepUp(Consumer<ManagedChannel> retire) {
    if (successor != null && (connect(successor) == ConnectivityState.READY || lastCallWasCutOff)) {
      retire.accept(channel);
      channel = successor;
      successor = null;
      lastCallWasCutOff = false;
    }
    if (Clock.SYSTEM.nanos() - openedNanos >= LIFETIME_NANOS) {
      Stream.ofNullable(successor).forEach(retire);
      successor = opener.get();
      openedNanos = Clock.SYSTEM.nanos();
      connect(successor);
    }
    connect(channel);
  }

  private static ConnectivityState connect(ManagedChannel to) {
    to.resetConnectBackoff();
    return to.getState(/* requestConnection= */ true);
  }

  synchronized void close(Consumer<ManagedChannel> retire) {
    retire.accept(channel);
    Stream.ofNullable(successor).forEach(retire);
  }
}
