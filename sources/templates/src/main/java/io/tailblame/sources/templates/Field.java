package io.tailblame.sources.templates;

import static io.tailblame.sources.templates.UsualWords.ABSENCE;
import static io.tailblame.sources.templates.UsualWords.ALARMING;
import static io.tailblame.sources.templates.UsualWords.ALL_WELL;
import static io.tailblame.sources.templates.UsualWords.EFFORT;
import static io.tailblame.sources.templates.UsualWords.GOOD_STATUS;
import static io.tailblame.sources.templates.UsualWords.MACHINERY;
import static io.tailblame.sources.templates.UsualWords.PLAIN_ABSENCE;
import static io.tailblame.sources.templates.UsualWords.plain;
import static io.tailblame.sources.templates.UsualWords.wholePlain;

/**
 * A field that a reply has beside its items.
 *
 * @param path the names of the fields that hold it, joined
 * @param text the start of what it says
 * @param word that text in its {@linkplain UsualWords#plain plain} form, by which it is compared
 * @param isStatus whether it may be the reply's status, by its name or its type
 * @param isUsual whether most services would mean no harm by it
 * @param repeatsKeys whether keys of the request have been taken out of its text
 */
record Field(
    String path,
    String name,
    String text,
    String word,
    boolean isStatus,
    boolean isUsual,
    boolean repeatsKeys) {
  /** The word of a field whose content is not compared, such as a list. */
  static final String OPAQUE = "[]";

  boolean isOpaque() {
    return word.equals(OPAQUE);
  }

  /** Returns whether it may repeat a key. A number that equals a key does so by chance. */
  boolean hasLetters() {
    return !isStatus && text.chars().anyMatch(Character::isLetter);
  }

  Field without(Echoes echoes) {
    String rest = hasLetters() ? echoes.removeFrom(text) : text;
    return new Field(path, name, rest, word, isStatus, isUsual, !rest.equals(text));
  }

  /** Returns whether it is no status, but has a word for an error. */
  boolean isAlarming() {
    boolean listsAbsentKeys = isOpaque() && ABSENCE.has(plain(path + name));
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
        ABSENCE.has(plain(path + name))
            || (repeatsKeys ? ABSENCE : PLAIN_ABSENCE).has(wholePlain(text));
    return EFFORT.has(plain(name)) || (saysAbsence && !isAboutMachinery());
  }

  boolean isAboutMachinery() {
    return MACHINERY.has(wholePlain(path + name + text));
  }
}
