package io.tailblame.source;

/**
 * How much a source can have at its backend at once. The cache sends it no more, and keeps the
 * other misses in its own queue, which puts the newest first under overload. A queue inside the
 * source would make every fetch late as soon as the backend fell behind.
 *
 * @param batches how many batches it can work on with none waiting: its threads or connections
 * @param keysPerBatch the most keys that one of them carries. It is 1 if each key needs its own.
 */
public record Concurrency(int batches, int keysPerBatch) {
  /** For a source in which no fetch waits for another. */
  public static final Concurrency UNLIMITED = ofBatches(Integer.MAX_VALUE);

  public Concurrency {
    if (batches < 1 || keysPerBatch < 1) {
      throw new IllegalArgumentException("a source must take at least one batch of one key");
    }
  }

  /** For a source that gives each key a thread or connection of its own, and has this many. */
  public static Concurrency ofKeys(int keys) {
    return new Concurrency(keys, 1);
  }

  /** For a source that gives each batch a thread or connection of its own, and has this many. */
  public static Concurrency ofBatches(int batches) {
    return new Concurrency(batches, Integer.MAX_VALUE);
  }
}
