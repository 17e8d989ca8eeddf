package io.tailblame.cluster.feed;

import io.tailblame.cluster.feed.FeedCodec.Poll;
import io.tailblame.cluster.link.Link;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link FeedClient}'s link to a relay or a stand-in, and the polls on it. For one thread. */
final class Upstream {
  /**
   * A poll that waits for its answer.
   *
   * @param claimedFor if the poll is a claim, the answer that waits for its values
   */
  record Sent(Inquiry inquiry, long nanos, Parts parts, @Nullable Changes claimedFor) {}

  private static final long NEVER = Long.MAX_VALUE;

  final Link link;
  final boolean isRelay;
  final Map<Long, Sent> waiting = new HashMap<>();
  final List<Poll> unsent = new ArrayList<>();
  private final FeedCodec codec = new FeedCodec();
  long heardNanos = Long.MIN_VALUE;
  long answeredNanos;
  long newestAnsweredId;

  /** When the first frame was sent that nothing has come after. */
  private long owedNanos = NEVER;

  Upstream(Link link, boolean isRelay, long openedNanos) {
    this.link = link;
    this.isRelay = isRelay;
    answeredNanos = openedNanos;
  }

  void heard(long nowNanos) {
    heardNanos = nowNanos;
    owedNanos = NEVER;
  }

  /** A live server answers each frame at once, if only with an empty frame. */
  boolean isSilentSince(long nanos) {
    return owedNanos <= nanos;
  }

  /** A server takes polls in order, so one that it has gone past is stuck and not queued. */
  boolean isWorkingTowards(Inquiry inquiry, long sinceNanos) {
    return answeredNanos - sinceNanos >= 0 && newestAnsweredId < inquiry.lastPollId;
  }

  @Nullable Position asked(long id) {
    Sent sent = waiting.get(id);
    return sent == null ? null : sent.inquiry().subject.since();
  }

  void flush(long nowNanos) {
    if (!unsent.isEmpty()) {
      link.send(8 * unsent.size(), out -> codec.writePolls(out, unsent));
      unsent.clear();
      owedNanos = Math.min(owedNanos, nowNanos);
    }
  }
}
