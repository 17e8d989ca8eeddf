package io.tailblame.sources.testkit;

/**
 * A real backend that the contract tests can write to. Each test needs one that is new or empty.
 * Keys are small whole numbers, and values are text.
 */
public interface WritableBackend {
  /** Returns once the backend has acknowledged the write. */
  void write(String key, String value);

  /** Returns once the backend has acknowledged the deletion. */
  void delete(String key);

  /** Kills the backend. */
  void stop();
}
