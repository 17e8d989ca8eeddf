package io.tailblame.sources.templates;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A place for the key, or a part of it, in a template.
 *
 * @param listed whether it is written {@code {name...}}, and stands for all the keys of a batch
 */
public record Placeholder(String name, boolean listed) {
  /** The name of the whole key. */
  public static final String KEY = "key";

  public static final Pattern FORM = Pattern.compile("\\{([A-Za-z_]\\w*)(\\.\\.\\.)?}");

  static Placeholder of(MatchResult match) {
    return new Placeholder(match.group(1), match.group(2) != null);
  }

  public static List<Placeholder> allIn(String template) {
    return FORM.matcher(template).results().map(Placeholder::of).toList();
  }

  /** Returns the text before, between and after the placeholders. */
  public static List<String> textAround(String template) {
    return List.of(FORM.split(template, -1));
  }

  @Override
  public String toString() {
    return "{" + name + (listed ? "...}" : "}");
  }
}
