package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Note;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Decides, after a crash, when this server has heard the drops that its kept entries missed.
 * Guarded by the pool's lock.
 *
 * <p>If every server was killed at once, a drop may be in the memory of its own server alone. So
 * each server keeps a <em>roll</em> of its peers in a note, and its next process waits to hear from
 * them all. One peer that lived through the crash is enough, since it knows all that a running
 * server can. A clean stop leaves no roll. The note has 8 bytes each of
 *
 * <pre>
 * hash of a peer's name | its {@linkplain Hearing#process process}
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

  enum State {
    WAITING,
    HEARD,
    GIVEN_UP
  }

  private record Listed(long process, long promptNanos) {}

  private final Note note;
  private final Members members;
  private final DropLog log;
  private final long startedNanos;

  /** The process of each peer on the last process's roll, by the hash of its name. */
  private final Map<Long, Long> awaited = new HashMap<>();

  private final Map<String, Long> firstPromptNanos = new HashMap<>();

  /** The peers that have shown that they have drops, and have yet to say which. */
  private final Set<String> probing = new HashSet<>();

  /** How far each stream had gone when it was first offered. */
  private final Map<Long, Long> offered = new HashMap<>();

  private final Map<String, Listed> roll = new LinkedHashMap<>();
  private boolean rollIsKept;
  private State state;

  RollCall(Note note, Members members, DropLog log, long nowNanos) {
    this.note = note;
    this.members = members;
    this.log = log;
    this.startedNanos = nowNanos;
    for (ByteBuffer in = note.read(); in.hasRemaining(); ) {
      awaited.put(in.getLong(), in.getLong());
    }
    state = awaited.isEmpty() ? State.HEARD : State.WAITING;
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
      probing.remove(peer);
    } else {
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
    if (hasHeardAll(nowNanos)) {
      state = State.HEARD;
    } else if (nowNanos - startedNanos > PATIENCE_NANOS) {
      state = State.GIVEN_UP;
    }
    return state != State.WAITING;
  }

  private boolean hasHeardAll(long nowNanos) {
    long waitNanos = OFFERS_WITHIN_NANOS * (awaited.size() > MANY_PEERS ? MANY_PEERS_FACTOR : 1);
    int heard = 0;
    boolean anyLivedOn = false;
    for (Peer peer : members.peers()) {
      Long process = awaited.get(hashOf(peer.name));
      if (process != null
          && peer.health.isPrompt()
          && nowNanos - firstPromptNanos.computeIfAbsent(peer.name, unused -> nowNanos) >= waitNanos
          && !probing.contains(peer.name)) {
        heard++;
        anyLivedOn |= process == peer.hearing.process;
      }
    }
    return (anyLivedOn || heard == awaited.size())
        && offered.entrySet().stream().allMatch(it -> log.heard(it.getKey()) >= it.getValue());
  }

  private void keepRoll(long nowNanos) {
    if (note == Note.NONE) {
      return;
    }
    for (Peer peer : members.peers()) {
      if (peer.health.isPrompt()) {
        Listed before = roll.put(peer.name, new Listed(peer.hearing.process, nowNanos));
        rollIsKept &= before != null && before.process == peer.hearing.process;
      }
    }
    rollIsKept &= !roll.values().removeIf(each -> nowNanos - each.promptNanos > LISTED_NANOS);
    if (!rollIsKept) {
      ByteBuffer out = ByteBuffer.allocate(roll.size() * 2 * Long.BYTES);
      roll.forEach((name, listed) -> out.putLong(hashOf(name)).putLong(listed.process));
      rollIsKept = note.replace(out.flip());
    }
  }

  /** A server that stops while it waits leaves the wait to its next process. */
  void close() {
    if (state != State.WAITING) {
      note.clear();
    }
  }

  private static long hashOf(String name) {
    return Key.of("=" + name).hash();
  }
}
