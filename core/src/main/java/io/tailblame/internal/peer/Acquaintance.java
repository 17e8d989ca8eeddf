package io.tailblame.internal.peer;

/**
 * What this server and one process of a peer have told each other in the {@link RollCall}. Guarded
 * by the pool's lock.
 */
final class Acquaintance {
  static final long NEVER = Long.MIN_VALUE;

  /** The latest that the peer has given. */
  Standing standing = Standing.UNKNOWN;

  /** This server's standing, as the peer has been told it. */
  Standing told = Standing.UNKNOWN;

  /** When the latest question that the peer has answered was asked. */
  long askedNanos = NEVER;

  /** When a question that it has yet to answer is to be asked again. */
  long overdueNanos = NEVER;

  /** When it gave its standing, by its own clock. Frames on different links pass each other. */
  private long givenNanos = NEVER;

  void learn(Standing given, long itsNanos) {
    if (itsNanos >= givenNanos) {
      givenNanos = itsNanos;
      standing = given;
    }
  }

  void answered(Standing asAsked, long sentNanos) {
    told = asAsked;
    askedNanos = Math.max(askedNanos, sentNanos);
    overdueNanos = NEVER;
  }

  boolean owesAnswer() {
    return overdueNanos != NEVER;
  }
}
