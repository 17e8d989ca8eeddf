package io.tailblame.internal.peer;

/**
 * Carries frames to the other servers of the fleet, which hand them to {@link Pool#receive}. Any
 * frame may be lost, late or out of order. The pool calls it under its locks, and on several
 * threads at once, so it must not block or call back.
 */
@FunctionalInterface
public interface PeerNetwork {
  /** The most that may wait to be sent to all peers together. */
  long MAX_BACKLOG_BYTES = 128 << 20;

  /** Sends a copy of a frame, or drops it. */
  void send(String peer, Frame frame);

  /** Returns whether the caller is on the thread that reads and writes the frames, if any is. */
  default boolean isOwnThread() {
    return true;
  }

  /** Runs a task on that thread, with no lock held, and does not wait for it. */
  default void onOwnThread(Runnable task) {
    task.run();
  }

  /** Runs a task once it no longer holds back any frame that it has been given so far. */
  default void afterSending(Runnable task) {
    task.run();
  }

  /** Returns how many bytes have come from peers so far, counting frames that are still coming. */
  default long receivedBytes() {
    return 0;
  }

  /** Returns how many bytes for peers the network has taken so far. */
  default long departedBytes() {
    return 0;
  }

  /**
   * Returns whether a peer may be sent another value, or anything else that can be done without.
   *
   * <p>As in a switch whose ports share one buffer, a peer may have a part of the room that is
   * still free. So no number of slow peers can pass the limit, or keep a quick one from being
   * answered.
   *
   * @param background whether no page waits for it, which leaves it a quarter of the room
   */
  default boolean hasRoomFor(String peer, boolean background) {
    long freeBytes = MAX_BACKLOG_BYTES - backlogBytes() * (background ? 4 : 1);
    return backlogBytes(peer) * (background ? 32 : 8) < freeBytes;
  }

  /** Returns how much has been sent to all peers that the network has yet to take. */
  default long backlogBytes() {
    return 0;
  }

  /** Returns how much has been sent to a peer that the network has yet to take. */
  default long backlogBytes(String peer) {
    return 0;
  }

  /** Returns how much of that a frame of drops would wait behind. */
  default long dropBacklogBytes(String peer) {
    return backlogBytes(peer);
  }

  /**
   * Returns whether a frame that was sent to a peer so long ago took a route that has since been
   * given up, so that the lack of a reply says nothing about the peer.
   *
   * @param overdue whether the reply is overdue, which is the time to doubt the route
   * @param acknowledged whether the frame is known to have arrived
   */
  default boolean rerouted(String peer, long agoNanos, boolean overdue, boolean acknowledged) {
    return false;
  }
}
