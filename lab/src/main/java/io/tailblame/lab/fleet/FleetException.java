package io.tailblame.lab.fleet;

/** The fleet did not start, or one of its processes died. The message is for the user. */
public final class FleetException extends RuntimeException {
  public FleetException(String message) {
    super(message);
  }
}
