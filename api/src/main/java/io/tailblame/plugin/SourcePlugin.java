package io.tailblame.plugin;

/** A type of source, found by {@link java.util.ServiceLoader}. */
public interface SourcePlugin {
  /** Returns what a backend's {@code type} field says to choose this type. */
  String name();

  /**
   * Reads and checks a backend's {@code source} section, and opens nothing. A field that this does
   * not ask for is refused.
   */
  ConfiguredSource configure(Setting section);

  /**
   * Returns the SQL that prepares a database for this source, for {@code tailblame sql}, if any.
   */
  default String setupSql(Setting section) {
    return "";
  }
}
