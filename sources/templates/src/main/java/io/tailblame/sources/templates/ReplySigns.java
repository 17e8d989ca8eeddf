package io.tailblame.sources.templates;

import static io.tailblame.sources.templates.UsualWords.ABSENCE;
import static io.tailblame.sources.templates.UsualWords.ALL_WELL;
import static io.tailblame.sources.templates.UsualWords.BAD_STATUS;
import static io.tailblame.sources.templates.UsualWords.COUNT;
import static io.tailblame.sources.templates.UsualWords.ERRORS;
import static io.tailblame.sources.templates.UsualWords.GOOD_STATUS;
import static io.tailblame.sources.templates.UsualWords.MORE;
import static io.tailblame.sources.templates.UsualWords.NO;
import static io.tailblame.sources.templates.UsualWords.NO_ERROR;
import static io.tailblame.sources.templates.UsualWords.NO_ITEMS;
import static io.tailblame.sources.templates.UsualWords.ONLY_ALARMING;
import static io.tailblame.sources.templates.UsualWords.STATUS;
import static io.tailblame.sources.templates.UsualWords.SUCCESS;
import static io.tailblame.sources.templates.UsualWords.plain;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the fields around a reply's items say of the items that it lacks. JSON and Protobuf are both
 * told to it field by field, so they are judged alike. For one thread at a time.
 *
 * <p>Services agree on no names for these, so {@link ReplyHabits} compares them with those of the
 * service's own successes. The {@link UsualWords} count too.
 */
public final class ReplySigns {
  /** No more of a field's text than this is read. */
  public static final int MAX_TEXT_CHARS = 4096;

  private static final int MAX_FIELDS = 128;
  private static final int MAX_PATH_NAMES = 16;

  /** A field that is made of others, and how many fields of each kind came before it. */
  private record Parent(
      String name, List<String> path, int place, int filledBefore, int reassuringBefore) {}

  private final Deque<Parent> parents = new ArrayDeque<>();

  /** By a hash of the path to each. */
  private final Map<Integer, Field> fields = new HashMap<>();

  /** Names for errors in a field for absent keys, where they may be keys. */
  private final List<String> errorsOrKeys = new ArrayList<>();

  private int filled;
  private int reassuring;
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
    boolean isNo = NO.has(word);
    if (STATUS.has(field)) {
      hasErrors |= word.equals("false");
      noteStatus(name, word);
    } else if (SUCCESS.has(field)) {
      hasErrors |= isNo;
      noteStatus(name, word.equals("1") ? "true" : word);
    } else {
      boolean isUsual =
          COUNT.has(field)
              || NO_ITEMS.has(word)
              || (isNo && (ERRORS.has(field) || MORE.has(field)));
      keep(name, text, word, /* isStatus= */ false, isUsual);
    }
    if (!ALL_WELL.has(word)) {
      noteFilled(name);
    } else if (!isNo) {
      reassuring++;
      hasMore |= word.equals("200") && MORE.has(field);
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
    boolean mayBeHarmless = isUnset || !STATUS.has(plain(name));
    boolean deniesError = isUnset && NO_ERROR.has(word);
    hasBadStatus |= !deniesError && BAD_STATUS.has(word);
    keep(name, value, word, /* isStatus= */ true, isGood(word) || (mayBeHarmless && !hasBetter));
    if (!isUnset && !isGood(word)) {
      noteFilled(name);
    }
  }

  private void noteStatus(String name, String word) {
    hasErrors |= ERRORS.has(word);
    hasBadStatus |= BAD_STATUS.has(word);
    keep(name, word, word, /* isStatus= */ true, isGood(word));
  }

  /** Takes no notice of words that only repeat these parts of keys. */
  void excuseWordsOf(Stream<String> parts) {
    if (fields.values().stream().anyMatch(Field::mayNameKeys)) {
      Echoes echoes = new Echoes(parts.filter(part -> !ONLY_ALARMING.has(plain(part))));
      fields.replaceAll((place, field) -> field.without(echoes));
      errorsOrKeys.removeIf(echoes::isPart);
    }
  }

  /** Forgets the fields that only repeat this part of the request, such as its locale. */
  void forgetEchoOf(String part) {
    String echo = plain(part);
    fields.values().removeIf(it -> it.word().equals(echo) && !it.isStatus() && !it.isAlarming());
  }

  private static boolean isGood(String word) {
    return GOOD_STATUS.has(word);
  }

  private void keep(String name, String text, String word, boolean isStatus, boolean isUsual) {
    if (fields.size() < (isStatus ? 2 * MAX_FIELDS : MAX_FIELDS)) {
      String start = text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS));
      fields.put(
          placeOf(name), new Field(path(), name, start, word, isStatus, isUsual, false, false));
    }
  }

  /** Notes that the reply has no list of items, which is how some services say that it is empty. */
  public void noteNoList(String reason) {
    missingList = reason;
  }

  /** Notes a field that holds something which is not compared, such as a list, and its words. */
  public void noteOpaque(String name, String text) {
    keep(name, text, Field.OPAQUE, /* isStatus= */ false, /* isUsual= */ false);
    noteFilled(name);
  }

  /** Starts a field that is made of the fields which are noted until {@link #leave}. */
  public void enter(String name) {
    String start = name.substring(0, Math.min(name.length(), MAX_TEXT_CHARS / MAX_PATH_NAMES));
    List<String> path =
        Stream.concat(path().stream(), Stream.of(start)).limit(MAX_PATH_NAMES).toList();
    parents.push(new Parent(name, path, placeOf(name), filled, reassuring));
  }

  /** Ends such a field. Returns whether it holds more than falses, zeroes and empty strings. */
  public boolean leave() {
    Parent left = parents.pop();
    boolean isFilled = filled > left.filledBefore();
    if (isFilled) {
      noteFilled(left.name());
    }
    return isFilled || reassuring > left.reassuringBefore();
  }

  private List<String> path() {
    return parents.isEmpty() ? List.of() : parents.element().path();
  }

  private int placeOf(String name) {
    return 31 * (parents.isEmpty() ? 0 : parents.element().place()) + name.hashCode();
  }

  private void noteFilled(String name) {
    filled++;
    String field = plain(name);
    if (ERRORS.has(field)) {
      boolean mayBeKey = !parents.isEmpty() && ABSENCE.has(plain(parents.element().name()));
      if (mayBeKey && errorsOrKeys.size() < MAX_FIELDS) {
        errorsOrKeys.add(name);
      } else {
        hasErrors = true;
      }
    }
    hasMore |= MORE.has(field);
  }

  boolean hasErrors() {
    return hasErrors || !errorsOrKeys.isEmpty();
  }

  /** Returns whether the reply says that it has left items out. */
  boolean hasMore() {
    return hasMore;
  }

  /** Returns whether it has a usual word or code for an error. */
  boolean showsFailure() {
    return hasErrors() || hasBadStatus;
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
    if (hasErrors()) {
      return "the reply reports an error, and has no item for this key";
    }
    return requireNonNullElse(
        missingList,
        "the reply has no item for this key, and a field that may be an error's; if that field"
            + " only lists keys that do not exist, name it missing or not_found");
  }
}
