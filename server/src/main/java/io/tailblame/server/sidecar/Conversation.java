package io.tailblame.server.sidecar;

import org.jspecify.annotations.Nullable;

/** One protocol's part of a {@link Connection}: it reads requests, and runs them when told to. */
public interface Conversation {
  /** Takes input, which the caller then releases. Returns whether a request may now be whole. */
  boolean receive(Object message);

  /** Moves to the next request, and returns false if it has not all arrived. */
  boolean next() throws ProtocolException;

  /** Returns the kind of page that the next request names, if that is known, without moving. */
  @Nullable String nextKind();

  /** Runs the current request, writing its reply or leaving gaps in it. */
  void run(Reply reply) throws ProtocolException;

  /** Writes why the connection is about to close. */
  void refuse(Reply reply, Refusal why, String reason);

  /** Returns how much input belongs to requests that have not been run. */
  int unstartedBytes();

  /** Returns the memory that its input takes. */
  int heldBytes();

  /** Drops all input. */
  void clear();

  /** Returns whether the client has given the secret, or needs none. */
  boolean authenticated();

  /** Returns whether the next request may start while a reply still waits for its misses. */
  boolean mayOverlap();

  /** Returns whether it takes no more requests, so that the connection closes after its replies. */
  boolean isOver();

  /**
   * Tells the client to move to a new connection, in a way that fails none of its requests. Returns
   * false if this client cannot be told.
   *
   * @param stopping whether the connection will soon close in any case
   */
  boolean askToLeave(boolean stopping);

  /** Why a connection is refused. */
  enum Refusal {
    MALFORMED,
    UNAUTHENTICATED,
    TOO_MANY_CLIENTS
  }
}
