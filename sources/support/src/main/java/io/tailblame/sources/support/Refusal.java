package io.tailblame.sources.support;

import io.tailblame.source.Fault;

/**
 * A definite "no": the backend is not at work on what was asked. The message is shown to clients
 * and logged, so it holds no value and no secret.
 */
public final class Refusal extends Exception {
  private final Fault fault;

  /** Makes one that says nothing about the backend's load, or about the way to it. */
  public Refusal(String reason) {
    this(Fault.KEY, reason);
  }

  public Refusal(Fault fault, String reason) {
    super(reason, null, false, false);
    this.fault = fault;
  }

  public Fault fault() {
    return fault;
  }

  /** Returns one line that says why something failed. */
  public static String reasonFor(Throwable failure) {
    if (failure instanceof Refusal) {
      return String.valueOf(failure.getMessage());
    }
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String kind = cause.getClass().getSimpleName();
    String message = cause.getMessage();
    return message == null ? kind : kind + ": " + message.lines().findFirst().orElse("");
  }
}
