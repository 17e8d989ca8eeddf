package io.tailblame.server.config;

/**
 * A kind of backend that runs on the server's own {@linkplain Wiring#network links}, found by
 * {@link java.util.ServiceLoader}. Any other is better written as a {@link
 * io.tailblame.plugin.SourcePlugin}.
 */
public interface SourceType {
  /** Returns what a backend's {@code type} field says to choose this kind. */
  String name();

  /** Returns whether to suggest it when a file names no known type. A test's own kind is not. */
  default boolean suggested() {
    return true;
  }

  /**
   * Reads and checks a backend's {@code source} section, and opens nothing. A field that this does
   * not ask for is refused. Read a secret with {@link Field#text()}, which never quotes it.
   */
  Connector configure(Field source);
}
