package io.tailblame.sources.http;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A place for the key, or a part of it, in a template.
 *
 * @param listed whether it is written {@code {name...}}, and stands for all the keys of a batch
 */
record Placeholder(String name, boolean listed) {
  /** The name of the whole key. */
  static final String KEY = "key";

  static final Pattern FORM = Pattern.compile("\\{([A-Za-z_]\\w*)(\\.\\.\\.)?}");

  static Placeholder of(MatchResult match) {
    return new Placeholder(match.group(1), match.group(2) != null);
  }

  static List<Placeholder> allIn(String template) {
    return FORM.matcher(template).results().map(Placeholder::of).toList();
  }

  /** Returns the text before, between and after the placeholders. */
  static List<String> textAround(String template) {
    return List.of(FORM.split(template, -1));
  }

  @Override
  public String toString() {
    return "{" + name + (listed ? "...}" : "}");
  }
}
