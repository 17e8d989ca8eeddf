package io.tailblame.sources.kafka;

import io.tailblame.source.ChangeFeed;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * One unbroken reading of a pipeline's topics, which outlives connections. The follower's thread
 * gives it records, another runs its prober, and any may ask for changes.
 */
interface TopicReader extends ChangeFeed {
  /** Puts probes into the pipeline. For one thread at a time. */
  interface Prober extends AutoCloseable {
    /** Sends a probe that holds a reading which the clock has already given. */
    void send(long nanos) throws Exception;

    @Override
    default void close() throws Exception {}
  }

  Prober newProber(KafkaClients clients) throws Exception;

  /** Returns whether it can use records from before it was made. */
  boolean canReplay();

  /** Takes a partition's next record. */
  void take(ConsumerRecord<byte[], byte[]> record) throws LostChanges;

  /** Publishes what it can, and returns its evidence, or {@link Probes#NEVER}. */
  long settle() throws LostChanges;

  /** Says what it is waiting for, and what to check. */
  String whyStalled();

  /** Gives back the memory that it was charged for. */
  void close();
}
