package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What servers of one cell say to each other. Any message may be lost, late or out of order. */
public sealed interface PeerMessage {
  /** The most keys in one {@link Ask}. */
  int MAX_KEYS = 1024;

  /**
   * Asks a home for values.
   *
   * @param id is never reused, even by a later run of the same server
   * @param maxAgeNanos how old a value's evidence may be when this message arrives
   */
  record Ask(long id, long maxAgeNanos, List<Wanted> wanted) implements PeerMessage {}

  /**
   * Answers some of an ask's keys. The first reply is sent at once, even if it is empty, and says
   * that the keys it leaves out are being fetched. It may be split into several replies.
   */
  record Reply(long id, List<Result> results) implements PeerMessage {}

  /** Asks a silent peer for a sign of life. */
  record Ping(long token) implements PeerMessage {}

  /** Answers the ping that had this token. */
  record Pong(long token) implements PeerMessage {}

  /**
   * One key of an ask.
   *
   * @param dataset a hash of what the asker means by that backend
   */
  record Wanted(String backend, long dataset, Key key) {}

  /** What became of one key of an ask. */
  sealed interface Result {
    /** Returns the key's place in {@link Ask#wanted()}. */
    int index();
  }

  /**
   * The key's value.
   *
   * @param ageNanos how old its evidence was when the ask arrived: negative if it came later
   * @param goodAt a feed position up to which it reflects every change, if one is known
   */
  record Found(int index, Value value, long ageNanos, @Nullable Position goodAt)
      implements Result {}

  /** The home has no value to give, so the asker should go to the backend itself. */
  record Declined(int index) implements Result {}
}
