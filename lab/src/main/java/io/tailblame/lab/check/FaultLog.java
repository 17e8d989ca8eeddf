package io.tailblame.lab.check;

import static io.tailblame.lab.check.Findings.seconds;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/**
 * The faults of a run, and what each one excuses. Any thread may call it.
 *
 * <p>No fault excuses a wrong or stale value, or a breach of capacity. A fault must be noted before
 * it takes effect, and ended only once its effect is over.
 */
public final class FaultLog {
  /** Stands for every server. */
  public static final int ALL_SERVERS = -1;

  private static final long CONTEXT_NANOS = 5_000_000_000L;

  /** What a fault does to the server that it names. */
  public enum Effect {
    /** Nothing that the checker allows for. The fault is listed beside any violation near it. */
    NONE,

    /** Its fetches may reach a backend long after they were sent. */
    FETCHES_HELD,

    /** Its clients' requests or replies are held up or lost, so it is excused its deadline. */
    CLIENTS_HELD,

    /** It is not running, which holds up both its clients and its fetches. */
    PAUSED,

    /** As for a pause; and its next process cannot know of this one's fetches. */
    KILLED
  }

  /** One fault, which lasts until it is ended. */
  public static final class Entry {
    private final String what;
    private final int server;
    private final Effect effect;
    private final long fromNanos;
    private volatile long toNanos = Long.MAX_VALUE;

    private Entry(String what, int server, Effect effect, long fromNanos) {
      this.what = what;
      this.server = server;
      this.effect = effect;
      this.fromNanos = fromNanos;
    }

    public void end(long nanos) {
      toNanos = nanos;
    }

    private boolean overlaps(long from, long to) {
      return fromNanos <= to && toNanos >= from;
    }

    private boolean names(int index) {
      return server == index || server == ALL_SERVERS;
    }

    @Override
    public String toString() {
      long to = toNanos;
      return what
          + " from "
          + seconds(fromNanos)
          + (to == Long.MAX_VALUE ? "" : " to " + seconds(to));
    }
  }

  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  FaultLog() {}

  public Entry begin(String what, int server, Effect effect, long nanos) {
    Entry entry = new Entry(what, server, effect, nanos);
    entries.add(entry);
    return entry;
  }

  /** Returns whether a server's clients could have been kept waiting by a fault on that server. */
  public boolean wasHit(int server, long fromNanos, long toNanos) {
    return entries.stream()
        .filter(entry -> entry.effect != Effect.NONE && entry.effect != Effect.FETCHES_HELD)
        .anyMatch(entry -> entry.names(server) && entry.overlaps(fromNanos, toNanos));
  }

  boolean wasKilled(int server, long fromNanos, long toNanos) {
    return entries.stream()
        .filter(entry -> entry.effect == Effect.KILLED)
        .anyMatch(entry -> entry.names(server) && entry.overlaps(fromNanos, toNanos));
  }

  /** Returns the earliest that a fetch could have been sent, allowing for the faults in its way. */
  long earliestSent(int server, long arrivedNanos) {
    long earliest = arrivedNanos;
    for (int i = entries.size() - 1; i >= 0; i--) {
      Entry entry = entries.get(i);
      boolean holds = entry.effect != Effect.NONE && entry.effect != Effect.CLIENTS_HELD;
      if (holds && entry.names(server) && entry.overlaps(earliest, earliest)) {
        earliest = entry.fromNanos;
      }
    }
    return earliest;
  }

  /** Lists the faults during a span or shortly before it, one to a line. */
  String near(long fromNanos, long toNanos) {
    return entries.stream()
        .filter(entry -> entry.overlaps(fromNanos - CONTEXT_NANOS, toNanos))
        .map(entry -> "\n    fault: " + entry)
        .collect(Collectors.joining());
  }
}
