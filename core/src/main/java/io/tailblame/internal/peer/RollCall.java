package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides, after a stop or a crash, when this server has heard the drops that its kept entries
 * missed. Guarded by the pool's lock.
 *
 * <p>If every server was killed at once, or lost power, a drop may be in the notes of its own
 * server alone. So each server keeps a <em>roll</em> of its peers in a note, and its next process
 * waits to hear from them all. Each must be of the same {@link Lineage} as before, or it may have
 * lost such a drop. One peer that lived through the crash is enough, since it knows all that a
 * running server can. A peer with a disk that is waiting too passes its roll on, since that may
 * list servers which joined while this one was off. For each peer, the note has
 *
 * <pre>
 * hash of its name 8 | its lineage 4 | its {@linkplain Hearing#process process} 4
 * </pre>
 */
final class RollCall {
  /** A peer that answers pings has offered its drops within two turns, if it has any. */
  private static final long OFFERS_WITHIN_NANOS = MILLISECONDS.toNanos(400);

  /** In a fleet this large, turns come less often. */
  private static final int MANY_PEERS = 64;

  private static final int MANY_PEERS_FACTOR = 4;

  /** A silent peer stays on the roll for this long, since one crash may take a moment to spread. */
  private static final long LISTED_NANOS = SECONDS.toNanos(10);

  /** It gives the entries up if a peer is still missing after this long. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(60);

  /** Machines take longer to come back than processes do, and a disk has far more to lose. */
  private static final long DISK_PATIENCE_NANOS = SECONDS.toNanos(600);

  enum State {
    WAITING,
    HEARD,
    GIVEN_UP
  }

  private record Listed(int lineage, int process, long promptNanos) {}

  private final DiskTier disks;
  private final Lineage own;
  private final boolean hasDisk;
  private final Members members;
  private final DropLog log;
  private final long startedNanos;

  /** Each peer on the last process's roll, by the hash of its name. */
  private final Map<Long, Listed> awaited = new HashMap<>();

  /** The rolls that peers have passed on, until they are added to those awaited. */
  private final Map<Long, Map<Long, Listed>> passedOn = new HashMap<>();

  private final Map<String, Long> firstPromptNanos = new HashMap<>();

  /** The peers that have shown that they have drops, and have yet to say which. */
  private final Set<String> probing = new HashSet<>();

  /** The peers that have said which. A probe may follow, if this server's answer is slow. */
  private final Set<String> haveOffered = new HashSet<>();

  /** How far each stream had gone when it was first offered. */
  private final Map<Long, Long> offered = new HashMap<>();

  private final Map<String, Listed> roll = new LinkedHashMap<>();
  private boolean rollIsKept;
  private State state = State.WAITING;

  RollCall(DiskTier disks, Members members, DropLog log, long nowNanos) {
    this.disks = disks;
    this.own = disks.lineage;
    this.hasDisk = disks.hasDisk();
    this.members = members;
    this.log = log;
    this.startedNanos = nowNanos;
    awaited.putAll(read(own.roll()));
    enter(awaited.isEmpty() ? State.HEARD : State.WAITING);
  }

  private Map<Long, Listed> read(ByteBuffer in) {
    Map<Long, Listed> peers = new HashMap<>();
    while (in.hasRemaining()) {
      long name = in.getLong();
      long both = in.getLong();
      peers.put(name, new Listed((int) (both >>> Integer.SIZE), (int) both, startedNanos));
    }
    return peers;
  }

  private void enter(State next) {
    state = next;
    disks.noteInFleet(next != State.WAITING);
  }

  /** Returns the roll to pass on, which is empty once its wait has ended. */
  ByteBuffer toPassOn() {
    return hasDisk && state == State.WAITING ? own.roll() : ByteBuffer.allocate(0);
  }

  void passedOnBy(String peer, ByteBuffer itsRoll) {
    if (state == State.WAITING && itsRoll.hasRemaining()) {
      passedOn.put(hashOf(peer), read(itsRoll));
    }
  }

  /** A peer that is not awaited may have an old disk, and list servers that have long gone. */
  private void awaitThoseThatPeersAwait() {
    List<Long> due = passedOn.keySet().stream().filter(awaited::containsKey).toList();
    due.forEach(peer -> requireNonNull(passedOn.remove(peer)).forEach(awaited::putIfAbsent));
    awaited.remove(hashOf(members.self.name));
    if (!due.isEmpty()) {
      awaitThoseThatPeersAwait();
    }
  }

  State state() {
    return state;
  }

  /** Takes note of an offer, which is a probe if it names no stream. */
  void offeredBy(String peer, ByteBuffer streams) {
    if (state != State.WAITING) {
      return;
    }
    if (streams.hasRemaining()) {
      haveOffered.add(peer);
      probing.remove(peer);
    } else if (!haveOffered.contains(peer)) {
      probing.add(peer);
    }
    for (ByteBuffer in = streams.duplicate(); in.hasRemaining(); ) {
      offered.putIfAbsent(in.getLong(), in.getLong());
      long unusedLost = in.getLong();
    }
  }

  /** Returns whether the wait has just ended. The entries must heed that before the next call. */
  boolean tick(long nowNanos) {
    if (state != State.WAITING) {
      keepRoll(nowNanos);
      return false;
    }
    awaitThoseThatPeersAwait();
    enter(call(nowNanos));
    long patienceNanos = hasDisk ? DISK_PATIENCE_NANOS : PATIENCE_NANOS;
    if (state == State.WAITING && nowNanos - startedNanos > patienceNanos) {
      enter(State.GIVEN_UP);
    }
    return state != State.WAITING;
  }

  private State call(long nowNanos) {
    long waitNanos = OFFERS_WITHIN_NANOS * (awaited.size() > MANY_PEERS ? MANY_PEERS_FACTOR : 1);
    int heard = 0;
    boolean anyLivedOn = false;
    boolean allInLine = true;
    for (Peer peer : members.peers()) {
      Listed listed = awaited.get(hashOf(peer.name));
      if (listed != null
          && peer.health.isPrompt()
          && nowNanos - firstPromptNanos.computeIfAbsent(peer.name, unused -> nowNanos) >= waitNanos
          && !probing.contains(peer.name)) {
        heard += lacksLineage(peer) ? 0 : 1;
        anyLivedOn |= listed.process == (int) peer.hearing.process;
        allInLine &= listed.lineage != Lineage.UNKNOWN && listed.lineage == peer.hearing.lineage;
      }
    }
    if ((!anyLivedOn && heard < awaited.size())
        || offered.entrySet().stream().anyMatch(it -> log.heard(it.getKey()) < it.getValue())) {
      return State.WAITING;
    }
    return anyLivedOn || allInLine ? State.HEARD : State.GIVEN_UP;
  }

  /** Returns whether a peer should be asked for its lineage, or told of this server's. */
  boolean mustCompareLineages(Peer peer) {
    return lacksLineage(peer) || (hasLineage(peer) && peer.hearing.toldLineage != own.name());
  }

  private boolean lacksLineage(Peer peer) {
    return hasLineage(peer) && peer.hearing.lineage == Lineage.UNKNOWN;
  }

  /** A server that keeps no notes has no use for them. */
  private boolean hasLineage(Peer peer) {
    return own.keepsRoll() && peer.canBeRanked();
  }

  private void keepRoll(long nowNanos) {
    if (!own.keepsRoll()) {
      return;
    }
    for (Peer peer : members.peers()) {
      if (peer.health.isPrompt()) {
        list(peer, nowNanos);
      }
    }
    long prompt = roll.values().stream().filter(each -> each.promptNanos == nowNanos).count();
    // A server that has lost most of its peers may be cut off, and its disk outlasts the reason.
    long listedNanos = hasDisk && 2 * prompt < roll.size() ? DISK_PATIENCE_NANOS : LISTED_NANOS;
    rollIsKept &= !roll.values().removeIf(each -> nowNanos - each.promptNanos > listedNanos);
    // A server that has only just started may not have met its peers yet.
    if (!rollIsKept && (!roll.isEmpty() || nowNanos - startedNanos > LISTED_NANOS)) {
      ByteBuffer out = ByteBuffer.allocate(roll.size() * 2 * Long.BYTES);
      roll.forEach(
          (name, listed) ->
              out.putLong(hashOf(name))
                  .putLong(
                      (long) listed.lineage << Integer.SIZE
                          | Integer.toUnsignedLong(listed.process)));
      rollIsKept = own.replaceRoll(out.flip());
      if (rollIsKept) {
        disks.sync(() -> {}); // A peer that has just joined will soon count on being listed.
      }
    }
  }

  /** Until a peer has given its lineage, it is listed with the last that it gave. */
  private void list(Peer peer, long nowNanos) {
    Listed before = roll.get(peer.name);
    int lineage = peer.hearing.lineage;
    if (lacksLineage(peer)) {
      Listed last = before == null ? awaited.get(hashOf(peer.name)) : before;
      lineage = last == null ? lineage : last.lineage;
    }
    int process = (int) peer.hearing.process;
    roll.put(peer.name, new Listed(lineage, process, nowNanos));
    rollIsKept &= before != null && before.process == process && before.lineage == lineage;
  }

  private static long hashOf(String name) {
    return Key.of("=" + name).hash();
  }
}
