package io.tailblame.sources.http;

import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.WantedKey;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Text with placeholders.
 *
 * @param around the text before, between and after them
 */
record TextTemplate(List<String> around, List<Placeholder> places) {
  static TextTemplate of(String template) {
    return new TextTemplate(Placeholder.textAround(template), Placeholder.allIn(template));
  }

  /** Returns the text for keys that differ only in their listed parts. */
  String fill(List<WantedKey> keys, UnaryOperator<String> escape, String separator) {
    StringBuilder text = new StringBuilder(around.get(0));
    for (int i = 0; i < places.size(); i++) {
      Placeholder place = places.get(i);
      for (int k = 0; k < (place.listed() ? keys.size() : 1); k++) {
        text.append(k == 0 ? "" : separator).append(escape.apply(keys.get(k).part(place.name())));
      }
      text.append(around.get(i + 1));
    }
    return text.toString();
  }
}
