package io.tailblame.sources.templates;

import static io.tailblame.sources.templates.UsualWords.ABSENCE;
import static io.tailblame.sources.templates.UsualWords.ALARMING;
import static io.tailblame.sources.templates.UsualWords.ALL_WELL;
import static io.tailblame.sources.templates.UsualWords.EFFORT;
import static io.tailblame.sources.templates.UsualWords.GOOD_STATUS;
import static io.tailblame.sources.templates.UsualWords.KIND_OF_KEY;
import static io.tailblame.sources.templates.UsualWords.MACHINERY;
import static io.tailblame.sources.templates.UsualWords.ONLY_ABSENCE;
import static io.tailblame.sources.templates.UsualWords.OUTAGE;
import static io.tailblame.sources.templates.UsualWords.PLAIN_ABSENCE;
import static io.tailblame.sources.templates.UsualWords.SEARCHED;
import static io.tailblame.sources.templates.UsualWords.SHARDS;
import static io.tailblame.sources.templates.UsualWords.WITHDRAWN;
import static io.tailblame.sources.templates.UsualWords.plain;
import static io.tailblame.sources.templates.UsualWords.separate;
import static io.tailblame.sources.templates.UsualWords.wholePlain;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A field that a reply has beside its items.
 *
 * @param path the names of the fields that hold it, the outermost first
 * @param text the start of what it says
 * @param word that text in its {@linkplain UsualWords#plain plain} form, by which it is compared
 * @param isStatus whether it may be the reply's status, by its name or its type
 * @param isUsual whether most services would mean no harm by it
 * @param repeatsKeys whether keys of the request have been taken out of its text
 * @param namesKeys whether it is about keys of the request, which its text or its names may give
 */
record Field(
    List<String> path,
    String name,
    String text,
    String word,
    boolean isStatus,
    boolean isUsual,
    boolean repeatsKeys,
    boolean namesKeys) {
  /** The word of a field whose content is not compared, such as a list. */
  static final String OPAQUE = "[]";

  private static final Pattern BETWEEN_KEYS = Pattern.compile("[^\\w.-]+");

  boolean isOpaque() {
    return word.equals(OPAQUE);
  }

  /** Returns whether it may repeat a key. A number that equals a key does so by chance. */
  private boolean hasLetters() {
    return !isStatus && text.chars().anyMatch(Character::isLetter);
  }

  boolean mayNameKeys() {
    return hasLetters() || isOpaque() || !path.isEmpty();
  }

  Field without(Echoes echoes) {
    String rest = hasLetters() ? echoes.removeFrom(text) : text;
    boolean repeats = !rest.equals(text);
    // A map by key is inside a field, so the outermost name is the service's own.
    List<String> ownPath =
        path.stream().filter(it -> it.equals(path.get(0)) || !isKey(it, echoes)).toList();
    boolean isByKey = !path.isEmpty() && isKey(name, echoes);
    boolean names =
        (repeats && isMeantAsKey(rest, echoes))
            || isByKey
            || ownPath.size() < path.size()
            || listsOnlyIds(echoes);
    return new Field(ownPath, isByKey ? "" : name, rest, word, isStatus, isUsual, repeats, names);
  }

  private static boolean isKey(String name, Echoes echoes) {
    return echoes.isPart(name) && !ONLY_ABSENCE.has(plain(name));
  }

  /** The number in "host-2" is no key, though the key 2 was asked for. */
  private boolean isMeantAsKey(String rest, Echoes echoes) {
    return lettersIn(rest) < lettersIn(text)
        || BETWEEN_KEYS.splitAsStream(text).anyMatch(echoes::isPart);
  }

  private static long lettersIn(String text) {
    return text.chars().filter(Character::isLetter).count();
  }

  private boolean listsOnlyIds(Echoes echoes) {
    return isOpaque() && plain(name).endsWith("ids") && echoes.removeFrom(text).isBlank();
  }

  private String fullName() {
    return String.join(" ", path) + " " + name;
  }

  private boolean isNamedForAbsence() {
    return ABSENCE.has(plain(fullName()));
  }

  /** Returns whether it is no status, but has a word for an error. */
  boolean isAlarming() {
    boolean listsAbsentKeys = isOpaque() && isNamedForAbsence();
    return !isStatus
        && !ALL_WELL.has(word)
        && (ALARMING.has(plain(name)) || (!listsAbsentKeys && ALARMING.has(wholePlain(text))));
  }

  /** A zero is as often a failure. */
  boolean saysSuccess() {
    return isStatus && !word.equals("0") && GOOD_STATUS.has(word);
  }

  /** Returns whether it reads like "No offers". */
  boolean startsWithNo() {
    return text.regionMatches(/* ignoreCase= */ true, 0, "no ", 0, 3);
  }

  /** Returns whether a key that does not exist is a usual reason for it. */
  boolean suitsAbsence() {
    boolean saysAbsence =
        isNamedForAbsence() || (repeatsKeys ? ABSENCE : PLAIN_ABSENCE).has(wholePlain(text));
    return EFFORT.has(plain(name)) || (saysAbsence && !isAboutMachinery());
  }

  boolean isAboutMachinery() {
    String names = separate(fullName());
    String words = names + " " + separate(text);
    if (!MACHINERY.isAmong(words)) {
      return false;
    }
    if (!namesKeys || SHARDS.isAmong(names) || OUTAGE.isAmong(words)) {
      return true;
    }
    if (WITHDRAWN.has(plain(path.isEmpty() ? name : path.get(0)))) {
      return false; // It may have its items' data, such as "Oak table".
    }
    return MACHINERY.isAmong(
        SEARCHED.removeFrom(KIND_OF_KEY.removeFrom(names) + " " + separate(text)));
  }
}
