package io.tailblame.internal.fetch;

import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.Standing.Terms;

/**
 * Decides whether a waiter may have a fetch. Guarded by its {@link Fetcher}.
 *
 * <p>A paused or silent backend fails the waiter at once. An {@linkplain Overload overloaded}
 * backend has a price, and so has one with too many minor pages waiting. What comes of a price
 * depends on the waiter's {@link Terms}.
 */
final class FetchAdmission {
  static final Failure PUT_OFF =
      new Failure(Kind.BACKEND_BUSY, "the service has asked for a pause, with Retry-After");
  private static final Failure SILENT =
      new Failure(
          Kind.LOST, "it has stopped answering, so its misses fail until a trial is answered");

  /** No minor page has this much to spend. */
  private static final double BEYOND_MINOR_PAGES = 1;

  /** What a waiter that is let in has done for its fetch. */
  enum Ticket {
    /** It is not let in, and gets a failure or a price. */
    NONE,
    /** It waits for a turn, under any budget. */
    UNPAID,
    PAID
  }

  private final BackendHealth health;
  private final Overload overload;
  private final MinorQueue minors;
  private final BackgroundFetches background;
  private final boolean hasFallback;

  FetchAdmission(
      BackendHealth health,
      Overload overload,
      MinorQueue minors,
      BackgroundFetches background,
      boolean hasFallback) {
    this.health = health;
    this.overload = overload;
    this.minors = minors;
    this.background = background;
    this.hasFallback = hasFallback;
  }

  /** Takes whether the waiter's key has a flight already, which costs the backend nothing more. */
  Ticket admit(Waiter waiter, boolean hasFlight, long nowNanos, Dispatch dispatch) {
    if (!hasFlight && health.isPaused(nowNanos)) {
      dispatch.fail(waiter, PUT_OFF);
      return Ticket.NONE;
    }
    if (!hasFlight && health.isSilentFor(waiter, nowNanos) && !(waiter.isRetry() && hasFallback)) {
      background.startTrialIfDue(waiter.key, nowNanos, dispatch);
      dispatch.fail(waiter, SILENT);
      return Ticket.NONE;
    }
    int standing = waiter.standing();
    if (waiter.asksPrice()) {
      double price = overload.priceOf(waiter.key, standing, nowNanos);
      if (hasFlight) {
        price = Quote.SHARED;
      } else if (Standing.isMinor(standing) && minors.refuses(waiter, nowNanos)) {
        price = Math.max(price, BEYOND_MINOR_PAGES);
      }
      Terms terms = Standing.termsOf(standing);
      boolean alone = terms == Terms.ALONE;
      if (alone
          ? price > Standing.purse(standing)
          : terms == Terms.TOGETHER || Quote.charges(price)) {
        double quote = price;
        dispatch.later(() -> waiter.quoted(quote));
        return Ticket.NONE;
      }
    }
    return overload.isPriced() && !Standing.isMinor(standing) ? Ticket.PAID : Ticket.UNPAID;
  }
}
