package io.tailblame.sources.templates;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.Job.Item;
import java.util.Map;

/**
 * A key to fetch.
 *
 * @param item where its answer goes
 * @param parts the text for each placeholder's name
 */
public record WantedKey(Item item, Map<String, String> parts) {
  public String text() {
    return part(Placeholder.KEY);
  }

  public String part(String name) {
    return requireNonNull(parts.get(name));
  }
}
