package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.DropConfirmer;
import io.tailblame.internal.peer.DropLog.Stream;
import java.nio.ByteBuffer;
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
 * <p>The answer has the request's number. None is sent by a peer that lacks any of those drops, or
 * that is not {@linkplain DiskTier#isInFleet in the fleet} yet.
 */
final class DropKeepers {
  /** No drop waits longer than this to be confirmed. */
  private static final long LATELY_NANOS = SECONDS.toNanos(5);

  private record Request(Runnable kept, long sentNanos) {}

  private record Answer(String peer, long number) {}

  private final Members members;
  private final DropLog log;
  private final DiskTier disks;
  private final Runnable answerSoon;

  /** When each of this server's streams last grew. */
  private final Map<Stream, Long> grownNanos = new LinkedHashMap<>();

  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private long number;
  private int turn;

  /** Takes what leads to a call of {@link #takeAnswers}, and may be run on any thread. */
  DropKeepers(Members members, DropLog log, DiskTier disks, Runnable answerSoon) {
    this.members = members;
    this.log = log;
    this.disks = disks;
    this.answerSoon = answerSoon;
    this.number = members.self.run; // An answer to an earlier process must match nothing.
    this.turn = members.self.name.hashCode();
  }

  void made(Stream stream, long nowNanos) {
    if (disks.hasDisk()) {
      grownNanos.put(stream, nowNanos);
    }
  }

  /** Returns the peer to ask, which is another if the last has not answered. */
  @Nullable Peer choose() {
    List<Peer> able =
        members.peers().stream()
            .filter(it -> it.hearing.standing.hasDisk() && it.health.isPrompt())
            .toList();
    turn += requests.containsKey(number) ? 1 : 0;
    return able.isEmpty() ? null : able.get(Math.floorMod(turn, able.size()));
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

  void onRequest(String from, ByteBuffer in) {
    if (!disks.isInFleet()) {
      return;
    }
    Answer answer = new Answer(from, in.getLong());
    while (in.hasRemaining()) {
      Stream stream = log.stream(in.getLong());
      long newest = in.getLong();
      if (stream == null || stream.newest < newest) {
        return;
      }
    }
    disks.sync(
        () -> {
          answers.add(answer);
          answerSoon.run();
        });
  }

  /** Gives the peer and number of each request that may now be answered. */
  void takeAnswers(ObjLongConsumer<String> send) {
    for (Answer answer = answers.poll(); answer != null; answer = answers.poll()) {
      send.accept(answer.peer, answer.number);
    }
  }
}
