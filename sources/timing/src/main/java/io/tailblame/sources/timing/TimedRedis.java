package io.tailblame.sources.timing;

import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.TestCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.RedisClusterClient;

/**
 * Redis. Its usual client is Jedis: one {@code MGET}, or in a cluster a {@code GET} for each key.
 */
final class TimedRedis {
  private static final String HOST = "127.0.0.1";
  private static final int SHARDS = 3;

  private TimedRedis() {}

  static TimedBackend single(Corpus corpus) {
    ScratchRedis server = new ScratchRedis();
    try (Jedis loader = new Jedis(HOST, server.port())) {
      IntStream.range(0, Corpus.KEYS).forEach(key -> loader.set("" + key, corpus.text("" + key)));
    }
    return new TimedBackend(
        "redis",
        Map.of("url", server.url()),
        () -> {
          Jedis client = new Jedis(HOST, server.port());
          return keys -> client.mget(keys.toArray(String[]::new));
        });
  }

  static TimedBackend cluster(Corpus corpus) {
    List<Jedis> shards = new ArrayList<>();
    int port = 0;
    while (shards.size() < SHARDS) {
      port = addShard(shards);
    }
    TestCache.eventually()
        .until(() -> shards.stream().allMatch(it -> it.clusterInfo().contains("cluster_state:ok")));
    RedisClusterClient client = RedisClusterClient.create(new HostAndPort(HOST, port));
    IntStream.range(0, Corpus.KEYS).forEach(key -> client.set("" + key, corpus.text("" + key)));
    return new TimedBackend(
        "redis",
        Map.of("url", "redis://" + HOST + ":" + port, "cluster", true),
        () -> keys -> keys.stream().map(client::get).toList());
  }

  /** Starts the next shard, and returns its port. */
  private static int addShard(List<Jedis> shards) {
    String bus = "" + Child.freePort();
    int port = new ScratchRedis("--cluster-enabled", "yes", "--cluster-port", bus).port();
    Jedis shard = new Jedis(HOST, port);
    shard.clusterSetConfigEpoch(shards.size() + 1L);
    shard.clusterAddSlots(
        IntStream.range(0, Protocol.CLUSTER_HASHSLOTS)
            .filter(slot -> slot * SHARDS / Protocol.CLUSTER_HASHSLOTS == shards.size())
            .toArray());
    shards.forEach(
        earlier -> earlier.sendCommand(Protocol.Command.CLUSTER, "MEET", HOST, "" + port, bus));
    shards.add(shard);
    return port;
  }
}
