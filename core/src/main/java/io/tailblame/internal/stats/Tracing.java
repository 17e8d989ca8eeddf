package io.tailblame.internal.stats;

import io.tailblame.data.TraceParent;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Where a server's spans go. Any thread may call it, and it must not block. */
public interface Tracing {
  /** Returns the calling thread's span, if its trace is being recorded. */
  @Nullable TraceParent current();

  /** Starts the span of a page that began this long ago. */
  OpenSpan page(TraceParent parent, long ageNanos);

  OpenSpan fetch(TraceParent parent, String backend, int keys);

  /** Returns a call that runs under this span. With none, the spans that it makes are dropped. */
  <T> Callable<T> under(@Nullable TraceParent span, Callable<T> call);

  /** A span that has yet to end. */
  interface OpenSpan {
    TraceParent id();

    /** Says what a page waited for longest: a backend's name, {@code (peers)} or {@code (app)}. */
    void heldUpBy(String cause);

    void failed();

    void end();
  }
}
