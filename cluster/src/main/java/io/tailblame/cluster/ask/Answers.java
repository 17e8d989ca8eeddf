package io.tailblame.cluster.ask;

import java.util.Map;

/** What came back from the servers that were asked, by their names and in that order. */
public record Answers<A>(Map<String, A> given, Map<String, Silence> missing) {
  /** Why a server gave no answer. */
  public enum Silence {
    OLDER_RELEASE,
    NO_LINK,
    TIMED_OUT,
    AWAY_WITH_NO_PEERS,
    REFUSED,
    NOT_ASKED
  }
}
