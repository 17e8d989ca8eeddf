package io.tailblame.internal.stats;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.watch.KeySampler;
import io.tailblame.internal.watch.SlowPage;
import io.tailblame.internal.watch.SlowPages;
import io.tailblame.policy.PageKind;
import io.tailblame.time.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Follows one page and, as it ends, blames whatever held it up the longest: a backend, the peers,
 * or something outside the cache, which is all the time that no miss explains.
 *
 * <p>A page is a chain of rounds, each of which waits for its slowest miss. That wait is charged to
 * the one who caused it, and the largest total takes the blame. Every other backend is recorded
 * with the time that it would have cost the page anyway.
 *
 * <p>A page that lost the most time behind another page on its connection gives no blame, since the
 * other page has given it already.
 *
 * <p>A failed page counts as slower than any other, however soon it failed. Its blame goes to the
 * backend that failed it, or else outside the cache, and never to a backend that answered.
 *
 * <p>Only pages of the main kind are in the histograms of blame, since that kind has the fleet's
 * goal. Every listed kind counts the backends that cost a page its own goal.
 *
 * <p>One thread at a time. A lookup writes only to this object, and allocates nothing.
 */
public final class PageTrace {
  private static final long LOOKUP = 1;
  private static final long HIT = 1L << Stripe.FIELD_BITS;
  private static final long COPY = 1L << (2 * Stripe.FIELD_BITS);

  /** The page's waits for one backend, or for peers if there is none. */
  static final class Wait {
    final @Nullable BackendRecorder backend;
    final @Nullable Wait next;
    long roundNanos;
    long totalNanos;
    long blockingNanos;
    boolean failed;

    // Its longest lookup, or one that failed.
    @Nullable Key key;
    String keyBackend = "";
    long keyNanos = -1;
    @Nullable Throwable failure;

    Wait(@Nullable BackendRecorder backend, @Nullable Wait next) {
      this.backend = backend;
      this.next = next;
    }

    void name(BackendRecorder from, Key lookedUp, long nanos) {
      key = lookedUp;
      keyBackend = from.name;
      keyNanos = nanos;
    }
  }

  private final Recorder recorder;
  private final KindRecorder kind;
  private long[] lookups;
  @Nullable Wait waits;
  private long outsideNanos;
  long behindNanos;
  @Nullable Wait optional;
  String otherFailure = "";
  private Tracing.@Nullable OpenSpan span;

  PageTrace(Recorder recorder, KindRecorder kind, int slots) {
    this.kind = kind;
    this.recorder = recorder;
    this.lookups = new long[slots];
  }

  /** Gives the page a span, if its trace is being recorded. The default parent is the thread's. */
  public void beginSpan(@Nullable TraceParent given, long startedNanos, Clock clock) {
    Tracing tracing = recorder.tracing;
    TraceParent parent = tracing == null || given != null ? given : tracing.current();
    if (tracing != null && parent != null) {
      span = tracing.page(parent, clock.nanos() - startedNanos);
    }
  }

  public @Nullable TraceParent traceParent() {
    return span == null ? null : span.id();
  }

  /** Notes a lookup in this server's memory. The size is negative for a miss. */
  public void lookup(BackendRecorder backend, long keyHash, Tier tier, int hitSizeBytes) {
    count(backend, tier, hitSizeBytes);
    backend.use(keyHash, tier, hitSizeBytes);
  }

  /** Counts such a lookup, and leaves it out of the miss curves. */
  public void unsampledLookup(BackendRecorder backend, Tier tier, int hitSizeBytes) {
    count(backend, tier, hitSizeBytes);
    backend.count(Counter.OVERLOOKED_LOOKUPS);
  }

  private void count(BackendRecorder backend, Tier tier, int hitSizeBytes) {
    int slot = backend.slot;
    if (slot >= lookups.length || (lookups[slot] & Stripe.NEARLY_FULL) != 0) {
      kind.stripe().addLookups(lookups);
      lookups = new long[Math.max(lookups.length, slot + 1)];
    }
    boolean home = tier == Tier.HOME;
    lookups[slot] += LOOKUP + (hitSizeBytes < 0 ? 0 : HIT) + (home ? 0 : COPY);
  }

  /**
   * Notes that a miss ended, this long after its round began.
   *
   * @param onPeer whether the time went to a peer and not to the backend
   */
  public void waited(BackendRecorder backend, Key key, long waitNanos, boolean onPeer) {
    if (onPeer) {
      backend.count(Counter.HOPS);
      backend.add(Counter.HOP_MICROS, waitNanos / 1000);
    }
    Wait wait = waitFor(onPeer ? null : backend);
    wait.roundNanos = Math.max(wait.roundNanos, waitNanos);
    if (waitNanos > wait.keyNanos && wait.failure == null) {
      wait.name(backend, key, waitNanos);
    }
  }

  /** Notes that a round ended with an optional lookup, and waited a while for that alone. */
  public void waitedForOptional(BackendRecorder backend, Key key, long waitNanos, long aloneNanos) {
    Wait wait = optional == null ? new Wait(null, null) : optional;
    optional = wait;
    wait.blockingNanos += aloneNanos;
    if (waitNanos > wait.keyNanos) {
      wait.name(backend, key, waitNanos);
    }
  }

  /**
   * Notes that a backend failed a lookup: it gave an error, was too slow, or had too long a queue.
   * A lookup that this server shed or refused is not the backend's failure.
   */
  public void failedBy(BackendRecorder backend) {
    waitFor(backend).failed = true;
  }

  /** Does the same, and says which lookup it failed, how long into its round, and with what. */
  public void failedBy(BackendRecorder backend, Key key, long waitNanos, Throwable failure) {
    Wait wait = waitFor(backend);
    wait.failed = true;
    wait.failure = failure;
    wait.name(backend, key, waitNanos);
  }

  /** Notes the error of a failure that is no backend's. */
  public void failedOtherwise(String error) {
    otherFailure = error;
  }

  private Wait waitFor(@Nullable BackendRecorder cause) {
    Wait wait = waits;
    while (wait != null && wait.backend != cause) {
      wait = wait.next;
    }
    if (wait == null) {
      wait = new Wait(cause, waits);
      waits = wait;
    }
    return wait;
  }

  /** Notes time that the page lost outside the cache, such as in a queue before it began. */
  public void waitedOutside(long nanos) {
    outsideNanos += nanos;
  }

  /** Notes time that the page's reply waited for another page's, on a shared connection. */
  public void waitedBehind(long nanos) {
    behindNanos += nanos;
  }

  /** Ends a group of lookups that ran side by side. */
  public void endRound() {
    Wait slowest = waits;
    if (slowest == null) {
      return;
    }
    for (Wait wait = slowest.next; wait != null; wait = wait.next) {
      slowest = wait.roundNanos > slowest.roundNanos ? wait : slowest;
    }
    slowest.blockingNanos += slowest.roundNanos;
    for (Wait wait = waits; wait != null; wait = wait.next) {
      wait.totalNanos += wait.roundNanos;
      wait.roundNanos = 0;
    }
  }

  /** Notes that the page was served with an optional lookup left out. Call it at most once. */
  public void wasThin() {
    kind.thinPages.increment();
  }

  /** Records the page. Call it once. */
  public void finish(long latencyNanos, boolean failed) {
    int bucket = failed ? LatencyScale.FAILED : LatencyScale.bucket(latencyNanos);
    kind.stripe().addPage(lookups, bucket);
    if (waits != null || outsideNanos > 0 || behindNanos > 0 || failed) {
      endRound();
      Wait culprit = culprit(latencyNanos, failed);
      if (failed || !lostMostBehind(culprit, latencyNanos)) {
        blame(culprit, bucket);
      } else {
        culprit = null;
        if (span != null) {
          span.heldUpBy(SlowPage.SHARED_CONNECTION);
        }
      }
      if ((failed ? Long.MAX_VALUE : latencyNanos) > kind.goalNanos) {
        blameForKind(culprit);
      }
    }
    if (span != null) {
      if (failed) {
        span.failed();
      }
      span.end();
    }
  }

  /** Keeps a page that has finished for the operator, if it failed or came near its goal. */
  public void keepIfSlow(PageKind its, long startedNanos, long latencyNanos, boolean failed) {
    SlowPages pages = recorder.watch.slowPages;
    long goalNanos = kind.goalNanos == Long.MAX_VALUE ? pages.unlistedGoalNanos() : kind.goalNanos;
    if (pages.wants(latencyNanos, goalNanos, failed)) {
      pages.add(
          PageStory.of(this, its.name(), goalNanos, latencyNanos, failed),
          startedNanos + latencyNanos);
    }
  }

  /** Returns the sample of the keys that pages read. */
  public KeySampler reads() {
    return recorder.watch.reads;
  }

  @Nullable Wait culprit(long latencyNanos, boolean failed) {
    return failed ? longestFailure() : longestWait(latencyNanos);
  }

  boolean lostMostBehind(@Nullable Wait culprit, long latencyNanos) {
    return behindNanos > (culprit == null ? lostNanos(latencyNanos) : culprit.blockingNanos);
  }

  /** Returns a trace for the lookups that the page makes after it has been recorded. */
  public PageTrace sequel() {
    return recorder.startPage(kind);
  }

  /** Counts the lookups, but no page. Call it once, in place of {@link #finish}. */
  public void finishUntimed() {
    kind.stripe().addLookups(lookups);
  }

  /** Returns the wait that blocked the page longest, or null if more time was lost outside. */
  private @Nullable Wait longestWait(long latencyNanos) {
    Wait longest = null;
    for (Wait wait = waits; wait != null; wait = wait.next) {
      longest = longest == null || wait.blockingNanos > longest.blockingNanos ? wait : longest;
    }
    return longest != null && longest.blockingNanos >= lostNanos(latencyNanos) ? longest : null;
  }

  /** Returns the time that it lost outside the cache. */
  private long lostNanos(long latencyNanos) {
    long unexplainedNanos = latencyNanos - behindNanos;
    for (Wait wait = waits; wait != null; wait = wait.next) {
      unexplainedNanos -= wait.blockingNanos;
    }
    return Math.max(outsideNanos, unexplainedNanos);
  }

  private @Nullable Wait longestFailure() {
    Wait longest = null;
    for (Wait wait = waits; wait != null; wait = wait.next) {
      if (wait.failed && (longest == null || wait.totalNanos > longest.totalNanos)) {
        longest = wait;
      }
    }
    return longest;
  }

  private void blameForKind(@Nullable Wait culprit) {
    if (culprit != null && culprit.backend != null) {
      kind.slowBy(culprit.backend);
    }
    for (Wait wait = waits; wait != null; wait = wait.next) {
      if (wait.failed && wait.backend != null) {
        kind.failedBy(wait.backend);
      }
    }
  }

  private void blame(@Nullable Wait culprit, int pageBucket) {
    if (span != null) {
      span.heldUpBy(
          culprit == null
              ? SlowPage.APP
              : culprit.backend == null ? SlowPage.PEERS : culprit.backend.name);
    }
    if (!kind.isMain) {
      return;
    }
    if (culprit == null) {
      recorder.blockedOutside.add(pageBucket, 1);
    } else if (culprit.backend == null) {
      recorder.blockedByPeers.add(pageBucket, 1);
    }
    for (Wait wait = waits; wait != null; wait = wait.next) {
      if (wait.backend != null) {
        boolean costThePage = wait == culprit || wait.failed;
        wait.backend.heldUp(
            costThePage ? pageBucket : LatencyScale.bucket(wait.totalNanos), wait == culprit);
      }
    }
  }
}
