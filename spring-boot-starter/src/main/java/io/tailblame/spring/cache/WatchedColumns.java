package io.tailblame.spring.cache;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The triggers that caches ask for. A table has one trigger, whose row holds every column that any
 * cache watches: <code>&#64;products;17;sku17</code>.
 */
final class WatchedColumns {
  private static final String ANY_ROW = "*";
  private static final String SEPARATOR = ";";

  private final CacheableProperties properties;
  private final Map<String, List<String>> columns = new TreeMap<>();

  WatchedColumns(CacheableProperties properties) {
    this.properties = properties;
    properties.caches().values().forEach(cache -> cache.watch().forEach(this::add));
  }

  private void add(String table, String column) {
    List<String> known = columns.computeIfAbsent(table, unused -> new ArrayList<>());
    if (!column.strip().equals(ANY_ROW) && !known.contains(column.strip())) {
      known.add(column.strip());
      known.sort(null);
    }
  }

  /** Returns the key that each table's trigger writes. */
  Map<String, String> templates() {
    Map<String, String> templates = new TreeMap<>();
    columns.forEach(
        (table, names) ->
            templates.put(
                table,
                names.stream()
                    .map(name -> "$" + name)
                    .collect(joining(SEPARATOR, markOf(table), ""))));
    return templates;
  }

  /** Returns whether the cache relies on a column to name its keys. */
  boolean namesKeysOf(String cache) {
    return properties.of(cache).watch().values().stream()
        .anyMatch(column -> !column.strip().equals(ANY_ROW));
  }

  /** Returns what a row changes in a cache, or null if it is from none of that cache's tables. */
  @Nullable String changeIn(String cache, String row) {
    for (var watch : properties.of(cache).watch().entrySet()) {
      String mark = markOf(watch.getKey());
      if (row.startsWith(mark)) {
        List<String> names = columns.getOrDefault(watch.getKey(), List.of());
        String[] values = row.substring(mark.length()).split(SEPARATOR, -1);
        int index = names.indexOf(watch.getValue().strip());
        return index < 0 || values.length != names.size()
            ? CacheKey.EVERY_KEY
            : CacheKey.groupOf(values[index]);
      }
    }
    return null;
  }

  private static String markOf(String table) {
    return "@" + table + SEPARATOR;
  }
}
