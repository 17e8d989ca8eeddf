package io.tailblame.sources.http;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.WantedKey;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A header's value with placeholders, which no key can break out of. Safe to share among threads.
 *
 * <p>Each header has a syntax of its own, so no escaping suits them all. Beside fixed text, a part
 * of a key may hold only characters that separate nothing there.
 */
final class HeaderTemplate {
  /** Ids often hold these. They are allowed unless the template has one next to a placeholder. */
  private static final String MILD_PUNCTUATION = ":@/+~";

  private final TextTemplate text;
  private final Pattern allowed;
  private final String rule;

  HeaderTemplate(String template) {
    text = TextTemplate.of(template);
    if (Placeholder.FORM.matcher(template).matches()) {
      allowed = Pattern.compile("(?!\\s)[\\t\\x20-\\x7e]*(?<!\\s)");
      rule = "be printable ASCII with no space at either end";
    } else {
      String marks =
          MILD_PUNCTUATION
              .chars()
              .mapToObj(Character::toString)
              .filter(mark -> !template.contains(mark + "{") && !template.contains("}" + mark))
              .collect(joining("", "-_.", ""));
      allowed = Pattern.compile("(?!\\.+\\z)[" + marks + "A-Za-z0-9]*");
      rule = "be a name made of letters, digits and " + marks;
    }
  }

  List<Placeholder> places() {
    return text.places();
  }

  /** Refuses a key that this template cannot carry. */
  void check(WantedKey key) throws Refusal {
    for (Placeholder place : text.places()) {
      if (!allowed.matcher(key.part(place.name())).matches()) {
        throw new Refusal(place + " goes in a header, so it must " + rule);
      }
    }
  }

  /** Returns the value for keys that have passed {@link #check}. */
  String fill(List<WantedKey> keys) {
    return text.fill(keys, part -> part, "");
  }
}
