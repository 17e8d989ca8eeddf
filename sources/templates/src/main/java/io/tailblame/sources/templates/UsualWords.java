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
  /** A key that is only such a word cannot be told from the name of a field. */
  ONLY_ABSENCE("missing|notfound|absent|unknown|invalid|deleted|removed"),
  /** Names a field for items that once existed. No outage is reported in such a field. */
  WITHDRAWN("(discontinued|deleted|removed)(items|products|records)?"),
  /** Says that no key exists, and nothing else. */
  NO_ITEMS(
      "(no(matching)?(items?|results?|records?|rows|entries|matches|data)|nothing)((was|were)?found)?"),

  // These are looked for among separate words.
  /** Parts of a service's data. Their numbers may equal keys, and they are hardly ever items. */
  SHARDS("shard|partition|replica"),
  /** What is missing or unknown when a service is failing, though its keys exist. */
  MACHINERY(
      SHARDS.pattern
          + "|cluster|(?<!ob|pre)server|service|upstream|backend|endpoint|database|quorum|credential"
          + "|\\b((data|name)?node|(local|db|v)?host(name)?|route|(dis|re)?connect(ion|ed|ing)?|socket"
          + "|dns|table(space)?|column|index|indices|leader|token|certificate|exception)(e?s)?\\b"),
  /** Where a key was looked for, which is not what is missing. */
  SEARCHED("\\b(not|found|exists?|missing) (in|from) (\\w+ ){0,2}?(database|table|index)\\b"),
  /** In a name, says what kind of key a field lists. */
  KIND_OF_KEY("\\bservice ids\\b"),
  /** What goes wrong with machinery. */
  OUTAGE(
      "shard|upstream|quorum|\\b(errors?|fail(s|ed|ing|ures?)?|unavailable|degraded|unreachable"
          + "|time(d )?out|refused|reset|closed|lost|denied|expired|offline|overloaded|busy|down"
          + "|unhealthy|cannot|unable|could not|not (available|respond\\w*|ready|connected)"
          + "|(no|no such|unknown) (host|leader|connection|response|route)|invalid (credentials?|token))\\b");

  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}0-9-]|-(?!\\d)");
  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");
  private static final int MAX_CHARS = 100;

  private final Pattern pattern;

  UsualWords(String regex) {
    pattern = Pattern.compile(regex);
  }

  /** Takes a {@link #plain} word. */
  boolean has(String word) {
    return pattern.matcher(word).matches();
  }

  /** Takes {@link #separate} words. */
  boolean isAmong(String words) {
    return pattern.matcher(words).find();
  }

  String removeFrom(String words) {
    return pattern.matcher(words).replaceAll("");
  }

  /** Returns the words of a text or of a name in camel case, in lower case with spaces between. */
  static String separate(String text) {
    return BETWEEN_WORDS.matcher(text).replaceAll(" ").toLowerCase(Locale.ROOT);
  }

  /** Returns the start of a text in lower case, with only its letters and digits. */
  static String plain(String text) {
    return wholePlain(text.substring(0, Math.min(text.length(), MAX_CHARS)));
  }

  static String wholePlain(String text) {
    return PUNCTUATION.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }
}
