package io.tailblame.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A server, controller or relay at work. Any thread may call it. */
interface Role {
  /** Returns where it listens. */
  Address address();

  /**
   * Puts an edit of the fleet file in force, or throws and changes nothing.
   *
   * @param missedEdits whether other edits may have come and gone unseen
   */
  void apply(Fleet fleet, boolean missedEdits);

  /** Finishes its start, once it is being given the edits. */
  default void open() {}

  Status status();

  /** Registers its meters for one scrape. */
  default void register(MeterRegistry registry) {
    status().register(registry);
  }

  /** Adds pages of its own to the HTTP port. */
  default void route(HttpPort http) {}

  /** Returns whether, though it has been ready, its work had better go elsewhere for now. */
  default boolean stepsAside() {
    return false;
  }

  /** Completes when it should be sent work. */
  default CompletionStage<Void> ready() {
    return CompletableFuture.completedStage(null);
  }
}
