package io.tailblame.sources.templates;

import io.tailblame.sources.support.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** How a key is cut into named parts, as in {@code {sku}:{locale}}. Safe to share among threads. */
public final class KeyFormat {
  public static final KeyFormat WHOLE = new KeyFormat("{key}");

  private final String format;
  private final List<String> names;
  private final List<String> around;

  public KeyFormat(String format) {
    this.format = format;
    List<Placeholder> places = Placeholder.allIn(format);
    names = places.stream().map(Placeholder::name).toList();
    around = Placeholder.textAround(format);
    if (names.isEmpty() || places.stream().anyMatch(Placeholder::listed)) {
      throw new IllegalArgumentException("name the key's parts, as in {sku}:{locale}");
    }
    if (Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException("give each part of the key a name of its own");
    }
    if (names.contains(Placeholder.KEY) && !isWhole()) {
      throw new IllegalArgumentException("{key} is the whole key; give the part another name");
    }
    if (around.subList(1, names.size()).contains("")) {
      throw new IllegalArgumentException("put a separator between the parts, as in {sku}:{locale}");
    }
  }

  public boolean isWhole() {
    return format.equals("{key}");
  }

  List<String> names() {
    return names;
  }

  /**
   * Returns each part by its name, and the whole as {@code key}. A part ends where its separator
   * first appears, and the last part takes the rest.
   */
  public Map<String, String> split(String key) throws Refusal {
    if (isWhole()) {
      return Map.of(Placeholder.KEY, key);
    }
    String suffix = around.get(names.size());
    if (!key.startsWith(around.get(0)) || !key.endsWith(suffix)) {
      throw misfit();
    }
    Map<String, String> parts = new HashMap<>();
    parts.put(Placeholder.KEY, key);
    int from = around.get(0).length();
    for (int i = 0; i < names.size(); i++) {
      String after = around.get(i + 1);
      int to = i == names.size() - 1 ? key.length() - suffix.length() : key.indexOf(after, from);
      if (to <= from) {
        throw misfit();
      }
      parts.put(names.get(i), key.substring(from, to));
      from = to + after.length();
    }
    return parts;
  }

  private Refusal misfit() {
    return new Refusal("the key must have the form " + format + ", with no part empty");
  }

  @Override
  public String toString() {
    return format;
  }
}
