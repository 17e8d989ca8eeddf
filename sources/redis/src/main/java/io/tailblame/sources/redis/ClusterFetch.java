package io.tailblame.sources.redis;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.sources.redis.SlotMap.ClusterNode;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One batch on its way to a cluster's shards, and on to others if they redirect it. Thread-safe.
 */
final class ClusterFetch {
  private static final int MAX_REDIRECTS = 5;
  private static final Pattern REDIRECT =
      Pattern.compile(Errors.ANSWERED + "(MOVED|TRYAGAIN|ASK) .*");

  private final ClusterSource source;
  private final Batch whole;
  private final long beganNanos = Clock.SYSTEM.nanos();
  private final Queue<Runnable> cancels = new ConcurrentLinkedQueue<>();

  ClusterFetch(ClusterSource source, Batch whole) {
    this.source = source;
    this.whole = whole;
    whole.onExpiry(() -> cancels.forEach(Runnable::run));
  }

  long ageOf(SlotMap map) {
    return Math.max(0, beganNanos - map.beganNanos);
  }

  /** Sends the keys at these indexes to their slots' primaries. */
  void route(SlotMap map, List<Integer> indexes, int redirects) {
    Map<@Nullable ClusterNode, List<Integer>> byOwner = new HashMap<>();
    for (int index : indexes) {
      byOwner
          .computeIfAbsent(
              map.ownerOf(source.slotOf(whole.keys().get(index))), owner -> new ArrayList<>())
          .add(index);
    }
    byOwner.forEach((owner, own) -> send(map, owner, own, redirects, /* asking= */ false));
  }

  private void send(
      SlotMap map,
      @Nullable ClusterNode node,
      List<Integer> indexes,
      int redirects,
      boolean asking) {
    Shard shard = node == null ? null : source.shard(node);
    if (node == null || shard == null) {
      routeAgain(indexes, redirects);
    } else if (shard.admit(indexes.size(), map.answered(node))) {
      shard.source.fetch(new ShardBatch(map, shard, indexes, redirects, asking));
    } else {
      indexes.forEach(
          index -> whole.fail(index, Fault.UNREACHED, "this key's primary does not answer", null));
    }
  }

  private void routeAgain(List<Integer> indexes, int redirects) {
    afterSurvey(indexes, redirects, map -> route(map, indexes, redirects + 1));
  }

  /** Takes a step with a new map, or else fails the keys. */
  void afterSurvey(List<Integer> indexes, int redirects, Consumer<SlotMap> step) {
    if (redirects >= MAX_REDIRECTS) {
      indexes.forEach(
          index ->
              whole.fail(index, "no primary takes this key's slot; run redis-cli --cluster check"));
      return;
    }
    var unused =
        source
            .nextSurvey()
            .whenComplete(
                (map, failure) -> {
                  if (failure == null) {
                    step.accept(map);
                  } else {
                    indexes.forEach(
                        index ->
                            whole.fail(index, Fault.UNREACHED, Refusal.reasonFor(failure), null));
                  }
                });
  }

  /** The keys that go to one shard. */
  final class ShardBatch implements Batch {
    /** Whether the shard is still importing their slot, and serves it only after {@code ASKING}. */
    final boolean asking;

    private final SlotMap map;
    private final Shard shard;
    private final List<Integer> indexes;
    private final List<Key> keys;
    private final int redirects;
    private volatile Runnable cancel = () -> {};

    private ShardBatch(
        SlotMap map, Shard shard, List<Integer> indexes, int redirects, boolean asking) {
      this.shard = shard;
      this.map = map;
      this.indexes = indexes;
      this.keys = indexes.stream().map(whole.keys()::get).toList();
      this.redirects = redirects;
      this.asking = asking;
      cancels.add(() -> cancel.run());
    }

    @Override
    public List<Key> keys() {
      return keys;
    }

    @Override
    public long lifetimeNanos() {
      return beganNanos + whole.lifetimeNanos() - Clock.SYSTEM.nanos();
    }

    /** The feed's position is of all the shards, so one of them cannot check it. */
    @Override
    public @Nullable Position notBefore() {
      return null;
    }

    @Override
    public boolean mayBeRenewed() {
      return whole.mayBeRenewed();
    }

    @Override
    public void answer(int index, Value value) {
      answerExpiring(index, value, Long.MAX_VALUE);
    }

    @Override
    public void answerExpiring(int index, Value value, long validForNanos) {
      shard.noteAnswer();
      // A move can be aborted before any survey has seen it.
      boolean renewable = !asking && !ClusterMark.of(map).isForeign(whole.notBefore());
      whole.answer(
          indexes.get(index),
          value,
          Dating.behind(ageOf(map), null).validFor(renewable ? validForNanos : 0));
    }

    @Override
    public void fail(int index, String reason) {
      fail(index, Fault.KEY, reason, null);
    }

    @Override
    public void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
      Matcher redirect = REDIRECT.matcher(reason);
      List<Integer> one = List.of(indexes.get(index));
      if (!redirect.matches() && !reason.equals(Role.REPLICA)) {
        whole.fail(indexes.get(index), fault, reason, cause);
      } else if (redirect.matches() && redirect.group(1).equals("ASK") && !asking) {
        send(
            map,
            map.importerOf(source.slotOf(keys.get(index))),
            one,
            redirects,
            /* asking= */ true);
      } else {
        routeAgain(one, redirects);
      }
    }

    /** Losing the whole batch would fail the other shards' keys too. */
    @Override
    public void lose(String reason) {
      indexes.forEach(index -> whole.fail(index, Fault.UNREACHED, reason, null));
    }

    @Override
    public void onExpiry(Runnable task) {
      cancel = task;
    }
  }
}
