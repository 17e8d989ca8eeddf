package io.tailblame.sources.templates;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the fields around a reply's items say of the items that it lacks. JSON and Protobuf are both
 * told to it field by field, so they are judged alike. For one thread at a time.
 *
 * <p>Services agree on no names for these, so the usual ones are listed. Names and statuses are
 * compared in lower case, with only their letters and digits. Any other field may be an error in
 * words that are not listed, so it leaves the reply {@linkplain #isUnderstood not understood}.
 */
public final class ReplySigns {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}0-9-]|-(?!\\d)");
  private static final Pattern ERRORS =
      Pattern.compile(
          "err(or.*|msg|no|code)?|fail(ed|ure)?s?|timedout|incomplete.*|(is)?partial.*");
  private static final Pattern SUCCESS = Pattern.compile("(is)?(ok|success|complete)");
  private static final Pattern MORE =
      Pattern.compile(
          "(odata)?next(page|cursor|token|link|url|uri|offset|marker)*|has(more|next).*|more"
              + "|(is)?truncated|unprocessed.*|continuation.*");
  private static final Pattern COUNT = Pattern.compile("total(count|size)?|count");
  private static final Pattern STATUS = Pattern.compile("(status|result|ret)?code|status");
  private static final Pattern GOOD_STATUS =
      Pattern.compile(
          "2\\d\\d|0+|true|ok|succe.*|complete.?|done|empty|(zero|no)results?|(not)?found");

  /** HTTP's and gRPC's codes of errors, negative numbers, and names that hold a word for one. */
  private static final Pattern BAD_STATUS =
      Pattern.compile("[45]\\d\\d|[2-9]|1[0-6]|-\\d+|.*((?<!no)error|fail|partial|unavailable).*");

  private static final int MAX_STATUSES = 64;

  /**
   * The value of a field that may be the reply's status.
   *
   * @param place a hash of the path to the field
   */
  record Status(int place, String word) {
    boolean isGood() {
      return GOOD_STATUS.matcher(word).matches();
    }

    boolean isBad() {
      return BAD_STATUS.matcher(word).matches();
    }
  }

  /** A field that is made of others, and how many fields were filled before it. */
  private record Parent(String name, int place, int filledBefore) {}

  private final Deque<Parent> parents = new ArrayDeque<>();
  private final List<Status> statuses = new ArrayList<>();
  private int filled;
  private boolean hasErrors;
  private boolean hasMore;
  private boolean isUnderstood = true;

  /** Notes a string, number or boolean. Returns whether it is other than false, zero or empty. */
  public boolean noteScalar(String name, String text) {
    if (text.isEmpty()) {
      return false;
    }
    String field = plain(name);
    String word = plain(text);
    boolean isNo = word.equals("false") || word.equals("0");
    if (STATUS.matcher(field).matches()) {
      hasErrors |= word.equals("false");
      noteStatus(name, word);
    } else if (SUCCESS.matcher(field).matches()) {
      hasErrors |= isNo;
      noteStatus(name, word.equals("1") ? "true" : word);
    } else {
      isUnderstood &=
          isNo && Stream.of(ERRORS, MORE, COUNT).anyMatch(names -> names.matcher(field).matches());
    }
    if (!isNo) {
      noteFilled(name);
    }
    return !isNo;
  }

  private void noteStatus(String name, String word) {
    Status status = new Status(placeOf(name), word);
    hasErrors |= ERRORS.matcher(word).matches();
    isUnderstood &= status.isGood();
    if (statuses.size() < MAX_STATUSES) {
      statuses.add(status);
    }
  }

  /** Notes a field that holds something which is not looked into, such as a list. */
  public void noteOpaque(String name) {
    isUnderstood = false;
    noteFilled(name);
  }

  /** Starts a field that is made of the fields which are noted until {@link #leave}. */
  public void enter(String name) {
    parents.push(new Parent(name, placeOf(name), filled));
  }

  /** Ends such a field. Returns whether it holds more than falses, zeroes and empty strings. */
  public boolean leave() {
    Parent left = parents.pop();
    boolean isFilled = filled > left.filledBefore();
    if (isFilled) {
      noteFilled(left.name());
    }
    return isFilled;
  }

  private int placeOf(String name) {
    return 31 * (parents.isEmpty() ? 0 : parents.element().place()) + name.hashCode();
  }

  private void noteFilled(String name) {
    filled++;
    String field = plain(name);
    hasErrors |= ERRORS.matcher(field).matches();
    hasMore |= MORE.matcher(field).matches();
  }

  private static String plain(String text) {
    String start = text.substring(0, Math.min(text.length(), 100));
    return PUNCTUATION.matcher(start.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  public boolean hasErrors() {
    return hasErrors;
  }

  /** Returns whether the reply says that it has left items out. */
  boolean hasMore() {
    return hasMore;
  }

  /** Returns whether every field beside the items has a known meaning. */
  boolean isUnderstood() {
    return isUnderstood;
  }

  List<Status> statuses() {
    return statuses;
  }
}
