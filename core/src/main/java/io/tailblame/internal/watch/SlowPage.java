package io.tailblame.internal.watch;

import static java.util.Comparator.comparing;

import io.tailblame.data.Key;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page that failed, or came near its goal or went over it.
 *
 * @param blame a backend's name, or one of the constants here
 * @param lookup the lookup that held the page up longest or failed it, if one did
 * @param failure a failed lookup's error, or an empty text
 * @param nanosBy where its time went, by the same names as the blame, the most first
 */
public record SlowPage(
    String kind,
    long goalNanos,
    long latencyNanos,
    boolean failed,
    String blame,
    @Nullable Lookup lookup,
    String failure,
    Map<String, Long> nanosBy) {
  public static final String PEERS = "(peers)";
  public static final String APP = "(app)";
  public static final String SHARED_CONNECTION = "(shared connection)";
  public static final String OPTIONAL = "(optional)";

  /** Three bytes for each of this many characters fit in one text on a link. */
  public static final int MAX_FAILURE_CHARS = 300;

  /** A lookup, and how long after its round began it ended. */
  public record Lookup(String backend, Key key, long nanos) {}

  /** A page, and how long ago it ended. */
  public record Aged(SlowPage page, long agoNanos) {
    /** Puts the pages that missed their goals before the rest, and each sort's latest first. */
    public static final Comparator<Aged> WORTH_SHOWING =
        comparing((Aged each) -> !each.page().missedGoal()).thenComparingLong(Aged::agoNanos);
  }

  public boolean missedGoal() {
    return failed || latencyNanos > goalNanos;
  }

  /** Returns whether a backend has its blame, or its slowest lookup was one of that backend's. */
  public boolean concerns(String backend) {
    return blame.equals(backend) || (lookup != null && lookup.backend().equals(backend));
  }
}
