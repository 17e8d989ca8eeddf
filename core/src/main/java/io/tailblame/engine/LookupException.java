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

    /** Too many misses were already waiting for the backend, or the server is falling behind. */
    OVERLOADED,

    /** The key is too long, or the backend has been removed. */
    REFUSED
  }

  private final Kind kind;

  /**
   * Has no stack trace: under overload these are made by the thousand, on threads of no interest.
   */
  LookupException(Kind kind, String backend, String reason) {
    this(kind, backend, reason, null);
  }

  LookupException(Kind kind, String backend, String reason, @Nullable Throwable cause) {
    super("backend " + backend + ": " + reason, cause, false, false);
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

  public Kind kind() {
    return kind;
  }
}
