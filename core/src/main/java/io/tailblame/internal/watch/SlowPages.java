package io.tailblame.internal.watch;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.policy.PageKinds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * A server's latest slow pages. It keeps a few for each kind of page and cause, so that a flood
 * from one backend or crawler does not push out the rest. Any thread may call it.
 */
public final class SlowPages {
  public static final long KEPT_NANOS = SECONDS.toNanos(600);

  private static final int PAGES_A_SORT = 20;
  private static final int MAX_SORTS = 128;

  /** When every page is slow, describing them all would add to the load. */
  private static final int PAGES_A_TICK = 8;

  private record Sort(String kind, String blame, boolean missedGoal) {}

  private record Kept(SlowPage page, long endedNanos) {}

  /** The sort that has gone longest with no page comes first. */
  private final Map<Sort, ArrayDeque<Kept>> sorts = new LinkedHashMap<>();

  private final AtomicInteger missedInTick = new AtomicInteger();
  private final AtomicInteger nearInTick = new AtomicInteger();
  private volatile long unlistedGoalNanos = PageKinds.NONE.main().goalNanos();
  private boolean keepsHistory;

  /** Sets the goal of a fleet that lists no kinds of page. */
  public void setUnlistedGoal(long nanos) {
    unlistedGoalNanos = nanos;
  }

  public long unlistedGoalNanos() {
    return unlistedGoalNanos;
  }

  /** Returns whether to describe a page and {@link #add} it. Near means four fifths of the goal. */
  public boolean wants(long latencyNanos, long goalNanos, boolean failed) {
    if (!failed && latencyNanos < goalNanos - goalNanos / 5) {
      return false;
    }
    AtomicInteger taken = failed || latencyNanos > goalNanos ? missedInTick : nearInTick;
    return taken.get() < PAGES_A_TICK && taken.getAndIncrement() < PAGES_A_TICK;
  }

  public synchronized void add(SlowPage page, long endedNanos) {
    if (!keepsHistory) {
      sorts.clear();
    }
    Sort sort = new Sort(page.kind(), page.blame(), page.missedGoal());
    ArrayDeque<Kept> pages = requireNonNullElse(sorts.remove(sort), new ArrayDeque<>());
    pages.addLast(new Kept(page, endedNanos));
    if (pages.size() > PAGES_A_SORT) {
      pages.removeFirst();
    }
    sorts.put(sort, pages);
    if (sorts.size() > MAX_SORTS) {
      sorts.remove(sorts.keySet().iterator().next());
    }
  }

  /** Returns up to {@code count} of the pages that pass, in {@link SlowPage.Aged#WORTH_SHOWING}. */
  public List<SlowPage.Aged> latest(Predicate<SlowPage> wanted, int count, long nowNanos) {
    return all().stream()
        .filter(kept -> wanted.test(kept.page()))
        .map(kept -> new SlowPage.Aged(kept.page(), Math.max(0, nowNanos - kept.endedNanos())))
        .sorted(SlowPage.Aged.WORTH_SHOWING)
        .limit(count)
        .toList();
  }

  private synchronized List<Kept> all() {
    List<Kept> all = new ArrayList<>();
    sorts.values().forEach(all::addAll);
    return all;
  }

  synchronized void keepHistory() {
    keepsHistory = true;
  }

  synchronized void tick(long nowNanos) {
    missedInTick.set(0);
    nearInTick.set(0);
    for (ArrayDeque<Kept> pages : sorts.values()) {
      while (!pages.isEmpty() && nowNanos - pages.getFirst().endedNanos() > KEPT_NANOS) {
        pages.removeFirst();
      }
    }
  }
}
