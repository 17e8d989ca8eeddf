package io.tailblame.sources.http;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.WantedKey;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** A URL with placeholders, which no key can break out of. Safe to share among threads. */
final class UrlTemplate {
  static final String NO_PLACE = "put {key} in the URL's path or query";

  /** Proxies decode a path and then tidy it, so escaping does not protect an empty or dot part. */
  private static final Pattern MOVES_THE_PATH =
      Pattern.compile("(^|[/\\\\])(\\.{1,2}(;[^/\\\\]*)?)?(\\z|[/\\\\])");

  private final URI example;

  /** The path and query. */
  private final TextTemplate target;

  private final List<Placeholder> inPath;

  UrlTemplate(String template) {
    String mark = UUID.randomUUID().toString();
    String filled = Placeholder.FORM.matcher(template).replaceAll("1");
    if (filled.contains("{") || filled.contains("}")) {
      throw new IllegalArgumentException(
          "this is not a URL: write a placeholder as {key}, or as {key...} for a batch");
    }
    example = parse(filled);
    URI other = parse(Placeholder.FORM.matcher(template).replaceAll("2"));
    if (!example.getRawAuthority().equals(other.getRawAuthority())) {
      throw new IllegalArgumentException(NO_PLACE);
    }
    URI marked = parse(Placeholder.FORM.matcher(template).replaceAll(mark));
    List<Placeholder> places = Placeholder.allIn(template);
    target = new TextTemplate(List.of(Origin.target(marked).split(mark, -1)), places);
    inPath = places.subList(0, marked.getRawPath().split(mark, -1).length - 1);
  }

  /** Returns the URL of some key. */
  URI example() {
    return example;
  }

  List<Placeholder> places() {
    return target.places();
  }

  /** Refuses a key that this template cannot carry. */
  void check(WantedKey key) throws Refusal {
    for (Placeholder place : inPath) {
      if (MOVES_THE_PATH.matcher(key.part(place.name())).find()) {
        throw new Refusal("a key in a URL's path cannot have a part that is empty, . or ..");
      }
    }
  }

  /** Returns the path and query for keys that have passed {@link #check}. */
  String target(List<WantedKey> keys, String separator) {
    return target.fill(keys, Protocol::escape, separator);
  }

  /** Its messages never repeat the URL, which may hold a token. */
  static URI parse(String url) {
    if (!url.startsWith("http://") && !url.startsWith("https://")) {
      throw new IllegalArgumentException(Origin.NO_HOST);
    }
    if (url.codePoints().anyMatch(point -> Character.getType(point) == Character.FORMAT)) {
      throw new IllegalArgumentException("this URL has an invisible character; type it again");
    }
    URI parsed;
    try {
      parsed = new URI(url);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("this is not a URL: " + e.getReason());
    }
    if (String.valueOf(parsed.getRawAuthority()).contains("@") || parsed.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "leave user@ and #fragment out of the URL, and put any password in a header");
    }
    var unused = Origin.of(parsed);
    return URI.create(parsed.toASCIIString());
  }
}
