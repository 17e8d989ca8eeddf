package io.tailblame.lab.traces;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailblame.lab.traffic.JsonLines;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a file of OTLP's JSON, as the collector's file exporter writes it. */
final class SpanReader {
  private static final int MAX_SPANS = 20_000_000;
  private static final Set<String> SERVER = Set.of("2", "SPAN_KIND_SERVER");
  private static final Set<String> CLIENT = Set.of("3", "SPAN_KIND_CLIENT");

  /**
   * What matters of a span.
   *
   * @param instance the process that made it
   * @param pageKind the kind of page that it names, or an empty string
   */
  record TracedSpan(
      String parentId,
      String instance,
      boolean isRequest,
      String pageKind,
      long startNanos,
      long endNanos,
      @Nullable TracedCall call) {}

  private final JsonLines lines;
  private final Map<String, TracedSpan> spans = new LinkedHashMap<>();

  SpanReader(Path file) {
    lines = new JsonLines(file);
  }

  /** Returns the spans by their ids, or null if the file begins with something else. */
  @Nullable Map<String, TracedSpan> read() {
    return lines.readWhile(this::take) && !spans.isEmpty() ? spans : null;
  }

  private boolean take(JsonNode export) {
    if (export.has("lookups")) {
      return false;
    }
    for (JsonNode resource : export.path("resourceSpans")) {
      Map<String, String> about = attributesOf(resource.path("resource"));
      String instance =
          Stream.of("service.name", "service.instance.id", "host.name")
              .map(about::get)
              .collect(Collectors.joining("/"));
      for (JsonNode scope : resource.path("scopeSpans")) {
        scope.path("spans").forEach(span -> add(span, instance));
      }
    }
    return true;
  }

  private void add(JsonNode span, String instance) {
    if (spans.size() == MAX_SPANS) {
      throw lines.error("the file is over the limit of " + MAX_SPANS + " spans; cut it here");
    }
    long startNanos = span.path("startTimeUnixNano").asLong();
    long endNanos = span.path("endTimeUnixNano").asLong();
    if (startNanos <= 0 || endNanos <= 0 || !span.hasNonNull("spanId")) {
      throw lines.error("a span needs spanId, startTimeUnixNano and endTimeUnixNano");
    }
    if (endNanos < startNanos) {
      throw lines.error("a span ends before it starts; remove it");
    }
    String trace = span.path("traceId").asText() + '/';
    String kind = span.path("kind").asText();
    SortedMap<String, String> attributes = attributesOf(span);
    spans.put(
        trace + span.get("spanId").asText(),
        new TracedSpan(
            trace + span.path("parentSpanId").asText(),
            instance,
            SERVER.contains(kind),
            TracedCall.spelledForScenario(attributes.getOrDefault("page.kind", "").strip()),
            startNanos,
            endNanos,
            TracedCall.of(attributes, CLIENT.contains(kind))));
  }

  /** Takes each value as text, and the first of a list. */
  private static SortedMap<String, String> attributesOf(JsonNode owner) {
    SortedMap<String, String> attributes = new TreeMap<>();
    for (JsonNode attribute : owner.path("attributes")) {
      JsonNode typed = attribute.path("value");
      for (JsonNode value : typed.has("arrayValue") ? typed.at("/arrayValue/values/0") : typed) {
        attributes.put(attribute.path("key").asText(), value.asText());
      }
    }
    return attributes;
  }
}
