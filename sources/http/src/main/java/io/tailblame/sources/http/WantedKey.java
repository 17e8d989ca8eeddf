package io.tailblame.sources.http;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.Job.Item;
import java.util.Map;

/**
 * A key to fetch.
 *
 * @param item where its answer goes
 * @param parts the text for each placeholder's name
 */
record WantedKey(Item item, Map<String, String> parts) {
  String text() {
    return part(Placeholder.KEY);
  }

  String part(String name) {
    return requireNonNull(parts.get(name));
  }
}
