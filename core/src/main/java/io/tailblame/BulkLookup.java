package io.tailblame;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Many keys of one backend, looked up in passes so that their waits on memory overlap. */
final class BulkLookup<V> {
  private final BackendCache<V> from;
  private final String[] texts;
  private final Key[] keys;
  private final @Nullable Value[] hits;
  private final List<Miss> misses = new ArrayList<>();

  BulkLookup(BackendCache<V> from, Collection<String> keys) {
    this.from = from;
    this.texts = keys.toArray(new String[0]);
    this.keys = new Key[texts.length];
    this.hits = new Value[texts.length];
    for (int i = 0; i < texts.length; i++) {
      this.keys[i] = TextKeys.toKey(texts[i]);
    }
  }

  /** Makes the lookups, and returns those that missed. */
  List<Miss> start(Round round) {
    HeapSink sink = new HeapSink();
    Backend[] backends = new Backend[keys.length];
    Backend backend = from.backend();
    Arrays.fill(backends, backend);
    from.cache.engine().warm(backends, keys, keys.length);
    for (int i = 0; i < keys.length; i++) {
      Miss miss = round.lookup(backend, keys[i], sink);
      if (miss == null) {
        hits[i] = sink.value();
      } else {
        misses.add(miss);
      }
    }
    return misses;
  }

  /** Decodes the values, once every miss has ended. */
  Map<String, V> values() {
    Map<String, V> values = new LinkedHashMap<>(2 * texts.length);
    Iterator<Miss> missed = misses.iterator();
    for (int i = 0; i < texts.length; i++) {
      Value hit = hits[i];
      Optional<V> value = hit == null ? from.decode(missed.next()) : from.decode(hit);
      if (value.isPresent()) {
        values.put(texts[i], value.get());
      }
    }
    return values;
  }

  /** Does the same for a lookup whose keys may be left out. Each miss passes the function. */
  Map<String, Part<V>> parts(UnaryOperator<Part<V>> ofMiss) {
    Map<String, Part<V>> parts = new LinkedHashMap<>(2 * texts.length);
    Iterator<Miss> missed = misses.iterator();
    for (int i = 0; i < texts.length; i++) {
      Value hit = hits[i];
      parts.put(
          texts[i],
          hit == null
              ? ofMiss.apply(from.decodePart(missed.next()))
              : Part.answered(from.decode(hit)));
    }
    return parts;
  }
}
