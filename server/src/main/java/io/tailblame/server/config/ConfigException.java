package io.tailblame.server.config;

/** A mistake in a file or a flag. The message says where it is and how to fix it. */
public class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }

  /** A mistake that may only be in the stand-in for a variable. */
  static final class InStandIn extends ConfigException {
    InStandIn() {
      super("a variable is not set");
    }
  }
}
