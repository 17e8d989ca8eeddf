package io.tailblame.lab.check;

import static io.tailblame.lab.check.Findings.seconds;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Sits in one backend and finds duplicate fetches. Any thread may call it.
 *
 * <p>A fetch is outstanding until it is answered or its stated lifetime ends. Each fetch says when
 * it was sent, by its sender's own clock, and only fetches of one sender are compared. So no delay
 * on the way can make a lawful retry look like a duplicate, and there is no slack.
 */
public final class FetchWatch {
  private record Slot(long sender, long key) {}

  /** A fetch that the backend has yet to answer. */
  public final class Fetch {
    private final Slot slot;
    private final long sentNanos;
    private final long expiresNanos;

    private Fetch(Slot slot, long sentNanos, long expiresNanos) {
      this.slot = slot;
      this.sentNanos = sentNanos;
      this.expiresNanos = expiresNanos;
    }

    /** Call this before the backend sends its answer or refusal, or when it forgets the fetch. */
    public void end() {
      latest.remove(slot, this);
    }

    @Override
    public String toString() {
      return "from " + seconds(sentNanos) + " to " + seconds(expiresNanos);
    }
  }

  private final String backend;
  private final Consumer<String> duplicates;
  private final Map<Slot, Fetch> latest = new ConcurrentHashMap<>();

  /** Starts a watch that gives an account of each duplicate to {@code duplicates}. */
  public FetchWatch(String backend, Consumer<String> duplicates) {
    this.backend = backend;
    this.duplicates = duplicates;
  }

  /**
   * Judges a fetch of one key as it reaches the backend.
   *
   * @param sender names one run of one server's process
   */
  public Fetch arrived(long sender, long key, long sentNanos, long lifetimeNanos) {
    Fetch fetch = new Fetch(new Slot(sender, key), sentNanos, sentNanos + lifetimeNanos);
    latest.merge(fetch.slot, fetch, this::judge);
    return fetch;
  }

  private Fetch judge(Fetch held, Fetch arrived) {
    if (arrived.sentNanos < held.expiresNanos && held.sentNanos < arrived.expiresNanos) {
      duplicates.accept(
          "sender %d had two fetches of %s:%d, with lifetimes %s and %s by its clock"
              .formatted(held.slot.sender(), backend, held.slot.key(), held, arrived));
    }
    return arrived.sentNanos < held.sentNanos ? held : arrived;
  }
}
