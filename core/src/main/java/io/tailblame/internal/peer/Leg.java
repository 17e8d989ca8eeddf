package io.tailblame.internal.peer;

/**
 * How a search has reached a server, and so what that server may do if it lacks the key. Each leg
 * leads only to later ones, so servers that disagree about a key's homes cannot wait for each
 * other.
 */
enum Leg {
  /** The search began here. It may go to the key's home in this cell. */
  START,

  /** The server is asked as its cell's home. It may ask the fleet home. */
  HOME,

  /**
   * The server is asked as the fleet home or its stand-in. It may ask a better-ranked server, or a
   * witness.
   */
  FLEET,

  /** The server is asked as a witness. It may ask a better-ranked server, and never fetches. */
  WITNESS,

  /** The server asks nobody, and fetches. */
  LAST
}
