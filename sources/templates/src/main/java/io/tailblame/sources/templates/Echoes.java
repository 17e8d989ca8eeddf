package io.tailblame.sources.templates;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds a request's keys in the text of its reply, as in a link to that request. Immutable. */
final class Echoes {
  private static final Pattern LONE_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  /** The longest come first, since one key may hold another. */
  private final List<String> parts;

  Echoes(Stream<String> parts) {
    this.parts =
        parts.distinct().sorted(Comparator.comparingInt(String::length).reversed()).toList();
  }

  boolean isPart(String text) {
    return parts.contains(text);
  }

  /** Takes out each part that stands whole in the text, exactly as it was sent or URL-encoded. */
  String removeFrom(String text) {
    String rest = removeUnencoded(text);
    String decoded = URLDecoder.decode(LONE_PERCENT.matcher(rest).replaceAll("%25"), UTF_8);
    String restOfDecoded = decoded.equals(rest) ? decoded : removeUnencoded(decoded);
    return restOfDecoded.equals(decoded) ? rest : restOfDecoded;
  }

  private String removeUnencoded(String text) {
    StringBuilder rest = new StringBuilder(text);
    for (String part : parts) {
      for (int at = rest.indexOf(part);
          at >= 0 && !part.isEmpty();
          at = rest.indexOf(part, at + 1)) {
        if (!isInWord(rest, at - 1) && !isInWord(rest, at + part.length())) {
          rest.delete(at, at + part.length());
        }
      }
    }
    return rest.toString();
  }

  private static boolean isInWord(CharSequence text, int index) {
    return index >= 0 && index < text.length() && Character.isLetterOrDigit(text.charAt(index));
  }
}
