package io.tailblame.cluster.feed;

import io.tailblame.cluster.link.Link;
import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Everyone who waits for one backend's changes after one position. One thread at a time.
 *
 * <p>A caller that asks again while a poll is on its way joins it. Sending another would fetch the
 * same keys twice just when the reader is slow, and so make it slower. The answer's evidence is as
 * of its own poll, so a caller that asked later is told that it is older by the difference.
 */
final class Inquiry {
  /** One call to a feed. */
  record Caller(CompletableFuture<Changes> result, long askedNanos, Predicate<Key> wantsValue) {
    void fail(String reason) {
      result.completeExceptionally(new IOException(reason));
    }
  }

  record Subject(Topic topic, @Nullable Position since) {}

  /**
   * An answer that stands only if no other server can do better.
   *
   * @param sentNanos when its poll was sent or, for a reset, when it came
   */
  record Fallback(Link from, Changes changes, long sentNanos) {}

  private static final int MAX_CALLERS = 8192;

  final Subject subject;
  private final List<Caller> callers = new ArrayList<>();

  /** The servers that have failed it, or could not go on from its position. */
  final Set<Upstream> refusedBy = new HashSet<>();

  /** When it was first sent to each server. */
  final Map<Upstream, Long> firstSentNanos = new HashMap<>();

  /** The first reset that it got. */
  @Nullable Fallback reset;

  /** The freshest answer that it got with no keys and old evidence. */
  @Nullable Fallback old;

  /** Why the last relay failed it, or an empty text. */
  String relaysFailure = "";

  int polls;
  int refusals;
  long lastPollId;
  @Nullable Upstream lastAsked;

  /** When its latest poll was sent, or a part of an answer came. */
  long activeNanos;

  Inquiry(Subject subject) {
    this.subject = subject;
  }

  void join(Caller caller) {
    if (callers.size() < MAX_CALLERS) {
      callers.add(caller);
    } else {
      caller.fail("too many callers wait for this feed");
    }
  }

  /** Forgets the callers that have given up, and returns whether any is left. */
  boolean isWanted() {
    callers.removeIf(caller -> caller.result().isDone());
    return !callers.isEmpty();
  }

  boolean wantsValue(Key key) {
    for (Caller caller : callers) {
      if (caller.wantsValue().test(key)) {
        return true;
      }
    }
    return false;
  }

  void answer(Changes changes, long sentNanos) {
    for (Caller caller : callers) {
      long laterNanos = Math.max(0, caller.askedNanos() - sentNanos);
      long ageNanos = Math.min(changes.ageNanos(), Changes.NO_EVIDENCE - laterNanos) + laterNanos;
      caller.result().complete(changes.withAgeNanos(ageNanos));
    }
    callers.clear(); // A repeated poll may outlive the answer, and must not keep its keys.
  }

  void fail(String reason) {
    callers.forEach(caller -> caller.fail(reason));
  }
}
