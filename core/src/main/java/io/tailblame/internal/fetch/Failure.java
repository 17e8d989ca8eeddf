package io.tailblame.internal.fetch;

import org.jspecify.annotations.Nullable;

/**
 * Why a waiter gets no value.
 *
 * @param reason shown to clients and logged, so it holds no value and no secret
 * @param cause shown only to an app that embeds this server
 */
public record Failure(Kind kind, String reason, @Nullable Throwable cause) {
  /** Whose failure it is. */
  public enum Kind {
    /** An error that says nothing about load. */
    BACKEND,
    /** No answer will come, and this server may not fetch the key again yet. */
    LOST,
    /** The backend had no room or time for the fetch. */
    BACKEND_BUSY,
    /** This server could not get to the backend. */
    UNREACHED,
    /** This server had no room or time for it. */
    OVERLOADED,
    /** The backend is kept for pages of a higher priority, so no other server may fetch it. */
    GAVE_WAY,
    REFUSED
  }

  public static final Failure GIVES_WAY =
      new Failure(Kind.GAVE_WAY, "it is busy with pages of a higher priority");

  public Failure(Kind kind, String reason) {
    this(kind, reason, null);
  }
}
