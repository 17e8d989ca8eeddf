package io.tailblame.sources.templates;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Words that many services use around their items. A service's {@linkplain ReplyHabits own habits}
 * come first. These are for an error that comes with a full reply, for a service that has sent no
 * full reply yet, and to tell which changes of habit are harmless.
 */
enum UsualWords {
  // Names of fields.
  ERRORS("err(or.*|msg|no|code)?|fail(ed|ure)?s?|timedout|incomplete.*|(is)?partial.*"),
  SUCCESS("(is)?(ok|success|complete)"),
  MORE(
      "(odata)?next(page|cursor|token|link|url|uri|offset|marker)*|has(more|next).*|more"
          + "|(is)?truncated|unprocessed.*|continuation.*"),
  COUNT("total(count|size)?|count"),
  STATUS("(status|result|ret)?code|status"),
  /** What the reply cost the service, which may be more for a key that it lacks. */
  EFFORT(".*(took|elapsed|duration|latency|cache).*|.*time(ms)?"),

  // Values, and some names too.
  NO("false|0"),
  /** What a field for errors says when there is none. */
  ALL_WELL("false|0+|200|ok|success(ful)?|succeeded|none|null|noerrors?"),
  GOOD_STATUS(
      "2\\d\\d|0+|true|(status|result|code)*"
          + "(ok|succe.*|complete.?|done|empty|(zero|no)results?|(not)?found)"),
  ALARMING(
      ".*((?<!no|notfound)error|fail(?!over|safe|fast)|(?<!allow)partial|unavailable|degraded).*"),
  /** A key that is only such a word cannot be told from the service's own report. */
  ONLY_ALARMING("errors?|fail(ed|ure)?s?|partial|unavailable|degraded"),
  /** HTTP's and gRPC's codes of errors but "not found", negative numbers, and words for errors. */
  BAD_STATUS("(?!404)[45]\\d\\d|[2-46-9]|1[0-6]|-\\d+|" + ALARMING.pattern),
  /** An enum's first value, such as {@code ERROR_NONE}, may hold a word for an error too. */
  NO_ERROR("no.*|.*(none|ok|success|unspecified|unset|unknown)"),
  /** Says that some keys do not exist. */
  ABSENCE(
      ".*(found|miss(?!ion)|absent|unknown|exist|nosuch|match|invalid|deleted|removed|unrecogni"
          + "|discontinued|unresolved).*"),
  /** Says so even if it names no key. */
  PLAIN_ABSENCE("404|.*(found|no?texist|nosuch|nomatch).*"),
  /** What is missing or unknown when a service is failing, though its keys exist. */
  MACHINERY(
      ".*(shard|partition|replica|cluster|node|host|server|service|upstream|backend|endpoint|route"
          + "|connect|socket|dns|database|table|column|index|leader|quorum|credential|token|certificate|exception).*"),
  /** Says that no key exists, and nothing else. */
  NO_ITEMS(
      "(no(matching)?(items?|results?|records?|rows|entries|matches|data)|nothing)((was|were)?found)?");

  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}0-9-]|-(?!\\d)");
  private static final int MAX_CHARS = 100;

  private final Pattern pattern;

  UsualWords(String regex) {
    pattern = Pattern.compile(regex);
  }

  /** Takes a {@link #plain} word. */
  boolean has(String word) {
    return pattern.matcher(word).matches();
  }

  /** Returns the start of a text in lower case, with only its letters and digits. */
  static String plain(String text) {
    return wholePlain(text.substring(0, Math.min(text.length(), MAX_CHARS)));
  }

  static String wholePlain(String text) {
    return PUNCTUATION.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
