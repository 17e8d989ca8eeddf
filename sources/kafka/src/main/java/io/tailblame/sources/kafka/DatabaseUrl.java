package io.tailblame.sources.kafka;

import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.UncachedNames;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JDBC URL whose hosts' names may move. Any thread may call it. */
final class DatabaseUrl {
  private static final Pattern HOST = Pattern.compile("(?<=//|,)[\\w.-]+");

  private final String start;
  private final String rest;
  private final NameWatch names;

  DatabaseUrl(String url, NameWatch.Resolver resolver) {
    rest = url.replaceFirst("^.*?//[^/?]*", "");
    start = url.substring(0, url.length() - rest.length());
    names =
        new NameWatch(
            resolver, HOST.matcher(start).results().map(MatchResult::group).toArray(String[]::new));
  }

  /**
   * Spells each name as it was last {@linkplain UncachedNames looked up}, so that the driver finds
   * the same addresses. A check of a certificate ignores the capitals.
   */
  String toDial() throws Refusal {
    StringBuilder url = new StringBuilder();
    Matcher host = HOST.matcher(start);
    while (host.find()) {
      host.appendReplacement(url, names.requireSpelling(host.group()));
    }
    return host.appendTail(url) + rest;
  }
}
