package io.tailblame.internal.peer;

/**
 * The first byte of a frame. Numbers in a frame are big-endian. A <em>backend</em> is its id (8
 * bytes), and a <em>key</em> is its length (2) and its bytes.
 */
public enum MessageKind {
  /** Asks for a pong. It has a token (8), and the sender's {@link PeerStatus}. */
  PING,

  /** Echoes a ping's token, or has none and only tells of a change. The rest is as in a ping. */
  PONG,

  /**
   * Asks a home for values, which it fetches if it must. It has an id (8) and then, for each value,
   * a backend, a key and a {@link Need}.
   */
  ASK,

  /**
   * An ask that is never answered from memory, and whose ages count from when the fetch began. It
   * is declined if the peer's own fetch of the key began too early.
   */
  SECOND_ASK,

  /** An ask for what a hint named. It is answered from memory only. */
  PULL,

  /**
   * Has an ask's id (8), perhaps {@linkplain DropNews#writeProof a proof}, perhaps {@linkplain
   * PeerClock a stamp}, and then {@link Outcome}s. It is sent at once, even if it is empty, and
   * says that the keys which it leaves out are being fetched.
   */
  REPLY,

  /**
   * Has an ask's id (8), how much of the sender's wait was for the backend (8), perhaps a proof,
   * and the outcome of one key that was fetched. It may overtake the reply.
   */
  FETCHED,

  /**
   * Names entries that the receiver should hold: for each a backend, a key, a size (4) and uses
   * (2).
   */
  HINT,

  /** A hint that must be answered with a pull, however empty, before the next is sent. */
  TRANSFER,

  /**
   * Has a backend that the sender has spot-checked, whether the feed has been caught (1) and, if
   * so, how long its verdict has left to run, or minus how long ago it ended (8), and the verdict's
   * mark (8).
   */
  SPOT_CHECK,

  /** Offers or carries drops, as {@link DropNews} says. */
  DROP,

  /** Answers such a frame. */
  DROPS_HEARD;

  private static final MessageKind[] ALL = values();

  public static MessageKind of(byte code) {
    if (code < 0 || code >= ALL.length) {
      throw new IllegalArgumentException("there is no peer message of kind " + code);
    }
    return ALL[code];
  }

  @SuppressWarnings("EnumOrdinal") // A change of order is a new peer format.
  byte code() {
    return (byte) ordinal();
  }

  /** Returns whether it answers a frame. */
  public boolean isAnswer() {
    return this == PONG || this == REPLY || this == FETCHED || this == DROPS_HEARD;
  }
}
