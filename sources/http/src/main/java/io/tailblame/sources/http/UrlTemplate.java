package io.tailblame.sources.http;

import io.tailblame.data.Key;
import io.tailblame.sources.support.KeyText;
import io.tailblame.sources.support.Refusal;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.UUID;
import java.util.regex.Pattern;

/** A URL with a place for the key, which no key can break out of. Safe to share among threads. */
final class UrlTemplate {
  private static final String PLACE = "{key}";
  private static final String NO_PLACE = "put " + PLACE + " in the URL's path or query";

  /** Proxies decode a path and then tidy it, so escaping does not protect an empty or dot part. */
  private static final Pattern MOVES_THE_PATH =
      Pattern.compile("(^|[/\\\\])(\\.{1,2}(;[^/\\\\]*)?)?(\\z|[/\\\\])");

  private final URI example;

  /** The path and query, cut at each place for the key. */
  private final String[] pieces;

  private final boolean inPath;

  UrlTemplate(String template) {
    if (!template.contains(PLACE)) {
      throw new IllegalArgumentException(NO_PLACE);
    }
    example = parse(template.replace(PLACE, "1"));
    URI other = parse(template.replace(PLACE, "2"));
    if (!example.getRawAuthority().equals(other.getRawAuthority())) {
      throw new IllegalArgumentException(NO_PLACE);
    }
    String mark = UUID.randomUUID().toString();
    pieces = Origin.target(parse(template.replace(PLACE, mark))).split(mark, -1);
    inPath = !example.getRawPath().equals(other.getRawPath());
  }

  /** Returns the URL of some key. */
  URI example() {
    return example;
  }

  /** Returns the key as text, if this template can carry it. */
  String check(Key key) throws Refusal {
    String text = KeyText.of(key);
    if (inPath && MOVES_THE_PATH.matcher(text).find()) {
      throw new Refusal("a key in a URL's path cannot have a part that is empty, . or ..");
    }
    return text;
  }

  /** Returns the path and query for a key that has passed {@link #check}. */
  String target(String key) {
    return String.join(Protocol.escape(key), pieces);
  }

  /** Its messages never repeat the URL, which may hold a token. */
  static URI parse(String url) {
    if (!url.startsWith("http://") && !url.startsWith("https://")) {
      throw new IllegalArgumentException(Origin.NO_HOST);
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
