package io.tailblame.metrics;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.tailblame.data.TraceParent;
import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Tracing;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Gives a cache's pages and fetches spans in OpenTelemetry. It needs {@code opentelemetry-api}. */
public final class CacheTracing {
  private CacheTracing() {}

  /** Uses the global OpenTelemetry, which the Java agent sets. */
  public static void install(Engine engine) {
    install(engine, GlobalOpenTelemetry.get());
  }

  public static void install(Engine engine, OpenTelemetry telemetry) {
    Tracing tracing = new OtelTracing(telemetry.getTracer("io.tailblame"));
    loadClasses(tracing);
    engine.traceWith(tracing);
  }

  /**
   * The first span would stall an event loop for long enough that peers fetch its keys again. These
   * spans are never ended, so they are not exported.
   */
  private static void loadClasses(Tracing tracing) {
    Tracing.OpenSpan page = tracing.page(new TraceParent(1, 1, 1), 0);
    page.heldUpBy("warm-up");
    var unused = tracing.fetch(page.id(), "warm-up", 1).id().toString();
  }

  private static Context contextOf(TraceParent span, TraceFlags flags) {
    return Context.root()
        .with(
            Span.wrap(
                SpanContext.create(span.traceId(), span.spanId(), flags, TraceState.getDefault())));
  }

  private static TraceParent idOf(Span span) {
    return TraceParent.of(span.getSpanContext().getTraceId(), span.getSpanContext().getSpanId());
  }

  private record OtelTracing(Tracer tracer) implements Tracing {
    @Override
    public @Nullable TraceParent current() {
      Span span = Span.current();
      return span.getSpanContext().isSampled() ? idOf(span) : null;
    }

    @Override
    public OpenSpan page(TraceParent parent, long ageNanos) {
      return new OtelSpan(
          childOf(parent, "tailblame page")
              .setStartTimestamp(Instant.now().minusNanos(ageNanos))
              .startSpan());
    }

    @Override
    public OpenSpan fetch(TraceParent parent, String backend, int keys) {
      return new OtelSpan(
          childOf(parent, "fetch " + backend)
              .setSpanKind(SpanKind.CLIENT)
              .setAttribute("tailblame.backend", backend)
              .setAttribute("tailblame.keys", keys)
              .startSpan());
    }

    private SpanBuilder childOf(TraceParent parent, String name) {
      return tracer.spanBuilder(name).setParent(contextOf(parent, TraceFlags.getSampled()));
    }

    @Override
    public <T> Callable<T> under(@Nullable TraceParent span, Callable<T> call) {
      if (span != null) {
        return contextOf(span, TraceFlags.getSampled()).wrap(call);
      }
      ThreadLocalRandom random = ThreadLocalRandom.current();
      var unrecorded = new TraceParent(random.nextLong(), random.nextLong(), random.nextLong());
      return contextOf(unrecorded, TraceFlags.getDefault()).wrap(call);
    }
  }

  private record OtelSpan(Span span) implements Tracing.OpenSpan {
    @Override
    public TraceParent id() {
      return idOf(span);
    }

    @Override
    public void heldUpBy(String cause) {
      span.setAttribute("tailblame.held_up_by", cause);
    }

    @Override
    public void failed() {
      span.setStatus(StatusCode.ERROR);
    }

    @Override
    public void end() {
      span.end();
    }
  }
}
