package io.tailblame.sources.postgres;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a feed is asked to follow. The key columns are by table name, both as SQL would spell them.
 */
record Watch(String query, Map<String, String> keyColumns, String publication, Session session) {
  Watch {
    keyColumns = Collections.unmodifiableMap(new TreeMap<>(keyColumns));
  }
}
