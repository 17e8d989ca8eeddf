package io.tailblame;

import org.jspecify.annotations.Nullable;

/**
 * A thread that runs loaders, and may not read a cache. A value built from a cached one could be 2
 * s old already, and its feed would then vouch for it for good.
 */
final class LoaderThread extends Thread {
  /** A lookup that was made on this kind of thread. */
  static final class NestedLookupException extends IllegalStateException {
    private NestedLookupException(String backend) {
      super(
          "a loader looked up backend %s, which would keep an old value for good; look both up from the page, or read that backend directly"
              .formatted(backend));
    }
  }

  private @Nullable NestedLookupException refused;

  LoaderThread(Runnable worker) {
    super(null, worker, "tailblame-loader", 0, /* inheritThreadLocals= */ false);
    setDaemon(true);
  }

  /** Throws if the caller is a loader. */
  static void refuseLookup(BackendCache<?> from) {
    if (Thread.currentThread() instanceof LoaderThread loader) {
      NestedLookupException refusal = new NestedLookupException(from.name());
      loader.refused = refusal;
      throw refusal;
    }
  }

  /** Returns and forgets this thread's last refusal, which the loader may have swallowed. */
  static @Nullable NestedLookupException takeRefusal() {
    LoaderThread loader = (LoaderThread) Thread.currentThread();
    NestedLookupException refusal = loader.refused;
    loader.refused = null;
    return refusal;
  }
}
