package io.tailblame.engine;

import io.tailblame.engine.PeerMessage.Found;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ask that has not been answered in full. Guarded by its {@link Asker}. */
final class OpenAsk {
  private static final long NOT_YET = Long.MIN_VALUE;

  final Peer peer;
  final long sentNanos;

  /** The least time that its flights have spent in earlier asks. */
  final long waitedNanos;

  private final long deadlineNanos;
  private final @Nullable Flight[] flights;
  private int unanswered;
  private long acknowledgedNanos = NOT_YET;

  OpenAsk(Peer peer, List<Flight> flights, long sentNanos) {
    this.peer = peer;
    this.sentNanos = sentNanos;
    this.flights = flights.toArray(new Flight[0]);
    this.unanswered = flights.size();
    long shortestNanos = Long.MAX_VALUE;
    long leastWaitedNanos = Lease.NANOS;
    for (Flight flight : flights) {
      shortestNanos = Math.min(shortestNanos, flight.backend.settings.deadlineNanos());
      leastWaitedNanos = Math.min(leastWaitedNanos, flight.waitedForHomeNanos);
    }
    this.deadlineNanos = shortestNanos;
    this.waitedNanos = leastWaitedNanos;
  }

  /**
   * Returns when to give it up, even if the peer seems well. That leaves over half of the shortest
   * deadline for a second try. A repeat that gets no reply at all must leave time for a third, but
   * is not missed before a healthy peer could have replied.
   */
  long dueNanos(long patienceNanos) {
    long waitNanos = deadlineNanos * 2 / 5;
    if (waitedNanos > 0 && !acknowledged()) {
      waitNanos = Math.min(waitNanos, Math.max(deadlineNanos / 5, patienceNanos));
    }
    return sentNanos + waitNanos;
  }

  boolean acknowledged() {
    return acknowledgedNanos != NOT_YET;
  }

  void acknowledge(long nowNanos) {
    acknowledgedNanos = nowNanos;
  }

  /** Returns whether the first reply took longer than the backend has taken since. */
  boolean mostlyOnPeer(long nowNanos) {
    return acknowledgedNanos - sentNanos >= nowNanos - acknowledgedNanos;
  }

  /** Removes and returns one flight, or returns null if there is none at that index. */
  @Nullable Flight take(int index) {
    Flight flight = index >= 0 && index < flights.length ? flights[index] : null;
    if (flight != null) {
      flights[index] = null;
      unanswered--;
    }
    return flight;
  }

  /**
   * Puts an answer's evidence on this server's clock. Its age is lengthened by as much as two
   * clocks may drift, and counted back from when the ask was sent. That too errs on the old side,
   * since the ask arrived no earlier.
   */
  Evidenced arrival(Found found, long nowNanos) {
    long ageNanos = Math.max(Lease.NO_EVIDENCE, Math.min(found.ageNanos(), -Lease.NO_EVIDENCE));
    long evidenceNanos = sentNanos - ageNanos - Math.abs(ageNanos) / 100;
    return new Evidenced(found.value(), Math.min(nowNanos, evidenceNanos), found.goodAt());
  }

  List<Flight> unanswered() {
    List<Flight> left = new ArrayList<>(unanswered);
    for (Flight flight : flights) {
      if (flight != null) {
        left.add(flight);
      }
    }
    return left;
  }

  boolean answered() {
    return unanswered == 0;
  }
}
