package io.tailblame.engine;

import static java.util.Comparator.comparingDouble;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingDouble;
import static java.util.stream.Collectors.toSet;

import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Quote;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.lookup.MissRouter;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Round}'s fetches would cost at overloaded backends. The round gets all of those
 * fetches or none, so no scarce fetch goes to a page that fails anyway. Thread-safe.
 */
final class Bill {
  /** A miss that has no price by then is held up, as by a silent peer, and is not charged. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(25);

  /** An optional part is fetched only if it costs at most this much of the purse. */
  private static final double OPTIONAL_PART = 1 / 8.0;

  private static final Failure TOO_DEAR =
      new Failure(
          Failure.Kind.OVERLOADED,
          "it is overloaded, and is kept for pages that need fewer fetches");

  private enum Verdict {
    OPEN,
    PAID,
    REFUSED
  }

  private final Round round;
  private final Scheduler scheduler;
  private final double purse;

  /** The misses that will each name a price, unless they end first. */
  private final List<OpenMiss> expected = new ArrayList<>();

  /** So many of those, from the first, have done one or the other. */
  private int heard;

  private final List<OpenMiss> unpaid = new ArrayList<>();
  private Verdict verdict = Verdict.OPEN;
  private Scheduler.@Nullable Timer timer;

  Bill(Round round, Scheduler scheduler) {
    this.round = round;
    this.scheduler = scheduler;
    this.purse = Standing.purse(round.standing);
  }

  synchronized void expect(OpenMiss miss) {
    expected.add(miss);
  }

  /** Takes the price of one miss's fetch. */
  void add(OpenMiss miss, double price) {
    boolean onBill = !miss.isOptional() && (miss.awaitsBill || miss.isAlone());
    Verdict known;
    synchronized (this) {
      if (miss.price > 0) {
        return;
      }
      miss.price = price;
      known = verdict;
      if (onBill && known == Verdict.OPEN) {
        unpaid.add(miss);
      }
    }
    if (onBill && known == Verdict.OPEN) {
      settleIfKnown();
    } else {
      // Any other price comes too late to refuse the page, whose other fetches have begun.
      boolean pays = miss.isOptional() ? price <= OPTIONAL_PART * purse : known != Verdict.REFUSED;
      settle(List.of(miss), each -> pays);
    }
  }

  /** Settles if no other miss can add to it. */
  void settleIfKnown() {
    synchronized (this) {
      if (unpaid.isEmpty() || verdict != Verdict.OPEN) {
        return;
      }
      while (heard < expected.size()
          && (expected.get(heard).price > 0 || expected.get(heard).ended())) {
        heard++;
      }
      if (heard < expected.size()) {
        timer = timer == null ? scheduler.schedule(GATHER_NANOS, this::settleNow) : timer;
        return;
      }
    }
    settleNow();
  }

  private void settleNow() {
    boolean affordable;
    synchronized (this) {
      if (verdict != Verdict.OPEN) {
        return;
      }
      affordable = total() <= purse;
      verdict = affordable ? Verdict.PAID : Verdict.REFUSED;
      if (timer != null) {
        timer.cancel();
      }
    }
    // Nothing is added to the bill after its verdict.
    settle(unpaid, affordable ? miss -> true : worthFetchingAnyway());
  }

  private double total() {
    double total = 0;
    var byBackend =
        unpaid.stream()
            .filter(miss -> Quote.charges(miss.price))
            .collect(
                groupingBy(
                    miss -> miss.backend,
                    LinkedHashMap::new,
                    summarizingDouble(miss -> miss.price)));
    for (var prices : byBackend.entrySet()) {
      double part = prices.getKey().discount.partPaid(prices.getValue().getCount());
      total += part * prices.getValue().getSum();
    }
    return total;
  }

  /** A refused page still fills the cache with hot keys, and from backends that have room. */
  private Predicate<OpenMiss> worthFetchingAnyway() {
    if (Standing.isMinor(round.standing)) {
      return miss -> false;
    }
    Set<Backend> scarce =
        unpaid.stream()
            .filter(miss -> Quote.charges(miss.price))
            .map(miss -> miss.backend)
            .collect(toSet());
    return miss -> miss.price == Quote.SHARED || !scarce.contains(miss.backend);
  }

  private void settle(List<OpenMiss> misses, Predicate<OpenMiss> pays) {
    MissRouter router = new MissRouter();
    // A miss whose price comes after a refusal was refused for what was on the bill.
    OpenMiss dearest =
        Collections.max(isRefused() ? unpaid : misses, comparingDouble(miss -> miss.price));
    for (OpenMiss miss : misses) {
      if (pays.test(miss)) {
        miss.pay();
        round.route(miss, router);
      } else {
        router.dispatch().fail(miss, refusalOf(miss, dearest));
      }
    }
    router.run();
  }

  private synchronized boolean isRefused() {
    return verdict == Verdict.REFUSED;
  }

  /** A minor page fails whole, so some of its misses may be at backends that have room. */
  private Failure refusalOf(OpenMiss miss, OpenMiss dearest) {
    if (!Standing.isMinor(round.standing)) {
      return TOO_DEAR;
    }
    if (Quote.charges(miss.price) || (miss != dearest && miss.backend == dearest.backend)) {
      return Failure.GIVES_WAY;
    }
    String busy = Quote.charges(dearest.price) ? dearest.backend.name() : "another backend";
    return new Failure(
        Failure.Kind.GAVE_WAY,
        "its page was refused, since " + busy + " is busy with pages of a higher priority");
  }
}
