package io.tailblame.lab.backend;

import io.tailblame.cluster.link.Protocol;
import io.tailblame.data.Value;

/**
 * What servers and the driver say to a simulated backend. Each frame starts with its type.
 *
 * <pre>
 * FETCH   sender, sentNanos, lifetimeNanos, batch, keys   one answer for each key, as it is ready:
 *                                                         FOUND, ABSENT or OVERDUE, batch, index, value
 * WRITE   ids                                             WRITE id and version of each
 * TICK    nanos since the run began                       TICK fetches, bytes, duplicate fetches
 * </pre>
 */
final class Messages {
  static final Protocol PROTOCOL = new Protocol("simulated backend", 3, Value.MAX_BYTES + 64);

  static final byte FETCH = 1;
  static final byte FOUND = 2;
  static final byte ABSENT = 3;
  static final byte OVERDUE = 4;
  static final byte WRITE = 5;
  static final byte TICK = 6;

  /** As FOUND, with the version before the value. Since format 3. */
  static final byte VERSIONED = 7;

  private Messages() {}
}
