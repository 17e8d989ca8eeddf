package io.tailblame.internal.freshness;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.freshness.Freshness.Outcome;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the answers of one backend's feed to its entries. Any thread may call it. */
final class ChangeApplier {
  /** Changed entries are found this many at a time, so that their waits for memory overlap. */
  private static final int KEYS_A_STEP = 32;

  /** The lock is held for this many changed groups at a time. */
  private static final int GROUPS_A_STEP = 1024;

  private final Partition partition;
  private final HeldValues values;
  private final Consumer<Key[]> warm;
  private final SecondTier disk;
  private final Notices notices;
  private final FeedRun run;
  private final EntryReader reader;
  private final Admission admission;
  private final BackendRecorder recorder;
  private final EntryListener listener;
  private final long openedNanos;

  ChangeApplier(
      Partition partition,
      SecondTier disk,
      HeldValues values,
      Consumer<Key[]> warm,
      Notices notices,
      FeedRun run,
      EntryReader reader,
      Admission admission,
      BackendRecorder recorder,
      EntryListener listener,
      long openedNanos) {
    this.partition = partition;
    this.values = values;
    this.warm = warm;
    this.disk = disk;
    this.notices = notices;
    this.run = run;
    this.reader = reader;
    this.admission = admission;
    this.recorder = recorder;
    this.listener = listener;
    this.openedNanos = openedNanos;
  }

  /** Applies the answer to a request for the changes after {@code asked}. */
  Outcome apply(@Nullable Position asked, long sentNanos, Changes answer) {
    run.heedFailoversIfWoken();
    synchronized (run.applying) {
      FeedState before = run.state();
      if (!Objects.equals(asked, before.position())) {
        return Outcome.IGNORED;
      }
      if (asked == null || !asked.equals(answer.from()) || !answer.to().covers(asked)) {
        run.restartAt(answer.to());
        return Outcome.RESTARTED;
      }
      if (!answer.keys().isEmpty()) {
        RecentChanges.KeySet named = new RecentChanges.KeySet(answer.keys());
        long notedNanos = notices.note(named, answer.to());
        if (named.hasWildcards()) {
          changeGroupsAmong(answer.keys(), notedNanos, before.evidenceNanos());
        }
        change(answer.keys(), CarriedValues.latestIn(answer), before);
      }
      run.advanceTo(answer.to(), sentNanos - answer.ageNanos());
      return Outcome.APPLIED;
    }
  }

  private void change(List<Key> keys, Map<Key, Value> carried, FeedState before) {
    for (int from = 0; from < keys.size(); from += KEYS_A_STEP) {
      Key[] step =
          keys.subList(from, Math.min(from + KEYS_A_STEP, keys.size())).toArray(Key[]::new);
      warm.accept(step);
      long[] ended = new long[step.length];
      int count = 0;
      for (Key key : step) {
        disk.remove(key.hash());
        Value value = carried.get(key);
        if (value == null || !takeInPlace(key, value, before)) {
          endRenewal(key, before);
          ended[count++] = key.hash();
        }
      }
      recorder.changed(Arrays.copyOf(ended, count));
    }
  }

  /**
   * Puts a carried value in the place of a renewed entry, and returns whether that may stay
   * renewed.
   *
   * <p>The entry misses no earlier change, and no drop. A higher version misses none either, so it
   * takes the same stamp.
   */
  private boolean takeInPlace(Key key, Value value, FeedState before) {
    if (before.trust() != Trust.BELIEVED || !reader.peek(key, ValueSink.DISCARD).renewed()) {
      return false; // Most keys are not held, and need not wait for the lock.
    }
    HeapSink sink = new HeapSink();
    synchronized (notices) {
      Reading held = reader.peek(key, sink);
      long heldVersion = sink.value().version();
      if (!held.renewed()
          || Lease.renewalLimitNanos(held.stamp()) != Lease.FOREVER
          || heldVersion == Value.NO_VERSION) {
        return false;
      }
      if (value.version() <= heldVersion) {
        return value.version() == heldVersion && values.same(key, value, sink.value());
      }
      partition.write(key, value, held.stamp(), partition.holdsCopy(key) ? Tier.COPY : Tier.HOME);
    }
    recorder.count(Counter.CARRIED_VALUES);
    return true;
  }

  private void endRenewal(Key key, FeedState before) {
    partition.restamp(
        key,
        stamp -> {
          listener.changed(key);
          return Lease.replacedAfter(before.evidenceFor(notices.underGroups(key, before, stamp)));
        });
    listener.named(key);
  }

  private void changeGroupsAmong(List<Key> keys, long notedNanos, long evidenceNanos) {
    for (int from = 0; from < keys.size(); from += GROUPS_A_STEP) {
      List<Key> step = keys.subList(from, Math.min(from + GROUPS_A_STEP, keys.size()));
      changeGroups(step.stream().filter(Wildcards::isWildcard).toList(), notedNanos, evidenceNanos);
    }
  }

  void changeGroups(List<Key> wildcards, long notedNanos, long evidenceNanos) {
    synchronized (notices) {
      run.changeGroups(wildcards, notedNanos, evidenceNanos);
      if (admission.hasStored()
          && notedNanos >= openedNanos
          && wildcards.contains(Wildcards.EVERYTHING)) {
        run.wasReset("a change or a drop named every key");
      }
    }
  }
}
