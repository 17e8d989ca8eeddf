package io.tailblame.server.config;

/** A mistake in a file or a flag. The message says where it is and how to fix it. */
public final class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }
}
