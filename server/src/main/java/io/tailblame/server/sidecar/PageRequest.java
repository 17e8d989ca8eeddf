package io.tailblame.server.sidecar;

import io.tailblame.data.TraceParent;
import org.jspecify.annotations.Nullable;

/** What a client asks of one round of lookups. It is read only while the round is started. */
public interface PageRequest extends Keys {
  /** Returns the kind of page that it names, if any. */
  @Nullable String kind();

  /** Returns whether it skips every cache. */
  boolean fresh();

  /** Returns whether its reply can say that a key was left out. If not, it needs every key. */
  boolean mayBeThin();

  /** Returns whether each key's outcome is sent as soon as it is known. */
  default boolean streams() {
    return false;
  }

  /** Returns a deadline that applies where it is shorter than the usual one, or 0. */
  default long deadlineNanos() {
    return 0;
  }

  default @Nullable TraceParent traceParent() {
    return null;
  }
}
