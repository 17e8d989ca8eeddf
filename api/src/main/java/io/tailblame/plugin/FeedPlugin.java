package io.tailblame.plugin;

/** A type of feed that can serve any source, found by {@link java.util.ServiceLoader}. */
public interface FeedPlugin {
  /** Returns what the {@code type} field of a backend's {@code feed} says to choose this type. */
  String name();

  /**
   * Reads and checks a backend's {@code feed} section, and opens nothing. A field that this does
   * not ask for is refused, apart from {@code type} and {@code route}.
   */
  ConfiguredFeed configure(Setting section);

  /** Does the same, for a feed that takes defaults from its backend's checked {@code source}. */
  default ConfiguredFeed configure(Setting section, String sourceType, Setting source) {
    return configure(section);
  }

  /** Returns the SQL that prepares a database for this feed, for {@code tailblame sql}, if any. */
  default String setupSql(Setting section) {
    return "";
  }
}
