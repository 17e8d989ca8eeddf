package io.tailblame.lab.traces;

import io.tailblame.data.Value;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one span says of a call to a backend, by OpenTelemetry's conventions, old and new.
 *
 * @param key is empty unless it is a read
 * @param sizeBytes is 0 if the span does not say
 */
record TracedCall(String backend, Purpose purpose, String key, int sizeBytes) {
  /** What a call did. */
  enum Purpose {
    FETCH,
    /**
     * A lookup that the app's present cache answered, which says nothing of the backend's speed.
     */
    HIT,
    WRITE,
    /** A call that cannot be told from others, and so cannot be replayed. */
    NO_KEY
  }

  /** This leaves room for a hash. */
  private static final int MAX_NAME_CHARS = 55;

  private static final Set<String> READS = Set.of("GET", "HGET", "HGETALL", "MGET", "SELECT");
  private static final Set<String> WRITES =
      Set.of("PUT", "PATCH", "DELETE", "SET", "HSET", "DEL", "INSERT", "UPDATE");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\?|\\$\\d");
  private static final Pattern NOT_IN_NAMES = Pattern.compile("^[^a-z0-9]+|[^a-z0-9._-]");

  /** Returns null for a span that is neither a client's call nor a cache's lookup. */
  static @Nullable TracedCall of(SortedMap<String, String> attributes, boolean byClient) {
    String cacheKey = first(attributes, "cache.key");
    if (cacheKey.isEmpty() && !byClient) {
      return null;
    }
    String query = first(attributes, "db.query.text", "db.statement").strip();
    String verb =
        query.isEmpty()
            ? first(attributes, "http.request.method", "http.method")
            : query.split("\\s", 2)[0].toUpperCase(Locale.ROOT);
    String key = cacheKey.isEmpty() && READS.contains(verb) ? keyOf(query, attributes) : cacheKey;
    Purpose purpose;
    if (key.isEmpty()) {
      purpose = WRITES.contains(verb) ? Purpose.WRITE : Purpose.NO_KEY;
    } else {
      purpose = first(attributes, "cache.hit").equals("true") ? Purpose.HIT : Purpose.FETCH;
    }
    return new TracedCall(backendOf(attributes), purpose, key, sizeOf(attributes));
  }

  private static String keyOf(String query, SortedMap<String, String> attributes) {
    if (query.isEmpty()) {
      return first(attributes, "url.full", "http.url");
    }
    var parameters = attributes.subMap("db.query.parameter.", "db.query.parameter/");
    return parameters.isEmpty() && PLACEHOLDER.matcher(query).find() ? "" : query + parameters;
  }

  private static String backendOf(SortedMap<String, String> attributes) {
    String name =
        first(
            attributes,
            "cache.name",
            "db.collection.name",
            "db.sql.table",
            "peer.service",
            "rpc.service",
            "server.address",
            "net.peer.name");
    return name.isEmpty() ? "unnamed" : spelledForScenario(name);
  }

  /** A name that has to be changed ends in its hash, so that it stays apart from similar names. */
  static String spelledForScenario(String given) {
    String name = given.toLowerCase(Locale.ROOT);
    String kept = NOT_IN_NAMES.matcher(name).replaceAll("");
    kept = kept.substring(0, Math.min(kept.length(), MAX_NAME_CHARS));
    return kept.equals(name)
        ? name
        : "%s-%08x".formatted(kept.isEmpty() ? "backend" : kept, name.hashCode());
  }

  private static int sizeOf(SortedMap<String, String> attributes) {
    String size =
        first(
            attributes,
            "cache.item_size",
            "http.response.body.size",
            "http.response.header.content-length",
            "http.response_content_length");
    return size.matches("\\d{1,9}") ? Math.min(Integer.parseInt(size), Value.MAX_BYTES) : 0;
  }

  private static String first(Map<String, String> attributes, String... names) {
    return Stream.of(names).map(attributes::get).filter(Objects::nonNull).findFirst().orElse("");
  }
}
