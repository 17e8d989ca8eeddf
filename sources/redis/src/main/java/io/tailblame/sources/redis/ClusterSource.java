package io.tailblame.sources.redis;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.redis.SlotMap.ClusterNode;
import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.OpenSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.util.JedisClusterCRC16;

/**
 * Fetches each key from the primary of its slot. Any thread may call it.
 *
 * <p>That primary may have been replaced since the slots were surveyed, and would not know. So each
 * value is dated by the survey, and not by its fetch.
 */
final class ClusterSource implements OpenSource {
  private static final long SURVEY_MILLIS = 300;

  /** Older surveys have failed, and would date values too far back to be of use. */
  private static final long OLDEST_SURVEY_NANOS = SECONDS.toNanos(1);

  private final String dataset;
  private final String feedDataset;
  private final UserMark mark;
  private final byte[] prefix;
  private final SlotSurvey survey;
  private final PerNode<Shard> shards;

  ClusterSource(
      RedisLogin seed,
      byte[] prefix,
      String dataset,
      String feedDataset,
      UserMark mark,
      Function<RedisLogin, OpenSource> open) {
    this.dataset = dataset;
    this.feedDataset = feedDataset;
    this.mark = mark;
    this.prefix = prefix;
    survey = SlotSurvey.start(seed, SURVEY_MILLIS, SlotMap::hasMajority);
    shards =
        new PerNode<>(node -> new Shard(open.apply(seed.at(node))), shard -> shard.source.close());
  }

  @Override
  public void fetch(Batch batch) {
    ClusterFetch fetch = new ClusterFetch(this, batch);
    List<Integer> all = IntStream.range(0, batch.keys().size()).boxed().toList();
    SlotMap map = survey.latest();
    if (map != null
        && !survey.isInDoubt()
        && fetch.ageOf(map) < Math.min(OLDEST_SURVEY_NANOS, batch.maxAgeNanos())) {
      fetch.route(map, all, 0);
    } else {
      fetch.afterSurvey(all, 0, next -> fetch.route(next, all, 0));
    }
  }

  CompletableFuture<SlotMap> nextSurvey() {
    return survey.next();
  }

  int slotOf(Key key) {
    return JedisClusterCRC16.getSlot(RedisLink.name(prefix, key));
  }

  /** Returns what fetches from a node, or null if that is no longer a shard. */
  @Nullable Shard shard(ClusterNode node) {
    return currentShards().get(node);
  }

  private Map<ClusterNode, Shard> currentShards() {
    synchronized (shards) {
      SlotMap map = survey.latest();
      return map == null ? Map.of() : shards.keep(map.shards());
    }
  }

  /** The survey finds a failover, and a shard's own logins find its restart. */
  @Override
  public long settledNanos() {
    return shards.open().values().stream()
        .mapToLong(shard -> shard.source.settledNanos())
        .reduce(survey.lostPrimaryNanos() + Lookout.LASTS_NANOS, Math::max);
  }

  @Override
  public @Nullable String serverRun() {
    List<String> runs = new ArrayList<>();
    for (Shard shard : currentShards().values()) {
      String run = shard.source.serverRun();
      if (run == null) {
        return null;
      }
      runs.add(run);
    }
    return runs.isEmpty() ? null : runs.stream().sorted().toList().toString();
  }

  @Override
  public boolean doubts(long evidenceNanos) {
    return evidenceNanos < survey.movedNanos() || survey.isInDoubt();
  }

  @Override
  public long uncheckedSinceNanos() {
    SlotMap map = survey.latest();
    return currentShards().values().stream()
        .mapToLong(shard -> shard.source.uncheckedSinceNanos())
        .reduce(map == null ? Long.MIN_VALUE : Lookout.ifOverdue(map.beganNanos), Math::min);
  }

  @Override
  public String dataset() {
    return dataset;
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return screen(feed.of(feedDataset));
  }

  @Override
  public ChangeFeed screen(ChangeFeed feed) {
    return mark.guard(feed);
  }

  @Override
  public void close() {
    survey.close();
    shards.close();
  }
}
