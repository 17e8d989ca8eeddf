package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.engine.Backend;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The round behind one reply, and what must be checked and counted when that reply is sent. */
final class Lookups {
  static final String TOO_LARGE =
      "TOOLARGE this value would take the reply over its limit; ask for fewer keys at once";

  private static final String LATE =
      "TIMEOUT the reply was held up until this value might have been stale; ask again";

  private static final String OVERDUE =
      "OVERLOADED this server has too many large replies to send this one in time";

  /** Requests with equal deadlines may seem out of order by a tick of the kernel's clock. */
  private static final long SLACK_NANOS = 5_000_000;

  private final Page page;
  private final boolean ownsPage;
  private final PageWriter writer;
  private final long fromNanos;
  private final long dueNanos;
  private @Nullable Round round;
  private long neededNanos;
  private long askedDeadlineNanos = Long.MAX_VALUE;
  private boolean overdue;
  private LongSupplier freshUntil = () -> 0;
  private long answeredNanos;
  private @Nullable Backend slowest;
  private long slowestEndedNanos = Long.MIN_VALUE;

  /** Its longest wait for each optional backend, if its page may have later rounds. */
  private @Nullable Map<Backend, Long> optionalWaits;

  /** The error to send instead of the whole reply. */
  private @Nullable String failure;

  Lookups(
      Page page, boolean ownsPage, Round round, PageWriter writer, long fromNanos, long dueNanos) {
    this.fromNanos = fromNanos;
    this.dueNanos = dueNanos;
    this.neededNanos = dueNanos;
    this.page = page;
    this.ownsPage = ownsPage;
    this.round = round;
    this.writer = writer;
  }

  /**
   * Ends its misses in time for a reply that must follow it. Returns false if they would anyway.
   */
  boolean makeWayFor(Lookups later) {
    if (neededNanos <= later.dueNanos + SLACK_NANOS) {
      return false;
    }
    neededNanos = later.dueNanos;
    if (round != null) {
      round.cutOffAt(neededNanos);
    }
    return true;
  }

  /** Ends its misses at an instant, for the sake of a deadline that the request asked for. */
  void cutShort(long askedDeadlineNanos, long instantNanos) {
    this.askedDeadlineNanos = askedDeadlineNanos;
    Objects.requireNonNull(round).cutOffAt(instantNanos);
  }

  /** Returns the error of a miss that has failed. */
  String errorOf(LookupException failure, Backend backend) {
    return switch (failure.kind()) {
      case DEADLINE ->
          askedDeadlineNanos < Objects.requireNonNull(round).deadlineNanos(backend)
              ? "TIMEOUT backend %s: no answer within the request's deadline of %d ms"
                  .formatted(backend.name(), NANOSECONDS.toMillis(askedDeadlineNanos))
              : "TIMEOUT " + failure.getMessage();
      case BACKEND -> "BACKEND " + failure.getMessage();
      case OVERLOADED -> "OVERLOADED " + failure.getMessage();
      case REFUSED -> "NOBACKEND " + failure.getMessage();
      case LEFT_OUT -> throw new IllegalArgumentException("a key that is left out has no error");
    };
  }

  void missEnded(Backend backend, long endedNanos) {
    if (endedNanos >= slowestEndedNanos) {
      slowest = backend;
      slowestEndedNanos = endedNanos;
    }
    if (!ownsPage && Objects.requireNonNull(round).isOptional(backend)) {
      optionalWaits = Objects.requireNonNullElseGet(optionalWaits, HashMap::new);
      optionalWaits.merge(backend, endedNanos - fromNanos, Math::max);
    }
  }

  /** Lets go of the round, whose misses take far more memory than their errors do. */
  void answered(long nowNanos) {
    answeredNanos = nowNanos;
    freshUntil = Objects.requireNonNull(round).freshUntil();
    round = null;
    page.settle();
    if (optionalWaits != null) {
      optionalWaits.forEach(page::spendOptionalWait);
    }
  }

  /** Notes that the client gets an error for some key, or no reply. */
  void fail() {
    page.fail();
  }

  /**
   * Writes a key's error in the key's place. If the client takes no errors there, the first such
   * error is kept, to be sent instead of the reply.
   */
  void failKey(String error, Supplier<String> key) {
    page.fail(error);
    if (!writer.writeError(error) && failure == null) {
      failure = error + " (key '" + key.get() + "')";
    }
  }

  /** Notes a wait behind other clients' replies. */
  void waitedToBeSent(long fromNanos, long nowNanos) {
    overdue = fromNanos < dueNanos && dueNanos <= nowNanos;
  }

  PageWriter writer() {
    return writer;
  }

  /** Returns when the first of the values that it has been given stops being fresh. */
  long freshUntilNanos() {
    return round == null ? freshUntil.getAsLong() : round.freshUntilNanos();
  }

  /** Fails the whole reply if it is too late to send, and returns whether it has just done so. */
  boolean failIfLateAt(long nowNanos) {
    boolean late = failure == null && (overdue || nowNanos >= freshUntilNanos());
    if (late) {
      failure = overdue ? OVERDUE : LATE;
    }
    return late;
  }

  boolean failedWhole() {
    return failure != null;
  }

  /** Writes what to send instead of a reply that has {@link #failedWhole}. */
  void writeFailure() {
    fail();
    writer.failPage(Objects.requireNonNull(failure));
  }

  /** Returns the backend whose miss ended last, if it had misses. */
  @Nullable Backend slowest() {
    return slowest;
  }

  /**
   * Counts the time since the answer as a wait behind earlier replies, and returns it.
   *
   * @param cause the backend that they waited for, or null if they waited for something else
   */
  long countPipelineWait(@Nullable Backend cause, Sidecar sidecar, long nowNanos) {
    long waitNanos = nowNanos - answeredNanos;
    if (ownsPage && cause == null) {
      page.addOutsideWait(waitNanos);
    } else if (ownsPage && cause != null) {
      page.addWaitBehind(cause, waitNanos, sidecar.goalNanos(page.kind()));
    }
    return waitNanos;
  }

  void finish() {
    if (ownsPage) {
      page.close();
    }
  }
}
