package io.tailblame.lab.check;

import static io.tailblame.lab.check.Findings.seconds;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/**
 * The faults of a run. Any thread may call it.
 *
 * <p>A fault excuses one thing only: the deadline of the server that it hit. The others are kept to
 * be listed beside any violation near them. Note a fault before it takes effect.
 */
public final class FaultLog {
  private static final int NO_SERVER = -1;
  private static final int MAX_LISTED = 16;
  private static final long CONTEXT_NANOS = 5_000_000_000L;

  /** One fault, which lasts until it is ended. */
  public static final class Entry {
    private final String what;
    private final int server;
    private final long fromNanos;
    private volatile long toNanos = Long.MAX_VALUE;

    private Entry(String what, int server, long fromNanos) {
      this.what = what;
      this.server = server;
      this.fromNanos = fromNanos;
    }

    public void end(long nanos) {
      toNanos = nanos;
    }

    private boolean overlaps(long from, long to) {
      return fromNanos <= to && toNanos >= from;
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

  /** Begins a fault that stops a server, or comes between it and its clients. */
  public Entry hit(int server, String what, long nanos) {
    Entry entry = new Entry(what, server, nanos);
    entries.add(entry);
    return entry;
  }

  /** Begins a fault that excuses nobody. */
  public Entry note(String what, long nanos) {
    return hit(NO_SERVER, what, nanos);
  }

  /** Returns whether a fault hit the server at any time in a span. */
  public boolean wasHit(int server, long fromNanos, long toNanos) {
    for (Entry entry : entries) {
      if (entry.server == server && entry.overlaps(fromNanos, toNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Lists the first few faults during a span or shortly before it, one to a line. */
  String near(long fromNanos, long toNanos) {
    return entries.stream()
        .filter(entry -> entry.overlaps(fromNanos - CONTEXT_NANOS, toNanos))
        .limit(MAX_LISTED)
        .map(entry -> "\n    fault: " + entry)
        .collect(Collectors.joining());
  }
}
