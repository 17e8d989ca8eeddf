package io.tailblame.lab.rival;

import com.hazelcast.config.Config;
import com.hazelcast.config.EvictionConfig;
import com.hazelcast.config.EvictionPolicy;
import com.hazelcast.config.ExecutorConfig;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.config.MapConfig;
import com.hazelcast.config.MapStoreConfig;
import com.hazelcast.config.MaxSizePolicy;
import com.hazelcast.config.NearCacheConfig;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import com.hazelcast.map.MapLoader;
import io.tailblame.cluster.link.Address;
import io.tailblame.lab.fleet.AppPlan;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.load.AppCache;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.traffic.PageRequest;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An embedded Hazelcast member, with one read-through map for all backends and its near cache. */
final class HazelcastMember implements AppCache {
  private static final String MAP = "items";

  /** The heap that a near entry takes beside its value: node, key, record and array header. */
  private static final int NEAR_ENTRY_BYTES = 200;

  /** A load holds its thread until the backend answers. They are started as needed. */
  private static final int MAX_LOADER_THREADS = 256;

  private final Backends backends;
  private final HazelcastInstance member;
  private final IMap<String, byte[]> map;

  @SuppressWarnings("FutureReturnValueIgnored") // A failed delete shows as stale reads.
  HazelcastMember(AppPlan plan, long nearBytes, long sharedBytes) {
    backends = new Backends(plan);
    Scenario scenario = plan.layout().scenario();
    member =
        Hazelcast.newHazelcastInstance(
            cluster(plan).addMapConfig(map(sharedBytes, nearBytes / entryBytes(scenario))));
    map = member.getMap(MAP);
    for (int i = 0; i < scenario.backends().size(); i++) {
      if (backends.isInvalidator(i)) {
        backends.follow(i, items -> items.forEach(item -> map.deleteAsync(item.name())));
      }
    }
  }

  private static Config cluster(AppPlan plan) {
    int members = plan.layout().scenario().servers();
    // A partition loads one key at a time, so there must be many.
    BigInteger partitions =
        BigInteger.valueOf((long) members * Integer.getInteger("rival.partitionsEach"));
    Config config =
        new Config()
            .setClusterName("bench-" + plan.layout().otherPort())
            .setNetworkConfig(network(plan))
            .addExecutorConfig(new ExecutorConfig("hz:map-store-offloadable", MAX_LOADER_THREADS))
            .setProperty("hazelcast.phone.home.enabled", "false")
            .setProperty("hazelcast.socket.bind.any", "false")
            .setProperty("hazelcast.logging.type", "slf4j")
            .setProperty("hazelcast.health.monitoring.level", "OFF")
            .setProperty("hazelcast.slow.operation.detector.enabled", "false")
            .setProperty("hazelcast.wait.seconds.before.join", "0")
            .setProperty("hazelcast.initial.min.cluster.size", Integer.toString(members))
            .setProperty("hazelcast.partition.count", partitions.nextProbablePrime().toString())
            .setProperty("hazelcast.map.invalidation.batchfrequency.seconds", "1");
    config.getMetricsConfig().setEnabled(false);
    return config;
  }

  /** Every member joins the first, and looks nowhere else. */
  private static NetworkConfig network(AppPlan plan) {
    Address own = plan.layout().link(plan.node());
    String first = plan.layout().link(Node.server(0)).toString();
    NetworkConfig network = new NetworkConfig().setPort(own.port()).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface(own.host());
    JoinConfig join = network.getJoin();
    join.getAutoDetectionConfig().setEnabled(false);
    join.getMulticastConfig().setEnabled(false);
    join.getTcpIpConfig().setEnabled(true).addMember(first);
    if (plan.server() != 0) {
      join.getTcpIpConfig().setRequiredMember(first);
    }
    return network;
  }

  private MapConfig map(long sharedBytes, long nearEntries) {
    return new MapConfig(MAP)
        .setBackupCount(0)
        .setStatisticsEnabled(false)
        .setEvictionConfig(eviction(MaxSizePolicy.USED_HEAP_SIZE, sharedBytes >> 20))
        .setMapStoreConfig(
            new MapStoreConfig()
                .setEnabled(true)
                .setOffload(Boolean.getBoolean("rival.offload"))
                .setImplementation(new Loader()))
        .setNearCacheConfig(
            new NearCacheConfig()
                .setInMemoryFormat(InMemoryFormat.OBJECT)
                .setCacheLocalEntries(true)
                .setEvictionConfig(eviction(MaxSizePolicy.ENTRY_COUNT, nearEntries)));
  }

  private static EvictionConfig eviction(MaxSizePolicy unit, long size) {
    return new EvictionConfig()
        .setEvictionPolicy(EvictionPolicy.valueOf(System.getProperty("rival.eviction")))
        .setMaxSizePolicy(unit)
        .setSize(Math.toIntExact(Math.max(1, size)));
  }

  /** A near cache on the heap is bounded only by a count, so this guesses an entry's size. */
  private static long entryBytes(Scenario scenario) {
    return NEAR_ENTRY_BYTES
        + (long)
            scenario.backends().stream().mapToDouble(BackendSpec::valueBytes).average().orElse(0);
  }

  @Override
  public void lookUp(PageRequest page, Reply reply) {
    List<CompletableFuture<byte[]>> lookups = new ArrayList<>(page.lookups());
    for (int i = 0; i < page.lookups(); i++) {
      lookups.add(map.getAsync(Item.of(page, i).name()).toCompletableFuture());
    }
    Replies.whenDone(lookups, reply);
  }

  @Override
  public void close() {
    member.shutdown();
    backends.close();
  }

  private final class Loader implements MapLoader<String, byte[]> {
    @Override
    public byte[] load(String name) {
      Miss miss = new Miss(Item.parse(name));
      backends.fetch(List.of(miss));
      return miss.value().join();
    }

    @Override
    public Map<String, byte[]> loadAll(Collection<String> names) {
      Map<String, byte[]> values = new HashMap<>();
      names.forEach(name -> values.put(name, load(name)));
      return values;
    }

    @Override
    public Iterable<String> loadAllKeys() {
      return List.of();
    }
  }
}
