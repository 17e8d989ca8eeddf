package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Partition;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps one backend's {@link FeedState}, and decides how far that vouches for entries: not past a
 * reset, a verdict, a failover or drops that were missed. It hands each state to the {@link
 * ProofKeeper} as it publishes it. Any thread may call it.
 */
final class FeedRun {
  /** Guards the writing of {@link #feed}. It is taken before the notices' lock. */
  final Object applying = new Object();

  private final Source source;
  private final SecondTier disk;
  private final Notices notices;
  private final SpotChecks checks;
  private final Refill refill;
  private final Clock clock;
  private final ProofKeeper proof;

  private volatile FeedState feed = FeedState.NONE;

  /** The feed's evidence stops here. It is written under {@link #applying}. */
  private volatile long uncheckedSinceNanos = Long.MAX_VALUE;

  /** See {@link Source#feedIncompleteUntilNanos}. */
  private final AtomicLong incompleteUntilNanos = new AtomicLong(Long.MIN_VALUE);

  /** When the verdict in force began here. No later evidence rests on any server's feed. */
  private volatile long believedUntilNanos = Long.MAX_VALUE;

  private volatile long heededFailoversNanos;
  private volatile boolean lostEntries;

  FeedRun(
      Source source,
      boolean hasFeed,
      Partition partition,
      SecondTier disk,
      Notices notices,
      SpotChecks checks,
      Refill refill,
      Clock clock) {
    this.source = source;
    this.disk = disk;
    this.notices = notices;
    this.checks = checks;
    this.refill = refill;
    this.clock = clock;
    this.proof =
        new ProofKeeper(
            partition,
            hasFeed ? source.dataset() : "",
            (stamp, key) -> notices.settled(stamp, feed, key));
  }

  FeedState state() {
    return feed;
  }

  /** Hold {@link #applying}, and have applied every change up to the position. */
  void advanceTo(Position position, long evidenceNanos) {
    publish(feed.advancedTo(position, Math.min(evidenceNanos, uncheckedSinceNanos)));
  }

  private void publish(FeedState next) {
    disk.willPublish(next);
    feed = next;
    recordProof();
  }

  /** What is known and has yet to take effect counts too, since there may be no next tick. */
  private void recordProof() {
    synchronized (applying) {
      Verdict verdict = checks.verdict(clock.nanos());
      boolean believed =
          feed.trust() == Trust.BELIEVED && verdict.leftNanos() <= 0 && !mayHaveMissedFailover();
      long afterNanos = Math.max(feed.firstNanos(), incompleteUntilNanos.get());
      long coveredNanos = believed ? afterNanos : Long.MAX_VALUE;
      proof.update(feed.position(), coveredNanos, verdict);
      disk.update(feed, coveredNanos, verdict);
    }
  }

  /** Leaves a proof that covers as many entries as it can. */
  void bringProofUpToDate() {
    recordProof();
    proof.makeUp();
  }

  /** Makes readers, and the next process, heed changes to groups. Hold the notices' lock. */
  void changeGroups(List<Key> wildcards, long notedNanos, long evidenceNanos) {
    wildcards.forEach(wildcard -> notices.groups.add(wildcard, notedNanos, evidenceNanos));
    proof.changed(wildcards, notedNanos);
    disk.changeGroups(wildcards);
  }

  /** Renews no value that a peer's feed may have vouched for before that peer heard some drops. */
  void restartForMissedDrops() {
    synchronized (applying) {
      publish(feed.trusted(feed.trust(), clock.nanos() + RecentDrops.HEARD_NANOS));
    }
    wasReset("this server was away for more drops than its peers remember");
  }

  /** A failover that a suspend may have hidden takes effect before the feed's next answer. */
  void heedFailoversIfWoken() {
    if (heededFailoversNanos < clock.wokeNanos()) {
      heedFailovers();
    }
  }

  /** Returns whether lookups are missing in bulk because the feed was reset, is silent or lies. */
  boolean hasLostEntries() {
    return lostEntries;
  }

  void restartAt(Position first) {
    synchronized (notices) {
      long nowNanos = clock.nanos();
      notices.changes.restartAt(first, nowNanos);
      publish(feed.restartedAt(first, nowNanos));
    }
  }

  /**
   * Goes on from where an earlier process was, with its entries withheld. See {@link KeptEntries}.
   */
  void resumeAt(Position position) {
    synchronized (applying) {
      synchronized (notices) {
        notices.changes.restartAt(position, clock.nanos());
      }
      publish(FeedState.NONE.restartedAt(position, Lease.NO_EVIDENCE).withholding(true));
    }
  }

  /** Gives the last process's entries the feed's evidence. */
  void releaseKept() {
    synchronized (applying) {
      if (checks.verdict(clock.nanos()).leftNanos() > 0) {
        changeTrust(Trust.CAUGHT); // A verdict that has just been heard cannot wait for the tick.
      }
      publish(feed.withholding(false));
    }
  }

  /** Ends the last process's entries. */
  void discardKept() {
    synchronized (applying) {
      publish(feed.trusted(feed.trust(), Lease.evidenceNanos(KeptEntries.GOOD)));
      releaseKept();
    }
    wasReset("a peer that may have had drops to tell did not come back with them");
  }

  /** Notes why the feed has just been reset. */
  void wasReset(String reason) {
    synchronized (notices) {
      refill.begin(reason, clock.nanos());
      lostEntries = true;
    }
  }

  /** Moves the spot checks on, and acts on their verdict. */
  void tick(long leaseNanos) {
    if (source.distrustsFeed()) {
      checks.accusedBySource(clock.nanos());
    }
    Trust trust;
    synchronized (notices) {
      long nowNanos = clock.nanos();
      refill.tick(nowNanos);
      trust =
          checks.tick(
              feed,
              (key, after) ->
                  notices.changedAfter(key, feed, after)
                      || notices.heardOfDropSince(key, nowNanos - Lease.NANOS),
              nowNanos);
      lostEntries =
          refill.isUnderWay() || feed.isSilent(nowNanos, leaseNanos) || trust != Trust.BELIEVED;
      notices.changes.trim(nowNanos);
    }
    if (trust != feed.trust()) {
      changeTrust(trust);
    }
    heedFailovers();
    heedIncompleteFeed();
    recordProof();
    proof.tick();
    checks.takeLogLines().forEach(Runnable::run);
  }

  /** Takes a peer's verdict, which may have ended while this server was away. */
  void hear(Verdict verdict, long nowNanos) {
    long firstNanos = feed.firstNanos();
    checks.hear(verdict, firstNanos < clock.wokeNanos() ? Lease.NO_EVIDENCE : firstNanos, nowNanos);
  }

  private void changeTrust(Trust trust) {
    synchronized (applying) {
      believedUntilNanos = Long.MAX_VALUE;
      if (feed.first() == null) {
        // With no run to begin again, a longer bound would cover the entries from before.
        synchronized (notices) {
          changeGroups(List.of(Wildcards.EVERYTHING), clock.nanos(), Lease.NO_EVIDENCE);
        }
      }
      publish(feed.trusted(trust, clock.nanos()));
      if (trust != Trust.BELIEVED) {
        believedUntilNanos = clock.nanos();
      }
    }
  }

  /** Returns false only if evidence that is held here comes of a fetch, and not of a feed. */
  boolean mayRestOnFeed(long evidenceNanos) {
    return evidenceNanos <= believedUntilNanos;
  }

  /** Returns until when the feed may omit changes, on the word of any server's source. */
  long feedIncompleteUntilNanos() {
    return incompleteUntilNanos.get();
  }

  /** Takes such a word. The next tick acts on it. */
  void noteFeedIncompleteUntil(long nanos) {
    incompleteUntilNanos.accumulateAndGet(nanos, Math::max);
  }

  /** A feed that vouches for nothing is left alone, so that its entries serve out their leases. */
  private void heedIncompleteFeed() {
    noteFeedIncompleteUntil(source.feedIncompleteUntilNanos());
    long untilNanos = incompleteUntilNanos.get();
    if (untilNanos > feed.firstNanos() && feed.evidenceNanos() > Lease.NO_EVIDENCE) {
      synchronized (applying) {
        publish(feed.trusted(feed.trust(), untilNanos));
      }
      if (!lostEntries) {
        wasReset("its service is being replaced");
      }
    }
  }

  /** What a check has found takes effect before the feed may vouch past the check before it. */
  private void heedFailovers() {
    long beganNanos = clock.nanos();
    long sinceNanos = source.isPaired() ? source.uncheckedSinceNanos() : Long.MAX_VALUE;
    renewNothingFromBefore(source.settledNanos());
    if (sinceNanos != uncheckedSinceNanos) {
      synchronized (applying) {
        uncheckedSinceNanos = sinceNanos;
        publish(feed.vouchingUpTo(sinceNanos));
      }
    }
    heededFailoversNanos = beganNanos;
  }

  /** Returns whether neither the source nor the feed can rule out a failover. */
  boolean mayHaveMissedFailover() {
    return uncheckedSinceNanos != Long.MAX_VALUE;
  }

  private void renewNothingFromBefore(long settledNanos) {
    if (settledNanos <= feed.firstNanos() || feed.trust() != Trust.BELIEVED) {
      return;
    }
    synchronized (applying) {
      publish(feed.trusted(feed.trust(), settledNanos));
    }
    if (!lostEntries) {
      wasReset("its database restarted or failed over");
    }
  }
}
