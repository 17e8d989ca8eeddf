package io.tailblame.sources.templates;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the fields around a reply's items say of the items that it lacks. For one thread at a time.
 *
 * <p>Services agree on no names for these, so the usual ones are listed. Names and statuses are
 * compared in lower case, with only their letters and digits.
 */
public final class ReplySigns {
  private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9-]|-(?!\\d)");
  private static final Pattern ERRORS =
      Pattern.compile(
          "err(or.*|msg|no|code)?|fail(ed|ure)?s?|timedout|incomplete.*|(is)?partial.*");
  private static final Pattern SUCCESS = Pattern.compile("(is)?(ok|success|complete)|status");
  private static final Pattern MORE =
      Pattern.compile(
          "(odata)?next(page|cursor|token|link|url|uri|offset|marker)*|has(more|next).*|more"
              + "|(is)?truncated|unprocessed.*|continuation.*");
  private static final Pattern PAGING =
      Pattern.compile("next|more|cursor|pag(e|in)|total|limit|link|meta");
  private static final Pattern STATUS = Pattern.compile("(status|result|ret)?code|status");
  private static final Pattern GOOD_STATUS =
      Pattern.compile(
          "2\\d\\d|0+|1|true|ok|succe.*|complete.?|done|empty|(zero|no)results?|(not)?found");

  private boolean hasErrors;
  private boolean hasMore;
  private boolean isPaged;
  private String unknownStatus = "";

  /**
   * Notes a field that holds more than nulls, falses, zeroes and empty strings.
   *
   * @param text its value, or null if that is made of others
   */
  public void noteFilled(String name, @Nullable String text) {
    String word = plain(name);
    hasErrors |= ERRORS.matcher(word).matches();
    hasMore |= MORE.matcher(word).matches();
    isPaged |= PAGING.matcher(word).find();
    if (text != null
        && STATUS.matcher(word).matches()
        && !GOOD_STATUS.matcher(plain(text)).matches()) {
      hasErrors |= ERRORS.matcher(plain(text)).matches();
      unknownStatus = text;
    }
  }

  /** Notes a field that is false. */
  public void noteFalse(String name) {
    hasErrors |= SUCCESS.matcher(plain(name)).matches();
  }

  private static String plain(String text) {
    return PUNCTUATION.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  public boolean hasErrors() {
    return hasErrors;
  }

  /** Returns whether the reply says that it has left items out. */
  boolean hasMore() {
    return hasMore;
  }

  /** Returns whether the service seems to answer a page at a time. */
  boolean isPaged() {
    return isPaged;
  }

  /** Returns a status that is none of the usual words for success, or else an empty string. */
  String unknownStatus() {
    return unknownStatus;
  }
}
