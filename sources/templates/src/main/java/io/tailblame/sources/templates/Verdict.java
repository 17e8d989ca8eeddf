package io.tailblame.sources.templates;

/** What {@link ReplyRules} make of a reply or an item. */
public enum Verdict {
  GOOD,
  /** It has a common mark of failure, which the service may mean as data. */
  DOUBTFUL,
  /** It has the declared mark of a key that does not exist. */
  ABSENT,
  FAILED;

  public Verdict orWorse(Verdict other) {
    return compareTo(other) < 0 ? other : this;
  }
}
