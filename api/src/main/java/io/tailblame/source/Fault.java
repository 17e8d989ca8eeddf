package io.tailblame.source;

/** Why a fetch gave no value. The cache learns something different from each. */
public enum Fault {
  /**
   * An error that says nothing about load or about the way to the backend, such as a status of 400
   * or 500, a row that cannot be read, or a loader's exception.
   */
  KEY,
  /** The backend had no room or time for the fetch, as with a status of 429 or 503. */
  OVERLOAD,
  /**
   * The fetch never got to the backend: this server could not connect or log in. Another server may
   * do better, so a peer that was waiting for the key fetches it for itself.
   */
  UNREACHED,
  /**
   * A gateway answered that it got no answer, as with a status of 502. The backend behind it may be
   * at work on the key, so the key is not fetched again until this fetch's lifetime ends.
   */
  GATEWAY
}
