package io.tailblame.sources.http;

import static java.util.Objects.requireNonNullElse;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.HeaderValue;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The headers of all one pool's requests, some of which rotate. Any thread may call it. */
final class CommonHeaders {
  private final Map<AsciiString, HeaderValue> values = new LinkedHashMap<>();

  /** Takes the backend's own headers, which replace the usual ones. */
  CommonHeaders(Origin origin, Map<String, Supplier<String>> given) {
    Map<String, Supplier<String>> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    all.put("user-agent", () -> "tailblame");
    all.put("cache-control", () -> "no-cache");
    all.put("accept-encoding", () -> Codings.IDENTITY);
    all.putAll(given);
    add("Host", requireNonNullElse(all.remove("Host"), origin::authority));
    all.forEach(this::add);
  }

  private void add(String name, Supplier<String> value) {
    values.put(AsciiString.of(name), new HeaderValue(name, value));
  }

  void addTo(HttpHeaders headers) throws Refusal {
    for (Map.Entry<AsciiString, HeaderValue> each : values.entrySet()) {
      headers.add(each.getKey(), each.getValue().get());
    }
  }
}
