package io.tailblame.sources.templates;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the fields around a reply's items say of the items that it lacks. JSON and Protobuf are both
 * told to it field by field, so they are judged alike. For one thread at a time.
 *
 * <p>Services agree on no names for these, so {@link ReplyHabits} compares them with those of the
 * service's own successes. The usual words are listed too, for an error that comes with a success
 * and for a service that has had none yet. They are compared in lower case, with only their letters
 * and digits.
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
          "2\\d\\d|0+|true|(status|result|code)*"
              + "(ok|succe.*|complete.?|done|empty|(zero|no)results?|(not)?found)");

  private static final Pattern ALARMING =
      Pattern.compile(".*((?<!no)error|fail|partial|unavailable|degraded).*");

  /** A key that is only such a word cannot be told from the service's own report. */
  private static final Pattern ONLY_ALARMING =
      Pattern.compile("errors?|fail(ed|ure)?s?|partial|unavailable|degraded");

  /** What a link may spell otherwise than the key does. A comma stays, to keep keys apart. */
  private static final Pattern SPELLING = Pattern.compile("%\\p{XDigit}{2}|[^a-z0-9,]");

  /** HTTP's and gRPC's codes of errors but "not found", negative numbers, and words for errors. */
  private static final Pattern BAD_STATUS =
      Pattern.compile("(?!404)[45]\\d\\d|[2-46-9]|1[0-6]|-\\d+|" + ALARMING.pattern());

  /** An enum's first value, such as {@code ERROR_NONE}, may hold a word for an error too. */
  private static final Pattern NO_ERROR =
      Pattern.compile("no.*|.*(none|ok|success|unspecified|unset|unknown)");

  private static final int MAX_FIELDS = 128;
  private static final String OPAQUE = "[]";

  /**
   * The value of a field.
   *
   * @param isStatus whether it may be the reply's status, by its name or its type
   * @param isUsual whether most services would mean no harm by it
   * @param alarm its name and its whole value if either holds a word for an error, or else empty
   */
  record Field(String word, boolean isStatus, boolean isUsual, String alarm) {
    Field(String word, boolean isStatus, boolean isUsual) {
      this(word, isStatus, isUsual, "");
    }

    boolean isAlarming() {
      return !alarm.isEmpty();
    }

    /** A zero is as often a failure. */
    boolean saysSuccess() {
      return isStatus && !word.equals("0") && isGood(word);
    }

    boolean isOpaque() {
      return word.equals(OPAQUE);
    }
  }

  /** A field that is made of others, and how many fields were filled before it. */
  private record Parent(String name, int place, int filledBefore) {}

  private final Deque<Parent> parents = new ArrayDeque<>();

  /** By a hash of the path to each. */
  private final Map<Integer, Field> fields = new HashMap<>();

  private int filled;
  private boolean hasErrors;
  private boolean hasMore;
  private boolean hasBadStatus;
  private @Nullable String missingList;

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
      boolean isKnown =
          Stream.of(ERRORS, MORE, COUNT).anyMatch(names -> names.matcher(field).matches());
      boolean isUsual = isKnown && (isNo || COUNT.matcher(field).matches());
      boolean alarms = !isNo && (isAlarming(field) || isAlarming(word));
      keep(name, new Field(word, false, isUsual, alarms ? name + "," + text : ""));
    }
    if (!isNo) {
      noteFilled(name);
    }
    return !isNo;
  }

  /**
   * Notes an enum, which may be a status whatever its field is called.
   *
   * @param choices the names of all its values, of which the first is what an unset field has
   */
  public void noteEnum(String name, String value, List<String> choices) {
    String word = plain(value);
    boolean isUnset = value.equals(choices.get(0));
    boolean hasBetter = choices.stream().anyMatch(choice -> isGood(plain(choice)));
    boolean mayBeHarmless = isUnset || !STATUS.matcher(plain(name)).matches();
    boolean deniesError = isUnset && NO_ERROR.matcher(word).matches();
    hasBadStatus |= !deniesError && BAD_STATUS.matcher(word).matches();
    keep(name, new Field(word, true, isGood(word) || (mayBeHarmless && !hasBetter)));
    if (!isUnset && !isGood(word)) {
      noteFilled(name);
    }
  }

  private void noteStatus(String name, String word) {
    hasErrors |= ERRORS.matcher(word).matches();
    hasBadStatus |= BAD_STATUS.matcher(word).matches();
    keep(name, new Field(word, true, isGood(word)));
  }

  private static boolean isAlarming(String word) {
    return ALARMING.matcher(word).matches();
  }

  /**
   * Takes no alarm at words that only repeat these parts of keys, as a link to the request does.
   */
  void excuseWordsOf(Stream<String> parts) {
    if (fields.values().stream().noneMatch(Field::isAlarming)) {
      return;
    }
    List<String> echoes =
        parts
            .map(ReplySigns::inAnySpelling)
            .filter(part -> isAlarming(part) && !ONLY_ALARMING.matcher(part).matches())
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
    fields.replaceAll((place, field) -> without(echoes, field));
  }

  private static Field without(List<String> echoes, Field field) {
    String rest = inAnySpelling(field.alarm());
    if (echoes.stream().noneMatch(rest::contains)) {
      return field;
    }
    for (String echo : echoes) {
      rest = rest.replace(echo, ",");
    }
    return isAlarming(rest) ? field : new Field(field.word(), field.isStatus(), field.isUsual());
  }

  private static String inAnySpelling(String text) {
    return SPELLING.matcher(text.toLowerCase(Locale.ROOT).replace("%2c", ",")).replaceAll("");
  }

  /** Forgets the fields that only repeat this part of the request, such as its locale. */
  void forgetEchoOf(String part) {
    String echo = plain(part);
    fields.values().removeIf(it -> it.word().equals(echo) && !it.isStatus() && !it.isAlarming());
  }

  private static boolean isGood(String word) {
    return GOOD_STATUS.matcher(word).matches();
  }

  private void keep(String name, Field field) {
    if (fields.size() < (field.isStatus() ? 2 * MAX_FIELDS : MAX_FIELDS)) {
      fields.put(placeOf(name), field);
    }
  }

  /** Notes that the reply has no list of items, which is how some services say that it is empty. */
  public void noteNoList(String reason) {
    missingList = reason;
  }

  /** Notes a field that holds something which is not looked into, such as a list. */
  public void noteOpaque(String name) {
    keep(name, new Field(OPAQUE, false, false, isAlarming(plain(name)) ? name : ""));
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

  boolean hasErrors() {
    return hasErrors;
  }

  /** Returns whether the reply says that it has left items out. */
  boolean hasMore() {
    return hasMore;
  }

  /** Returns whether it has a usual word or code for an error. */
  boolean showsFailure() {
    return hasErrors || hasBadStatus;
  }

  boolean lacksList() {
    return missingList != null;
  }

  /** Returns whether {@link #fields} has them all. */
  boolean isWhole() {
    return fields.size() < MAX_FIELDS;
  }

  Map<Integer, Field> fields() {
    return fields;
  }

  /** Returns why a key fails if this reply lacks it, and is not taken for a success. */
  String doubt() {
    if (hasErrors) {
      return "the reply reports an error, and has no item for this key";
    }
    return requireNonNullElse(
        missingList, "the reply has no item for this key, and a field that may be an error's");
  }
}
