package io.tailblame.sources.templates;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.sources.templates.ReplySigns.Status;
import io.tailblame.time.Clock;
import java.util.HashSet;
import java.util.Set;

/**
 * What a service's replies have shown of how many keys it reads, and of its own words for success.
 * Any thread may call it.
 */
final class ReplyHabits {
  private static final int MAX_STATUSES = 1024;

  /** A key that is created between two requests looks like a cut, so a cut is forgotten. */
  private static final long REMEMBER_CUT_NANOS = MINUTES.toNanos(1);

  private final Set<Status> ofFullReplies = new HashSet<>();
  private int mostItems = 1;
  private int furthestPlace = 1;
  private long cutsUntilNanos = Long.MIN_VALUE;

  /**
   * Notes a reply that had some items.
   *
   * @param lastPlace where the request had the last key that got one, counted from 1
   * @param wereLeftOut whether an earlier reply had left these keys out
   */
  synchronized void noteItems(int count, int lastPlace, boolean wereLeftOut) {
    if (wereLeftOut) {
      cutsUntilNanos = Clock.SYSTEM.nanos() + REMEMBER_CUT_NANOS;
    }
    mostItems = Math.max(count, wereLeftOut ? 1 : mostItems);
    furthestPlace = Math.max(lastPlace, wereLeftOut ? 1 : furthestPlace);
  }

  /** Returns how many keys the service has been seen to answer at once. */
  synchronized int keysAnswered() {
    return mostItems;
  }

  /** Returns how many keys it seems to read. One that cuts lists may do so in any order. */
  synchronized int keysRead() {
    return Clock.SYSTEM.nanos() < cutsUntilNanos ? mostItems : furthestPlace;
  }

  /** Notes a reply that had a value for every key. */
  synchronized void noteFull(ReplySigns signs) {
    if (ofFullReplies.size() > MAX_STATUSES) {
      ofFullReplies.clear();
    }
    ofFullReplies.addAll(signs.statuses());
  }

  /** Returns whether each status of a reply means success. */
  synchronized boolean succeeded(ReplySigns signs) {
    return signs.statuses().stream().allMatch(this::meansSuccess);
  }

  private boolean meansSuccess(Status status) {
    if (ofFullReplies.contains(status)) {
      return !status.isBad();
    }
    boolean isOpposite =
        status.word().equals("0") && ofFullReplies.contains(new Status(status.place(), "1"));
    return status.isGood() && !isOpposite;
  }
}
