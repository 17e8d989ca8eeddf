package io.tailblame.audit;

import io.tailblame.audit.History.Answer;
import java.util.List;

/** What a reply said of a page's keys. {@code error} is the first that it gave, or empty. */
record Reply(List<Answer> answers, String error) {
  /** Says the same of each of those keys. */
  static Reply ofAll(List<Key> keys, int version, String error) {
    return new Reply(keys.stream().map(key -> new Answer(key, version)).toList(), error);
  }

  /** The reply is not of the form that the manual gives. */
  static Reply garbled(List<Key> keys, String why) {
    return ofAll(keys.subList(0, 1), Answer.GARBLED, why);
  }
}
