package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.stats.FetchCause;
import org.jspecify.annotations.Nullable;

/** Someone who needs a key's value: a lookup on this server, or a peer. */
public abstract class Waiter {

  public final Key key;

  /** It takes no value whose evidence is older than this. */
  public final long oldestNanos;

  /** After this instant nothing more need be done for it. */
  public final long expiresNanos;

  protected Waiter(Key key, long oldestNanos, long expiresNanos) {
    this.key = key;
    this.oldestNanos = oldestNanos;
    this.expiresNanos = expiresNanos;
  }

  /** Returns whether it takes only a value whose fetch began at or after {@link #oldestNanos}. */
  public boolean skipsCaches() {
    return false;
  }

  /** Returns false for a fresh read, which no entry could answer, and so earns its key no space. */
  public boolean isUse() {
    return true;
  }

  /** Returns whether another server's fetch for the same lookup has failed or is overdue. */
  public boolean isRetry() {
    return false;
  }

  /** Returns its page's {@link Standing}. */
  public int standing() {
    return Standing.USUAL;
  }

  /** Returns whether it must be told the price of a fetch, and agree, before the fetch is made. */
  public boolean asksPrice() {
    return false;
  }

  /** Learns the price, in place of a value. Called with no lock held, and only if it asks. */
  public void quoted(double price) {}

  /** Returns why it needs a fetch, or null if it is a plain miss, which the store can explain. */
  public @Nullable FetchCause cause() {
    return isRetry() ? FetchCause.RETRY : skipsCaches() ? FetchCause.FRESH_READ : null;
  }

  /** Returns the span of its page, if that is being traced. */
  public @Nullable TraceParent traceParent() {
    return null;
  }

  /** Returns whether a value is new enough for it. */
  public final boolean takes(Evidenced answer) {
    return (skipsCaches() ? answer.fetchedNanos() : answer.evidenceNanos()) >= oldestNanos;
  }

  /** Returns whether an answer would still be of use. */
  public boolean waiting(long nowNanos) {
    return expiresNanos > nowNanos;
  }

  /**
   * Takes the value. Called with no lock held.
   *
   * @param backendNanos how much of the wait was the backend's
   */
  public abstract void answer(Evidenced answer, long backendNanos);

  /** Learns that there will be no value. Called with no lock held. */
  public abstract void fail(Failure failure);
}
