package io.tailblame.server.dashboard;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailblame.server.status.BackendStatus;
import io.tailblame.server.status.Blame;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Verdict;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the charts keep of one status. Parts of a whole are in thousandths, and -1 is no data.
 * Fields that are nearly always false or 0 are then left out of the JSON.
 *
 * @param afterGap whether the time before it is not covered
 * @param p99Ms null with no pages, or if the p99 is a failed page
 * @param heard the part of the known servers
 * @param blamedKind the kind that the blame is for, or null for the first kind
 * @param backends for each: its share, blame, hit ratio and failure ratio, then its feed's age in
 *     milliseconds
 */
record Frame(
    double seconds,
    @JsonInclude(NON_DEFAULT) boolean afterGap,
    Verdict verdict,
    @Nullable Double p99Ms,
    long pagesPerSecond,
    long heard,
    @JsonInclude(NON_NULL) @Nullable String blamedKind,
    @JsonInclude(NON_DEFAULT) long blameOnPeers,
    @JsonInclude(NON_DEFAULT) long blameOutside,
    Map<String, long[]> backends) {
  private static final long NO_DATA = -1;

  /** The first kind's breach is worse than another's, and that is worse than any calm. */
  private static final Comparator<Frame> BADNESS =
      Comparator.<Frame, Boolean>comparing(frame -> frame.verdict.isAlarm())
          .thenComparing(frame -> frame.blamedKind != null)
          .thenComparingDouble(Frame::badness);

  static Frame of(double seconds, boolean afterGap, FleetStatus status) {
    Verdict verdict = status.verdict();
    Double p99Seconds = verdict == Verdict.FAILING ? null : status.p99Seconds();
    Blame blame = status.shownBlame();
    Map<String, long[]> backends = new TreeMap<>();
    status.backends().forEach((name, backend) -> backends.put(name, figures(name, backend, blame)));
    return new Frame(
        seconds,
        afterGap,
        verdict,
        p99Seconds == null ? null : Math.round(p99Seconds * 10_000) / 10.0,
        verdict == Verdict.NO_SERVERS ? NO_DATA : Math.round(status.pagesPerSecond()),
        thousandths((double) status.serversHeard() / Math.max(1, status.serversKnown()), true),
        blame.kind(),
        thousandths(blame.peers(), blame.known()),
        thousandths(blame.outside(), blame.known()),
        backends);
  }

  private static long[] figures(String name, BackendStatus backend, Blame blame) {
    return new long[] {
      thousandths(backend.share(), true),
      thousandths(blame.on(name), blame.known()),
      thousandths(backend.hitRatio(), backend.lookupsPerSecond() > 0),
      thousandths(backend.failureRatio(), backend.fetchesPerSecond() > 0),
      thousandths(backend.feedAgeSeconds(), backend.feedAgeSeconds() >= 0)
    };
  }

  private static long thousandths(double value, boolean known) {
    return known ? Math.round(value * 1000) : NO_DATA;
  }

  /** Returns the worse of this frame and a later one, so that no breach or gap is hidden. */
  Frame worseOf(Frame later) {
    Frame worse = BADNESS.compare(later, this) > 0 ? later : this;
    return new Frame(
        worse.seconds,
        afterGap || later.afterGap,
        worse.verdict,
        worse.p99Ms,
        worse.pagesPerSecond,
        worse.heard,
        worse.blamedKind,
        worse.blameOnPeers,
        worse.blameOutside,
        worse.backends);
  }

  private double badness() {
    if (p99Ms != null) {
      return p99Ms;
    }
    return verdict.isAlarm() ? Double.MAX_VALUE : 0;
  }
}
