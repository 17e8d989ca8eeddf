package io.tailblame.sources.redis;

import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;

/** What Redis's error replies mean for a fetch. */
final class Errors {
  static final String ANSWERED = "Redis answered: ";

  private Errors() {}

  static Refusal refusalFor(RuntimeException error) {
    String message = String.valueOf(error.getMessage());
    Fault fault =
        switch (message.split(" ", 2)[0]) {
          case "BUSY", "LOADING" -> Fault.OVERLOAD;
          case "NOAUTH", "MASTERDOWN", "CLUSTERDOWN" -> Fault.UNREACHED;
          default -> Fault.KEY;
        };
    return new Refusal(fault, ANSWERED + message);
  }
}
