package io.tailblame.server.resp;

/** Input after which the start of the next request cannot be found, so the connection must end. */
final class ProtocolException extends Exception {
  ProtocolException(String message) {
    super(message, null, false, false);
  }
}
