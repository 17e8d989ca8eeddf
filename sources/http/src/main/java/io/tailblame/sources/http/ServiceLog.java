package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.source.SettlingKeys;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a source knows of its service's log, from the feed and from the answers to its fetches. Any
 * thread may call it.
 *
 * <p>Only the log's head shows that a copy of the data has fallen behind. So while the feed is
 * silent, as when the relays are down, the source asks the service for the head itself. If that
 * fails too, a service that may answer from such a copy is not believed. That is one which has been
 * seen to, or which is not known to read its primary.
 */
final class ServiceLog {
  private static final Logger LOG = LoggerFactory.getLogger(ServiceLog.class);

  /** A healthy relay's evidence is younger than this whenever it is polled. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(750);

  private static final long UNKNOWN_HEAD_NANOS = MILLISECONDS.toNanos(1250);
  private static final long BOUND_NANOS = MILLISECONDS.toNanos(2000);
  private static final long NOT_YET = Long.MAX_VALUE;

  private final @Nullable ChangeFeed direct;
  private final boolean readsPrimary;
  private final Clock clock;
  private final Positions positions = new Positions();
  private final Heads heads = new Heads();
  private final RivalLogs rivals = new RivalLogs();
  private final Handovers handovers = new Handovers();
  private final SettlingKeys settling;
  private final AtomicBoolean wasDistrusted = new AtomicBoolean();

  /** The last request for the head that was sent, and the one that waits for it to end. */
  private volatile CompletableFuture<Boolean> lastHead = completedFuture(false);

  private final AtomicReference<@Nullable CompletableFuture<Boolean>> nextHead =
      new AtomicReference<>();

  /** When the feed last vouched, and when that or the service last gave the head. */
  private final AtomicLong vouchedNanos = new AtomicLong(NOT_YET);

  private final AtomicLong headNanos = new AtomicLong(NOT_YET);

  /** When the service first said that it may announce a write before it commits. */
  private final AtomicLong provisionalNanos = new AtomicLong(NOT_YET);

  /** Whether a copy that lags may answer, as of the last answer. */
  private volatile boolean lags;

  /** Takes the service's own feed, if it has one. */
  ServiceLog(@Nullable ChangeFeed direct, boolean readsPrimary, Clock clock) {
    this.direct = direct;
    this.readsPrimary = readsPrimary;
    this.clock = clock;
    settling = new SettlingKeys(clock);
  }

  /** Returns the feed, with every answer made a reset while the service has rival logs. */
  ChangeFeed follow(ChangeFeed feed) {
    lags = !readsPrimary;
    vouchedNanos.set(clock.nanos());
    headNanos.set(clock.nanos());
    ChangeFeed watched = settling.watch(feed);
    return since -> {
      long sentNanos = clock.nanos();
      if (direct != null && sentNanos - vouchedNanos.get() > SILENT_NANOS) {
        var unused = learnHead();
      }
      return ChangeFeed.askThen(
          provisionalNanos.get() == NOT_YET ? feed : watched,
          since,
          changes -> judge(changes, since, sentNanos));
    };
  }

  /** Returns whether a fetch that begins now may be dated further back than this. */
  boolean lagsBeyond(long maxAgeNanos) {
    if (!lags) {
      return false;
    }
    long nowNanos = clock.nanos();
    return nowNanos - asOfNanos(nowNanos) > maxAgeNanos;
  }

  /**
   * Asks the service for its head, in a request that is sent after this call. Returns whether it
   * answered. The calls that come while one request is out share the next.
   */
  CompletableFuture<Boolean> learnHead() {
    CompletableFuture<Boolean> mine = new CompletableFuture<>();
    CompletableFuture<Boolean> shared = nextHead.compareAndExchange(null, mine);
    if (shared != null) {
      return shared;
    }
    var unused = lastHead.thenRun(() -> askForHead(mine));
    return mine;
  }

  private void askForHead(CompletableFuture<Boolean> learned) {
    lastHead = learned;
    nextHead.set(null);
    long sentNanos = clock.nanos();
    var unused =
        ChangeFeed.ask(requireNonNull(direct), null)
            .thenAccept(start -> noteHead(start.to(), sentNanos))
            .whenComplete((done, failure) -> learned.complete(failure == null));
  }

  /** Every later fetch must reach the head, and so misses no write from before that instant. */
  private void noteHead(Position head, long asOfNanos) {
    positions.note(head);
    headNanos.accumulateAndGet(asOfNanos, Math::max);
    heads.add(asOfNanos, clock.nanos());
  }

  private Changes judge(Changes changes, @Nullable Position since, long sentNanos) {
    long nowNanos = clock.nanos();
    long asOfNanos =
        changes.ageNanos() == Changes.NO_EVIDENCE ? Long.MIN_VALUE : sentNanos - changes.ageNanos();
    vouchedNanos.accumulateAndGet(asOfNanos, Math::max);
    if (changes.ageNanos() != Changes.NO_EVIDENCE) {
      noteHead(changes.to(), asOfNanos);
      handovers.noteEvidence(asOfNanos);
    }
    handovers.noteFeedAt(changes.to(), nowNanos);
    rivals.note(changes.to().epoch(), asOfNanos, nowNanos);
    if (!rivals.found(nowNanos)) {
      return changes;
    }
    positions.revive(changes.to().epoch());
    // A reader that stayed at a handover would go on refusing the log that a rollback brings back.
    boolean stays = changes.from() == null && !changes.to().equals(Positions.RIVALRY);
    return Changes.startAt(stays && since != null ? since : changes.to(), RivalLogs.REASON);
  }

  /** Takes the epoch of a value that a peer has just sent as fresh. */
  void peerIsIn(long epoch) {
    long nowNanos = clock.nanos();
    rivals.note(epoch, nowNanos - BOUND_NANOS, nowNanos);
    handovers.noteVouching(epoch, nowNanos);
  }

  boolean hasFeed() {
    return direct != null;
  }

  long incompleteUntilNanos() {
    return handovers.waitsUntilNanos(clock.nanos());
  }

  /** Returns whether the feed is not to be believed, and logs why as that begins. */
  boolean hasRivals(String service) {
    boolean seen = rivals.found(clock.nanos());
    boolean distrusted = seen || handovers.isIgnored(clock.nanos());
    if (!wasDistrusted.getAndSet(distrusted) && distrusted) {
      LOG.warn(
          "The feed of {} is not believed: {}",
          service,
          seen ? RivalLogs.REASON : Handovers.REASON);
    }
    return distrusted;
  }

  /** See {@link Positions#floorAt}. */
  Positions.Floor floorAt(@Nullable Position feed) {
    return positions.floorAt(feed);
  }

  /** Takes the position of the answer to a fetch, and refuses one that is or may be behind. */
  void check(Position answer, long sentNanos, Positions.Floor floor, @Nullable Position feed)
      throws Refusal {
    long nowNanos = clock.nanos();
    rivals.note(answer.epoch(), sentNanos, nowNanos);
    if (!answer.covers(floor.in(answer.epoch()))) {
      positions.noteLag(answer.epoch(), nowNanos);
    }
    boolean mayLag =
        (!readsPrimary && isFollowed()) || positions.hasLagged(answer.epoch(), nowNanos);
    lags = mayLag;
    floor.check(answer, feed);
    positions.note(answer);
    if (mayLag && headNanos.get() < sentNanos - UNKNOWN_HEAD_NANOS) {
      throw new Refusal(
          "the service may answer from a copy that lags, and its feed is silent, so nothing shows"
              + " that this answer is current; read from the primary, and set reads_primary");
    }
  }

  /** Dates a value that may be from a copy by the last head that was known as its fetch began. */
  long asOfNanos(long fetchedNanos) {
    if (!lags) {
      return fetchedNanos;
    }
    return isFollowed() ? heads.knownAt(fetchedNanos) : fetchedNanos - UNKNOWN_HEAD_NANOS;
  }

  /** An operator may turn a broken feed off, and the service is then read as any with no feed. */
  private boolean isFollowed() {
    return headNanos.get() != NOT_YET;
  }

  /**
   * Returns which of these keys may have a write that has yet to commit, should the service call
   * their values provisional. Call it as their fetch begins, since a reply can take any time.
   */
  BitSet unsettled(List<Key> keys) {
    long sinceNanos = provisionalNanos.get();
    BitSet unsettled = sinceNanos == NOT_YET ? new BitSet() : settling.among(keys);
    if (sinceNanos > clock.nanos() - BOUND_NANOS) {
      unsettled.set(0, keys.size()); // What the feed named before is not known.
    }
    return unsettled;
  }

  /** Notes that the service has called a value provisional. */
  void noteProvisional() {
    provisionalNanos.compareAndSet(NOT_YET, clock.nanos());
  }
}
