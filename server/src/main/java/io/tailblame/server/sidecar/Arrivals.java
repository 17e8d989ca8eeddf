package io.tailblame.server.sidecar;

import io.netty.channel.Channel;

/** When one connection's requests began to wait for the server. For its event loop only. */
final class Arrivals {
  private final Sidecar sidecar;
  private final Channel socket;

  /** Its first request may have waited for it to be accepted, however quickly the loop turns. */
  private boolean hasRead;

  /** Since when all the requests that have arrived have been waiting for the server alone. */
  private long readyNanos;

  /** The same, but less any wait that is not taken from their deadlines. */
  private long deadlinesFromNanos;

  Arrivals(Sidecar sidecar, Channel socket, boolean hasRead) {
    this.sidecar = sidecar;
    this.socket = socket;
    this.hasRead = hasRead;
  }

  /**
   * Notes that input has just been read, on the loop that has this queue.
   *
   * @param waits whether any of it is still to be started
   */
  void read(AdmissionQueue queue, boolean waits) {
    long nowNanos = sidecar.now();
    boolean mayHaveLain = waits && !(hasRead && queue.isTurningQuickly(nowNanos));
    long unreadNanos = mayHaveLain ? sidecar.unreadNanos(socket) : 0;
    hasRead = true;
    readyNanos = Math.max(readyNanos, nowNanos - unreadNanos);
    deadlinesFromNanos = Math.max(deadlinesFromNanos, nowNanos - sidecar.lostNanos(unreadNanos));
  }

  /** Notes that the requests have waited for their own connection, which is no fault of ours. */
  void restart() {
    readyNanos = sidecar.now();
    deadlinesFromNanos = readyNanos;
  }

  boolean hasRead() {
    return hasRead;
  }

  long readyNanos() {
    return readyNanos;
  }

  long deadlinesFromNanos() {
    return deadlinesFromNanos;
  }
}
