package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.DropConfirmer;
import io.tailblame.internal.peer.DropLog.Stream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has peers put this server's drops on their disks, for the {@link DropConfirmer}, and does the
 * same for them. Guarded by the pool's lock. A request is
 *
 * <pre>
 * its number 8 | for each stream that has grown lately, the id 8 and the newest number 8
 * </pre>
 *
 * <p>The answer has the request's number. A peer holds it back while it lacks any of those drops,
 * and sends none if it is not {@linkplain DiskTier#isInFleet in the fleet} yet.
 */
final class DropKeepers {
  /** No drop waits longer than this to be confirmed. */
  private static final long LATELY_NANOS = SECONDS.toNanos(5);

  private record Request(Runnable kept, long sentNanos) {}

  private static final int MOST_HELD_BACK = 1024;

  private record Answer(String peer, long number) {}

  /** A peer's request, with the newest number that it gives for each stream. */
  private record Asked(Answer answer, Map<Long, Long> streams, long nanos) {}

  private final DropLog log;
  private final DiskTier disks;
  private final Runnable answerSoon;

  /** When each of this server's streams last grew. */
  private final Map<Stream, Long> grownNanos = new LinkedHashMap<>();

  /** For each of them that has grown since the last request, the number before that. */
  private final Map<Stream, Long> unasked = new LinkedHashMap<>();

  private final Deque<Asked> heldBack = new ArrayDeque<>();
  private final Rota able;
  private @Nullable Peer keeper;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private long number;

  /** Takes what leads to a call of {@link #takeAnswers}, and may be run on any thread. */
  DropKeepers(Members members, DropLog log, DiskTier disks, Runnable answerSoon) {
    this.log = log;
    this.disks = disks;
    this.answerSoon = answerSoon;
    this.number = members.self.run; // An answer to an earlier process must match nothing.
    this.able =
        new Rota(members, it -> it.hearing.acquaintance.standing.hasDisk() && it.health.isPrompt());
  }

  void made(Stream stream, long nowNanos) {
    if (disks.hasDisk()) {
      grownNanos.put(stream, nowNanos);
      unasked.putIfAbsent(stream, stream.newest - 1);
    }
  }

  /** Returns the peer to ask, which is another if the last has not answered. */
  @Nullable Peer choose() {
    if (keeper == null || !able.admits(keeper) || requests.containsKey(number)) {
      keeper = able.next();
    }
    return keeper;
  }

  /** Returns the drops that should go ahead of the next request. The tree brings a longer run. */
  List<DropRun> takeUnasked() {
    List<DropRun> runs = new ArrayList<>();
    unasked.forEach(
        (stream, after) -> {
          if (stream.newest - after <= Frame.MAX_KEYS) {
            runs.add(stream.after(after).since(after));
          }
        });
    unasked.clear();
    return runs;
  }

  void writeRequest(Frame frame, Runnable done, long nowNanos) {
    requests.values().removeIf(request -> nowNanos - request.sentNanos > LATELY_NANOS);
    requests.put(++number, new Request(done, nowNanos));
    frame.room(Long.BYTES).putLong(number);
    // Counted from the latest drop, so that a pause of this process leaves none out.
    long latestNanos = grownNanos.values().stream().mapToLong(it -> it).max().orElse(0);
    grownNanos.values().removeIf(nanos -> latestNanos - nanos > LATELY_NANOS);
    grownNanos.keySet().forEach(it -> frame.room(2 * Long.BYTES).putLong(it.id).putLong(it.newest));
  }

  void onAnswer(long answered) {
    Request request = requests.remove(answered);
    if (request != null) {
      request.kept.run();
    }
  }

  void onRequest(String from, ByteBuffer in, long nowNanos) {
    Asked asked = new Asked(new Answer(from, in.getLong()), new HashMap<>(), nowNanos);
    while (in.hasRemaining()) {
      asked.streams.put(in.getLong(), in.getLong());
    }
    heldBack.add(asked);
    if (heldBack.size() > MOST_HELD_BACK) {
      heldBack.remove();
    }
    review(nowNanos);
  }

  /** Starts to answer each request whose drops are now in the log. */
  void review(long nowNanos) {
    if (!heldBack.isEmpty()) {
      heldBack.removeIf(
          asked -> nowNanos - asked.nanos > LATELY_NANOS || !disks.isInFleet() || keep(asked));
    }
  }

  private boolean keep(Asked asked) {
    asked.streams.entrySet().removeIf(it -> log.heard(it.getKey()) >= it.getValue());
    if (asked.streams.isEmpty()) {
      disks.sync(
          () -> {
            answers.add(asked.answer);
            answerSoon.run();
          });
    }
    return asked.streams.isEmpty();
  }

  /** Gives the peer and number of each request that may now be answered. */
  void takeAnswers(ObjLongConsumer<String> send) {
    for (Answer answer = answers.poll(); answer != null; answer = answers.poll()) {
      send.accept(answer.peer, answer.number);
    }
  }
}
