package io.tailblame.server.sidecar;

/** Input after which the start of the next request cannot be found, so the connection must end. */
public final class ProtocolException extends Exception {
  public ProtocolException(String message) {
    super(message, null, false, false);
  }
}
