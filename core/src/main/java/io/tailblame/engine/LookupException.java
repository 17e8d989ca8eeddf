package io.tailblame.engine;

import org.jspecify.annotations.Nullable;

/** Says why a lookup has no value. It never means "not found", which is a value. */
public final class LookupException extends RuntimeException {
  /** The ways in which a lookup fails. */
  public enum Kind {
    /** No fresh value came in time. */
    DEADLINE,

    /** The backend gave an error or a value that cannot be decoded, or could not be reached. */
    BACKEND,

    /**
     * Too many misses were already waiting for the backend, or it is kept for pages of a higher
     * priority, or the server is falling behind.
     */
    OVERLOADED,

    /** The key is too long, or the backend has been removed. */
    REFUSED,

    /** The page's kind can do without the backend, which failed or did not answer in time. */
    LEFT_OUT
  }

  private final Kind kind;

  /**
   * Has no stack trace: under overload these are made by the thousand, on threads of no interest.
   */
  LookupException(Kind kind, String backend, String reason) {
    this(kind, backend, reason, /* cause= */ null);
  }

  LookupException(Kind kind, String backend, String reason, @Nullable Throwable cause) {
    this(kind, "backend " + backend + ": " + reason, cause);
  }

  private LookupException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.kind = kind;
  }

  /** Returns the failure of a lookup whose codec threw {@code cause} as it decoded the value. */
  public static LookupException undecodable(String backend, Throwable cause) {
    return new LookupException(Kind.BACKEND, backend, "the value could not be decoded", cause);
  }

  /** Returns the failure of a miss that is not sought, for want of processor time. */
  public static LookupException shed(String backend) {
    return new LookupException(
        Kind.OVERLOADED, backend, "this server is too far behind to fetch in time");
  }

  static LookupException linkIsFull(String backend) {
    return new LookupException(Kind.OVERLOADED, backend, "this server's link to its peers is full");
  }

  /** Returns it as the end of a lookup that its page can do without. */
  LookupException leftOut() {
    return new LookupException(Kind.LEFT_OUT, String.valueOf(getMessage()), getCause());
  }

  public Kind kind() {
    return kind;
  }
}
