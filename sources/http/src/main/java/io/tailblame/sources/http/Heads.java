package io.tailblame.sources.http;

import java.util.List;
import java.util.stream.Stream;

/** When a log's head was lately learned. Any thread may call it, and reading takes no lock. */
final class Heads {
  /** Before any reading of a clock, and safe to subtract from one. */
  private static final long NEVER = Long.MIN_VALUE / 4;

  /** Four come in a second, and none is of use after two. */
  private static final int MOST = 32;

  private record Head(long asOfNanos, long learnedNanos) {}

  private volatile List<Head> newestFirst = List.of();

  /** Notes that the head as of one instant has been learned at another. */
  synchronized void add(long asOfNanos, long nowNanos) {
    if (asOfNanos > knownAt(Long.MAX_VALUE)) {
      Stream<Head> head = Stream.of(new Head(asOfNanos, nowNanos));
      newestFirst = Stream.concat(head, newestFirst.stream()).limit(MOST).toList();
    }
  }

  /** Returns as of when the head was known at this instant, or long ago if it was not. */
  long knownAt(long nanos) {
    for (Head head : newestFirst) {
      if (head.learnedNanos() <= nanos) {
        return head.asOfNanos();
      }
    }
    return NEVER;
  }
}
