package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the hub through which one server sends its requests, or none. Not thread-safe.
 *
 * <p>Any server will act as a hub, so there is nothing to elect, and a wrong choice costs only
 * time. All rank the cell alike and prefer the first. When that one answers probes more slowly than
 * the next few, its users drift to the second, and so on, so a cell has as many hubs as its traffic
 * needs. The last candidate is only a yardstick: those who would use it go direct.
 */
final class HubChoice {
  static final long REVIEW_NANOS = MILLISECONDS.toNanos(250);

  /** In a smaller cell, a page's few messages cost less than a hub's ticks. */
  private static final int MIN_MEMBERS = 8;

  /** A hub pays only if a server has a few requests for each write. */
  static final long MIN_REQUESTS = 200;

  /** Where answers are larger than this on average, most go direct, and a hub only delays them. */
  private static final int MAX_BYTES_A_REQUEST = 8 << 10;

  private static final int CANDIDATES = 5;

  /** A candidate is judged by the mean of this many probes, less the worst. */
  private static final int SAMPLES = 8;

  /**
   * How much slower than the best a hub may be. A probe waits for a sound hub's tick and then for
   * its turn, and for neither at a candidate that nobody uses.
   */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(6);

  /** A hub with no time to spare still echoes promptly, while its own pages queue. */
  private static final long FULL_PENALTY_NANOS = MILLISECONDS.toNanos(10);

  /** A hub that is in use, and has sent nothing for this long, is to blame for a late answer. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(8);

  /** What a probe counts for until it is answered. */
  private static final long UNKNOWN = REVIEW_NANOS;

  /** The users of a hub would all leave it, and all come back, if they did not take turns. */
  private static final int ODDS_AGAINST_MOVING = 8;

  private static final class Candidate {
    final Neighbour server;
    final long[] lagNanos = new long[SAMPLES];

    Candidate(Neighbour server) {
      this.server = server;
      forget();
    }

    void forget() {
      Arrays.fill(lagNanos, UNKNOWN);
    }

    long lagNanos() {
      LongSummaryStatistics lags = Arrays.stream(lagNanos).summaryStatistics();
      return (lags.getSum() - lags.getMax()) / (SAMPLES - 1);
    }
  }

  private final Neighbour self;
  private final RandomGenerator random;
  private List<Candidate> candidates = List.of();

  private @Nullable Neighbour hub;
  private long answeredBytes;
  private int round;
  private long probedNanos;
  private long chosenNanos;
  private long failedNanos = Long.MIN_VALUE;

  HubChoice(Neighbour self, RandomGenerator random) {
    this.self = self;
    this.random = random;
  }

  void answered(int bytes) {
    answeredBytes += bytes;
  }

  /** Returns whether this server's cell is one that can have hubs. */
  boolean hasCandidates() {
    return !candidates.isEmpty();
  }

  @Nullable Neighbour hub() {
    return hub;
  }

  /**
   * Takes the servers that this one can send to. If any is of another cell there is no hub: a miss
   * would pass two each way, and neither would share its writes between cells. See
   * journal/own-cores.md.
   */
  void setPeers(List<Neighbour> peers, long nowNanos) {
    boolean amongCells = peers.stream().anyMatch(peer -> !peer.inCell);
    List<Neighbour> all = new ArrayList<>(amongCells ? List.of() : peers);
    all.add(self);
    all.sort(Comparator.comparingLong(server -> server.id));
    List<Candidate> before = candidates;
    candidates = new ArrayList<>();
    for (Neighbour server : all.subList(0, all.size() < MIN_MEMBERS ? 0 : CANDIDATES)) {
      Candidate known = find(before, server);
      candidates.add(known == null ? new Candidate(server) : known);
    }
    if (hub != null && find(candidates, hub) == null) {
      fail(nowNanos);
    }
  }

  /**
   * Chooses again and sends probes.
   *
   * @param requests how many there have been since the last review
   */
  void review(long requests, Consumer<Neighbour> probe, long nowNanos) {
    boolean pays =
        requests >= (hub == null ? MIN_REQUESTS : MIN_REQUESTS / 2)
            && answeredBytes <= requests * MAX_BYTES_A_REQUEST;
    answeredBytes = 0;
    if (!pays) {
      hub = null;
      candidates.forEach(Candidate::forget);
      return;
    }
    Neighbour best = best();
    if (best != hub && (hub == null || random.nextInt(ODDS_AGAINST_MOVING) == 0)) {
      hub = best;
      chosenNanos = nowNanos;
    }
    round = (round + 1) % SAMPLES;
    probedNanos = nowNanos;
    for (Candidate candidate : candidates) {
      candidate.lagNanos[round] = UNKNOWN;
      if (candidate.server != self) {
        probe.accept(candidate.server);
      }
    }
  }

  /** Takes the echo of a probe, whose number is when it was sent. */
  void echoed(Neighbour by, long sentNanos, boolean full, long nowNanos) {
    Candidate candidate = find(candidates, by);
    if (candidate != null && sentNanos == probedNanos) {
      candidate.lagNanos[round] = nowNanos - sentNanos + (full ? FULL_PENALTY_NANOS : 0);
    }
  }

  /** See {@code PeerNetwork.rerouted}. */
  boolean rerouted(long sentNanos, boolean overdue, long nowNanos) {
    PeerLink link = hub == null ? null : hub.newestDialled();
    if (overdue
        && link != null
        && sentNanos >= chosenNanos
        && nowNanos - link.heardNanos > SILENT_NANOS) {
      fail(nowNanos);
    }
    return sentNanos < failedNanos;
  }

  private void fail(long nowNanos) {
    Candidate failed = find(candidates, hub);
    if (failed != null) {
      failed.forget();
    }
    failedNanos = nowNanos;
    chosenNanos = nowNanos;
    hub = best();
  }

  private @Nullable Neighbour best() {
    long leastNanos = candidates.stream().mapToLong(Candidate::lagNanos).min().orElse(UNKNOWN);
    if (leastNanos > UNKNOWN / 2) {
      return null;
    }
    for (int rank = 0; rank < candidates.size() - 1; rank++) {
      Candidate candidate = candidates.get(rank);
      if (candidate.server == self || candidate.lagNanos() <= leastNanos + SLACK_NANOS) {
        return candidate.server;
      }
    }
    return null;
  }

  private static @Nullable Candidate find(List<Candidate> among, @Nullable Neighbour server) {
    return among.stream().filter(each -> each.server == server).findFirst().orElse(null);
  }
}
