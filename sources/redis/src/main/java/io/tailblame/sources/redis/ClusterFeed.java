package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NamedLogs;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The changes of every shard of a cluster. It vouches only up to the last survey that every shard
 * answered, since a new primary's writes are in none of their streams. Any thread may call it.
 *
 * <p>Any change in where slots are resets the feed. Keys that a move leaves behind vanish, or come
 * back, and Redis names none of them. Nothing tells such a move from a clean one.
 */
final class ClusterFeed implements OpenFeed {
  private static final long SURVEY_MILLIS = 100;
  private static final long SILENT_NANOS = SECONDS.toNanos(1);

  private final SlotSurvey survey;
  private final PerNode<OpenFeed> shards;
  private final NamedLogs logs = new NamedLogs(this::byId);

  // Guarded by this object's lock.
  private long layout;
  private ClusterMark mark = new ClusterMark(0);

  ClusterFeed(RedisLogin seed, Function<RedisLogin, OpenFeed> follow) {
    survey = SlotSurvey.start(seed, SURVEY_MILLIS, SlotMap::hasEveryShard);
    shards = new PerNode<>(node -> follow.apply(seed.at(node)), OpenFeed::close);
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    try {
      long ageNanos = followLatest();
      return ChangeFeed.askThen(
          logs, since, changes -> changes.withAgeNanos(Math.max(ageNanos, changes.ageNanos())));
    } catch (Refusal e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Returns how long ago the shards that it follows were known to be all of them. */
  private synchronized long followLatest() throws Refusal {
    SlotMap map = survey.latest();
    long nowNanos = Clock.SYSTEM.nanos();
    if (map == null || nowNanos - map.beganNanos > SILENT_NANOS) {
      throw new Refusal(survey.problem());
    }
    if (map.shards().size() > SlotMap.MAX_SHARDS) {
      throw new Refusal("a feed follows at most " + SlotMap.MAX_SHARDS + " shards");
    }
    layout = map.layout();
    mark = ClusterMark.of(map);
    var unused = shards.keep(map.shards());
    return nowNanos - map.beganNanos;
  }

  private synchronized Map<String, ChangeFeed> byId() {
    Map<String, ChangeFeed> named = new HashMap<>();
    named.put(ClusterMark.LOG_NAME, mark);
    shards.open().forEach((node, feed) -> named.put(node.id() + " in layout " + layout, feed));
    return named;
  }

  @Override
  public void close() {
    survey.close();
    shards.close();
  }
}
