package io.tailblame.sources.templates;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.sources.templates.ReplySigns.Field;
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
    OTHER_FIELD,
    OTHER_STATUS
  }

  /** What successes have had in one field. */
  private static final class Habit {
    final Deque<String> words = new ArrayDeque<>();
    long replies;
    boolean isStatus;
    boolean saidSuccess;

    /** A number that has come only once may be an id or a time. */
    boolean isSteady() {
      return words.size() == 1
          && (replies > 1 || words.getFirst().chars().noneMatch(c -> c >= '1' && c <= '9'));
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
    habit.words.remove(field.word());
    habit.words.addLast(field.word());
    if (habit.words.size() > MAX_WORDS) {
      habit.words.removeFirst();
    }
  }

  synchronized Likeness likeness(ReplySigns signs) {
    if (signs.showsFailure() || signs.lacksList()) {
      return Likeness.OTHER_STATUS;
    }
    Stream.Builder<Likeness> all = Stream.builder();
    all.add(signs.isWhole() ? Likeness.SAME : Likeness.SAME_BUT_FOR_NOISE);
    signs.fields().forEach((place, field) -> all.add(compare(field, byPlace.get(place))));
    byPlace.forEach(
        (place, habit) -> {
          // Protobuf's JSON leaves out a status of zero.
          if (habit.isStatus && habit.replies == successes && !signs.fields().containsKey(place)) {
            all.add(Likeness.OTHER_STATUS);
          }
        });
    Likeness worst = all.build().max(Comparator.naturalOrder()).orElseThrow();
    boolean saysSuccess = signs.fields().values().stream().anyMatch(Field::saysSuccess);
    return worst == Likeness.OTHER_FIELD && saysSuccess ? Likeness.SAME_BUT_FOR_NOISE : worst;
  }

  private Likeness compare(Field field, @Nullable Habit habit) {
    if (habit != null && habit.words.contains(field.word())) {
      if (field.isUsual() || habit.words.size() == 1) {
        return field.isOpaque() ? Likeness.SAME_BUT_FOR_NOISE : Likeness.SAME;
      }
      return habit.saidSuccess ? Likeness.OTHER_STATUS : Likeness.SAME_BUT_FOR_NOISE;
    }
    if (field.isAlarming()) {
      return Likeness.OTHER_STATUS;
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
    boolean hasChanged = habit == null ? successes > 0 : habit.isSteady();
    boolean mayCountItems = field.word().equals("0");
    return hasChanged && !mayCountItems ? Likeness.OTHER_FIELD : Likeness.SAME_BUT_FOR_NOISE;
  }
}
