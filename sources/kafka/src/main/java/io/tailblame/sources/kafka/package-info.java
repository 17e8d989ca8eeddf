/**
 * Kafka topics as a backend's change feed. Start at {@link io.tailblame.sources.kafka.KafkaFeed}.
 *
 * <p>Reaching the end of a topic proves nothing. A write may be waiting in an outbox or a
 * connector, and a leader that is cut off goes on giving its old end. So the only evidence here is
 * a <i>probe</i>: a reading of this process's clock, put into the path that writes take, and met
 * again at the end of that path. Every write that was acknowledged before that reading is ahead of
 * the probe. If any part of the path stalls, no probe arrives, and renewal ends by itself.
 *
 * <p>A {@code Pipeline} is one kind of path. {@code TopicFollower} runs its prober and gives the
 * records to its {@code TopicReader}. Positions are Kafka's own offsets, so all relays agree.
 */
@NullMarked
package io.tailblame.sources.kafka;

import org.jspecify.annotations.NullMarked;
