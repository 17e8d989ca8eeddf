package io.tailblame.server.sidecar;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The memory of one loop's sockets that have yet to give the secret. For that loop only.
 *
 * <p>Past the budget, the socket that has held memory for longest is closed. An app gives the
 * secret in its first bytes, so it is always among the newest.
 */
final class StrangerBudget {
  static final long BYTES = 8 << 20;

  private final Map<Connection, Long> oldestFirst = new LinkedHashMap<>();
  private long heldBytes;

  /** Sets how much a socket holds. */
  void hold(Connection socket, long bytes) {
    set(socket, socket.isDropped() ? 0 : bytes);
    while (heldBytes > BYTES) {
      Connection oldest = oldestFirst.keySet().iterator().next();
      set(oldest, 0);
      oldest.evict("it had not given the secret, and such clients held too much memory");
    }
  }

  private void set(Connection socket, long bytes) {
    Long before = bytes == 0 ? oldestFirst.remove(socket) : oldestFirst.put(socket, bytes);
    heldBytes += bytes - (before == null ? 0 : before);
  }
}
