package io.tailblame.sources.kafka;

import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Set;

/** A way in which a backend's writes reach Kafka. Immutable. */
interface Pipeline {
  /** Returns the topics to read. */
  Set<String> topics();

  /** Does whatever must come before a look at the topics. */
  default void prepare() throws Exception {}

  /** Says what to do about a topic that does not exist. */
  default String ifMissing() {
    return "Create it";
  }

  /**
   * Returns a reader that knows nothing yet.
   *
   * @param reason why the reader before it could not go on, or empty
   */
  TopicReader newReader(List<TopicFacts> topics, String reason, Clock clock) throws Refusal;
}
