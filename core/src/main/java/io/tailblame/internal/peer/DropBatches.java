package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.peer.DropFrames.Heading;
import io.tailblame.internal.peer.Marks.Mark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes new drops along the {@link DropTree}, both ways, and {@link Marks} down it. A server sends
 * each of its neighbours there at most one batch in each period, whatever the fleet drops. Guarded
 * by the pool's lock. After its heading, a batch has
 *
 * <pre>
 * flags 1 | from 8 | to 8 | how far each mark of the heading reaches 8 | {@link PackedRuns}
 * </pre>
 *
 * <p>The runs are all that the sender logged between those two positions, but for what the receiver
 * gave it. Nothing is sent twice. A receiver that finds a gap says so, and is then {@linkplain
 * DropOffers offered} the log.
 */
final class DropBatches {
  /** The sender follows the receiver. */
  private static final int FOLLOWS = 1;

  /** The sender wants a batch at once, however empty. */
  private static final int HAILS = 2;

  /** The sender lacks some of the receiver's log. */
  private static final int GAP = 4;

  /** The receiver is the sender's neighbour, and so should have all that comes before the batch. */
  private static final int NEIGHBOUR = 8;

  /** The sender is joined to no server beyond its cell, and follows none that might be. */
  private static final int STRANDED = 16;

  // The period grows with the fleet, between these bounds. A drop waits for it up to four times.
  private static final long NANOS_A_PEER = MILLISECONDS.toNanos(1);
  static final long SHORTEST_PERIOD_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PERIOD_NANOS = MILLISECONDS.toNanos(125);

  /**
   * A server hails a peer that it follows once that has shown no sign of hearing it for this long.
   */
  private static final long QUIET_NANOS = StallHistory.TICK_NANOS - MILLISECONDS.toNanos(10);

  /** It gives that peer up after so many ticks with no answer. */
  private static final int MOST_UNANSWERED = 2;

  /** A later answer is as bad as none. */
  private static final long PATIENCE_NANOS = MOST_UNANSWERED * StallHistory.TICK_NANOS;

  private static final long FOLLOWER_STAYS_NANOS = SECONDS.toNanos(2);
  private static final long TRY_SILENT_EVERY_NANOS = SECONDS.toNanos(1);

  /** A run that is yet to be passed on, and the id of the log that it came from. */
  private static final class Pending {
    final long source;
    DropRun run;

    /** Are the run's drops, once it has been lengthened. */
    private @Nullable List<Drop> joined;

    Pending(DropRun run, long source) {
      this.run = run;
      this.source = source;
    }

    /** Adds a run to its own if that follows on, and returns whether it did. */
    boolean takes(DropRun next, long from) {
      if (from != source || next.streamId() != run.streamId() || next.after() != run.through()) {
        return false;
      }
      if (joined == null) {
        joined = new ArrayList<>(run.drops());
        run = new DropRun(run.backendId(), run.streamId(), run.after(), false, 0, joined);
      }
      joined.addAll(next.drops());
      return true;
    }
  }

  private static final class Neighbour {
    /** It counts as following this server until then. */
    long followsUntilNanos = Long.MIN_VALUE;

    /** Whether this server follows it. */
    boolean isFollowed;

    /** If so, when the last frame that it has answered was sent, and the hails since then. */
    long answeredNanos;

    int unanswered;

    /** Whether it is to be sent a batch, even with no drops. */
    boolean isOwed;

    boolean leftGap;
    boolean isStranded;
  }

  private final Members members;
  private final DropFrames frames;
  private final DropLog log;
  private final Marks marks;
  private final DropTree tree;
  private final DropScouts scouts;
  private final Map<Peer, Neighbour> neighbours = new LinkedHashMap<>();

  /** The drops between these positions are pending. */
  private long from;

  private long to;
  private final List<Pending> pending = new ArrayList<>();

  /** Has the pending runs, which are packed once for all neighbours. */
  private final Frame packed = new Frame();

  private int[] ends = {};
  private boolean anyIsOwed;
  private boolean anyIsNew;
  private boolean stranded;
  private long flushedNanos;
  private long nextNanos;

  private long trySilentNanos;

  DropBatches(Members members, DropFrames frames, DropLog log, Marks marks) {
    this.members = members;
    this.frames = frames;
    this.log = log;
    this.marks = marks;
    this.tree = new DropTree(members);
    this.scouts = new DropScouts(members, tree);
  }

  private long periodNanos() {
    long nanos = members.peers().size() * NANOS_A_PEER;
    return Math.max(SHORTEST_PERIOD_NANOS, Math.min(nanos, LONGEST_PERIOD_NANOS));
  }

  Collection<Peer> neighbours() {
    return neighbours.keySet();
  }

  boolean takeNewNeighbour() {
    boolean taken = anyIsNew;
    anyIsNew = false;
    return taken;
  }

  private Neighbour neighbour(Peer peer) {
    anyIsNew |= !neighbours.containsKey(peer);
    return neighbours.computeIfAbsent(peer, unused -> new Neighbour());
  }

  /** Returns when to call {@link #flush}, which is never if that would send nothing. */
  long dueNanos() {
    return anyIsOwed || from < log.position() ? nextNanos : Long.MAX_VALUE;
  }

  /**
   * Has a run passed on, which took the log from one position to another. What the log gains in any
   * other way shows as a gap.
   */
  void add(DropRun run, long source, long before, long after, long nowNanos) {
    if (before != to) {
      sendPending(nowNanos);
      from = before;
    }
    Pending last = pending.isEmpty() ? null : pending.get(pending.size() - 1);
    if (last == null || !last.takes(run, source)) {
      pending.add(new Pending(run, source));
    }
    to = after;
    if (to - from >= Frame.MAX_KEYS) {
      sendPending(nowNanos);
    }
  }

  /**
   * While drops flow, the root sets the pace. Any other server would wait a little longer, but
   * sends as soon as a batch comes down. That takes no timer, and its answer carries TCP's own.
   */
  void flush(long nowNanos) {
    flushedNanos = nowNanos;
    nextNanos = nowNanos + periodNanos() * (tree.isRoot() ? 4 : 5) / 4;
    if (to < log.position()) {
      sendPending(nowNanos);
      from = log.position();
      to = from;
      oweAll();
    }
    sendPending(nowNanos);
  }

  private void sendPending(long nowNanos) {
    if (tree.isRoot() && marks.learn(new Mark(log.id, log.position()), log.position(), true)) {
      oweAll();
    }
    packed.begin(MessageKind.DROP).clear();
    ends = ends.length < pending.size() ? new int[2 * pending.size()] : ends;
    for (int i = 0; i < pending.size() && !neighbours.isEmpty(); i++) {
      frames.write(pending.get(i).run, packed, nowNanos);
      ends[i] = packed.length();
    }
    neighbours.forEach(
        (peer, neighbour) -> {
          if (from < to || neighbour.isOwed) {
            neighbour.isOwed = false;
            begin(peer, 0, to, nowNanos);
            copyRunsFor(peer.hearing.exchange.logId);
            frames.send(peer);
          }
        });
    anyIsOwed = false;
    pending.clear();
    from = to;
  }

  private void copyRunsFor(long logId) {
    int start = 0;
    for (int i = 0; i < pending.size(); i++) {
      if (logId != 0 && pending.get(i).source == logId) {
        copy(start, i == 0 ? 0 : ends[i - 1]);
        start = ends[i];
      }
    }
    copy(start, packed.length());
  }

  private void copy(int start, int end) {
    frames.frame.room(end - start).put(packed.array(), start, end - start);
  }

  private void begin(Peer peer, int flags, long upTo, long nowNanos) {
    Neighbour neighbour = neighbours.get(peer);
    int all = flags | (stranded ? STRANDED : 0);
    if (neighbour != null) {
      all |= NEIGHBOUR | (neighbour.isFollowed ? FOLLOWS : 0) | (neighbour.leftGap ? GAP : 0);
    }
    ByteBuffer out = frames.begin(MessageKind.DROP, DropFrames.BATCH, peer, nowNanos);
    out.put((byte) all).putLong(from).putLong(upTo);
    marks.held().marks().forEach(mark -> out.putLong(marks.reach(mark)));
  }

  /** Asks any peer for a heading, and so for its marks and its clock. */
  void hail(Peer peer, long nowNanos) {
    sendEmpty(peer, HAILS, nowNanos);
  }

  private void sendEmpty(Peer peer, int flags, long nowNanos) {
    begin(peer, flags, from, nowNanos);
    frames.send(peer);
  }

  private void oweAll() {
    neighbours.values().forEach(this::owe);
  }

  private void owe(Neighbour neighbour) {
    neighbour.isOwed = true;
    anyIsOwed = true;
  }

  /** A batch, less its runs. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Batch(int flags, long from, long to, long[] reaches) {
    static Batch read(Heading heading, ByteBuffer in) {
      Batch batch =
          new Batch(in.get(), in.getLong(), in.getLong(), new long[heading.marks().marks().size()]);
      for (int i = 0; i < batch.reaches.length; i++) {
        batch.reaches[i] = in.getLong();
      }
      return batch;
    }

    boolean has(int flag) {
      return (flags & flag) != 0;
    }

    boolean reportsGap() {
      return has(GAP);
    }
  }

  /**
   * Takes a member's batch, once its runs have been taken.
   *
   * @param whole whether the log now has all of those
   */
  void onBatch(Peer peer, Heading heading, Batch batch, boolean whole, long nowNanos) {
    Exchange exchange = peer.hearing.exchange;
    if (whole) {
      exchange.took(batch.from, batch.to);
    }
    if (batch.has(FOLLOWS)) {
      neighbour(peer).followsUntilNanos = nowNanos + FOLLOWER_STAYS_NANOS;
    }
    Neighbour neighbour = neighbours.get(peer);
    if (neighbour != null && batch.has(NEIGHBOUR)) {
      boolean gap = exchange.covered < batch.to;
      if (batch.from < batch.to || gap != neighbour.leftGap) {
        owe(neighbour);
      }
      neighbour.leftGap = gap;
      neighbour.isStranded = batch.has(STRANDED);
    }
    if (scouts.heard(peer, heading.echoNanos())) {
      keepUp(peer, neighbour(peer), /* isFollowed= */ true, nowNanos);
    }
    if (heading.echoNanos() > nowNanos - QUIET_NANOS) {
      tree.answered(peer);
    }
    if (neighbour != null && neighbour.isFollowed && heading.isCurrent() && batch.has(NEIGHBOUR)) {
      hearFollowed(neighbour, exchange, heading, batch, nowNanos);
    }
    if (batch.has(HAILS)) {
      sendEmpty(peer, 0, nowNanos);
    }
  }

  private void hearFollowed(
      Neighbour followed, Exchange exchange, Heading heading, Batch batch, long nowNanos) {
    if (heading.echoNanos() > Math.max(followed.answeredNanos, nowNanos - PATIENCE_NANOS)) {
      followed.answeredNanos = heading.echoNanos();
      followed.unanswered = 0;
    }
    if (batch.from < batch.to && !tree.isRoot() && nowNanos - flushedNanos > periodNanos() / 2) {
      nextNanos = nowNanos;
    }
    exchange.throughAt.add(heading.position(), heading.covered());
    boolean holds = exchange.covered >= heading.position();
    boolean news = false;
    for (int i = batch.reaches.length - 1; i >= 0; i--) {
      Mark mark = heading.marks().marks().get(i);
      news |= marks.learn(mark, exchange.throughAt.at(batch.reaches[i]), holds);
    }
    if (news) {
      neighbours.values().stream().filter(it -> it != followed).forEach(this::owe);
    }
  }

  void tick(long nowNanos) {
    neighbours.forEach(
        (peer, neighbour) -> {
          if (neighbour.isFollowed && neighbour.unanswered >= MOST_UNANSWERED) {
            tree.fellSilent(peer);
          }
        });
    Set<Peer> chosen = tree.choose(nowNanos);
    Set<Peer> followed = new LinkedHashSet<>(withScouts(chosen, nowNanos));
    if (chosen.stream().anyMatch(this::isStrandedHead)) {
      followed.addAll(tree.chooseForStrandedCell(nowNanos));
    }
    followed.forEach(this::neighbour);
    neighbours.forEach((peer, it) -> keepUp(peer, it, followed.contains(peer), nowNanos));
    neighbours.values().removeIf(it -> !it.isFollowed && nowNanos > it.followsUntilNanos);
    boolean wasStranded = stranded;
    stranded = scouts.isSearching() ? scouts.findNoWayOn() : !hasWayOn(nowNanos);
    if (stranded && !wasStranded && members.hasOtherCells()) {
      oweAll();
    }
    if (nowNanos >= trySilentNanos) {
      trySilentNanos = nowNanos + TRY_SILENT_EVERY_NANOS;
      Peer tried = tree.nextSilent();
      if (tried != null) {
        hail(tried, nowNanos);
      }
    }
    anyIsOwed |= tree.isRoot() && marks.reach(new Mark(log.id, log.position())) < log.position();
  }

  private boolean isStrandedHead(Peer peer) {
    Neighbour neighbour = neighbours.get(peer);
    return peer.inCell && tree.isAhead(peer) && neighbour != null && neighbour.isStranded;
  }

  private boolean hasWayOn(long nowNanos) {
    long followsLatelyNanos = nowNanos + FOLLOWER_STAYS_NANOS - PATIENCE_NANOS;
    return neighbours.entrySet().stream()
        .anyMatch(
            it ->
                it.getValue().isFollowed
                    ? tree.leadsOn(it.getKey())
                    : !it.getKey().inCell && it.getValue().followsUntilNanos > followsLatelyNanos);
  }

  /** Searches from when a chosen peer leaves a hail unanswered, until all the chosen answer. */
  private Set<Peer> withScouts(Set<Peer> chosen, long nowNanos) {
    if (chosen.stream().noneMatch(this::isInDoubt)) {
      scouts.end();
      return chosen;
    }
    scouts.nextWave(nowNanos).forEach(peer -> hail(peer, nowNanos));
    Set<Peer> followed = new LinkedHashSet<>(chosen);
    followed.addAll(scouts.found(nowNanos));
    return followed;
  }

  private boolean isInDoubt(Peer peer) {
    Neighbour neighbour = neighbours.get(peer);
    if (neighbour == null || !neighbour.isFollowed) {
      return scouts.isSearching();
    }
    return neighbour.unanswered > 0;
  }

  private void keepUp(Peer peer, Neighbour neighbour, boolean isFollowed, long nowNanos) {
    if (isFollowed != neighbour.isFollowed) {
      neighbour.isFollowed = isFollowed;
      neighbour.unanswered = 0;
      neighbour.answeredNanos = nowNanos - StallHistory.TICK_NANOS;
    }
    if (isFollowed && nowNanos - neighbour.answeredNanos > QUIET_NANOS) {
      neighbour.unanswered++;
      hail(peer, nowNanos);
    }
  }
}
