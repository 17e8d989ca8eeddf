package io.tailblame.sources.templates;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a service's replies have shown of how many keys it reads, and of how a success looks. A
 * success is a reply that had a value for every key. Any thread may call it.
 */
final class ReplyHabits {
  private static final int MAX_PLACES = 512;
  private static final int MAX_WORDS = 16;

  /** A key that is created between two requests looks like a cut, so a cut is forgotten. */
  private static final long REMEMBER_CUT_NANOS = MINUTES.toNanos(1);

  /** How the fields around a reply's items compare with a success's, from best to worst. */
  enum Likeness {
    SAME,
    /** It differs only where successes may differ too, as in a request's id. */
    SAME_BUT_FOR_NOISE,
    /** A field has changed, as it may when keys do not exist. */
    OTHER_FIELD,
    /** A field has changed, and may say in any words that keys could not be read. */
    UNEXPLAINED,
    OTHER_STATUS;

    boolean looksWell() {
      return this == SAME || this == SAME_BUT_FOR_NOISE;
    }
  }

  /** What successes have had in one field. */
  private static final class Habit {
    final Deque<String> words = new ArrayDeque<>();
    long replies;
    boolean isStatus;
    boolean saidSuccess;
    boolean repeatedKeys;

    /** A number that has come only once may be an id or a time, unless it counts machines. */
    boolean isSteady(Field now) {
      return words.size() == 1
          && !repeatedKeys
          && (replies > 1 || !hasNumber() || now.isAboutMachinery());
    }

    /** Returns whether it had a number other than zero, which may have counted keys. */
    boolean hasNumber() {
      return words.getFirst().chars().anyMatch(c -> c >= '1' && c <= '9');
    }
  }

  private final Map<Integer, Habit> byPlace = new HashMap<>();
  private long successes;
  private int mostItems = 1;
  private long cutsUntilNanos = Long.MIN_VALUE;
  private int triedLength;
  private long nextTrialNanos = Long.MIN_VALUE;

  /**
   * Notes a reply that had some items.
   *
   * @param wereLeftOut whether an earlier reply with items had left one of these out
   */
  synchronized void noteItems(int count, boolean wereLeftOut) {
    if (wereLeftOut) {
      cutsUntilNanos = Clock.SYSTEM.nanos() + REMEMBER_CUT_NANOS;
    }
    mostItems = Math.max(count, wereLeftOut ? 1 : mostItems);
  }

  /** Returns how many keys the service has been seen to answer at once. */
  synchronized int keysAnswered() {
    return mostItems;
  }

  /** Returns whether the service has lately cut a reply short. */
  synchronized boolean cuts() {
    return Clock.SYSTEM.nanos() < cutsUntilNanos;
  }

  /** Returns whether to try a list of this length. After a trial that fails, the next waits. */
  synchronized boolean tryLength(int length) {
    long nowNanos = Clock.SYSTEM.nanos();
    if (mostItems < triedLength && nowNanos < nextTrialNanos) {
      return false;
    }
    triedLength = length;
    nextTrialNanos = nowNanos + REMEMBER_CUT_NANOS;
    return true;
  }

  synchronized void noteSuccess(ReplySigns signs) {
    if (byPlace.size() > MAX_PLACES) {
      byPlace.clear();
      successes = 0;
    }
    successes++;
    signs.fields().forEach(this::noteField);
  }

  private void noteField(int place, Field field) {
    Habit habit = byPlace.computeIfAbsent(place, unseen -> new Habit());
    habit.replies++;
    habit.isStatus = field.isStatus();
    habit.saidSuccess |= field.saysSuccess();
    habit.repeatedKeys |= field.repeatsKeys();
    habit.words.remove(field.word());
    habit.words.addLast(field.word());
    if (habit.words.size() > MAX_WORDS) {
      habit.words.removeFirst();
    }
  }

  /** Returns whether there has been no success yet, with which to compare this reply's fields. */
  synchronized boolean cannotJudge(BatchReply reply) {
    // A field that has the number of items counts them, but a 1 may as well count failures.
    String count = reply.items() > 1 ? String.valueOf(reply.items()) : "";
    return successes == 0
        && reply.signs().fields().values().stream()
            .anyMatch(it -> !it.isUsual() && !it.suitsAbsence() && !it.word().equals(count));
  }

  synchronized Likeness likeness(ReplySigns signs) {
    if (signs.showsFailure() || signs.lacksList()) {
      return Likeness.OTHER_STATUS;
    }
    Stream.Builder<Likeness> all = Stream.builder();
    all.add(signs.isWhole() ? Likeness.SAME : Likeness.SAME_BUT_FOR_NOISE);
    boolean saysSuccess = signs.fields().values().stream().anyMatch(Field::saysSuccess);
    signs
        .fields()
        .forEach((place, field) -> all.add(compare(field, byPlace.get(place), saysSuccess)));
    byPlace.forEach(
        (place, habit) -> {
          // Protobuf's JSON leaves out a status of zero.
          if (habit.isStatus && habit.replies == successes && !signs.fields().containsKey(place)) {
            all.add(Likeness.OTHER_STATUS);
          }
        });
    return all.build().max(Comparator.naturalOrder()).orElseThrow();
  }

  private Likeness compare(Field field, @Nullable Habit habit, boolean replySaysSuccess) {
    if (field.isAlarming()) {
      // A list may hold what goes with the items, in any words.
      return field.isOpaque() ? Likeness.UNEXPLAINED : Likeness.OTHER_STATUS;
    }
    if (habit != null && habit.words.contains(field.word())) {
      if (field.isUsual() || habit.words.size() == 1) {
        // Any other field may be an outage's report, which full replies can have too.
        boolean isKnown = field.isUsual() || field.isStatus() || field.word().equals("0");
        return isKnown ? Likeness.SAME : Likeness.SAME_BUT_FOR_NOISE;
      }
      return habit.saidSuccess ? Likeness.OTHER_STATUS : Likeness.SAME_BUT_FOR_NOISE;
    }
    if (field.isStatus()) {
      if (field.isUsual() && habit == null) {
        return Likeness.SAME;
      }
      return field.saysSuccess() ? Likeness.SAME_BUT_FOR_NOISE : Likeness.OTHER_STATUS;
    }
    if (field.isUsual()) {
      return Likeness.SAME;
    }
    boolean hasChanged = habit == null ? successes > 0 : habit.isSteady(field);
    boolean mayCountItems = field.word().equals("0") && !field.isAboutMachinery();
    if (!hasChanged || mayCountItems || field.word().equals("200")) {
      return Likeness.SAME_BUT_FOR_NOISE;
    }
    boolean mayBeAboutItems =
        (habit != null && habit.hasNumber()) || (replySaysSuccess && field.startsWithNo());
    boolean isExplained =
        field.suitsAbsence()
            || (habit != null && UsualWords.EFFORT.has(habit.words.getFirst()))
            || (mayBeAboutItems && !field.isAboutMachinery());
    if (!isExplained) {
      return Likeness.UNEXPLAINED;
    }
    return replySaysSuccess ? Likeness.SAME_BUT_FOR_NOISE : Likeness.OTHER_FIELD;
  }
}
