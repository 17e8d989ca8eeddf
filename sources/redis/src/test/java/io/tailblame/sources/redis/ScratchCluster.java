package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.TestCache.eventually;

import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchRedis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.params.MigrateParams;
import redis.clients.jedis.util.JedisClusterCRC16;

/** A real cluster. Nodes 0 to 2 are its primaries, and any others start with no slots. */
final class ScratchCluster implements AutoCloseable {
  final List<ScratchRedis> nodes = new ArrayList<>();
  private final List<Jedis> clients = new ArrayList<>();
  private final int[] owners = new int[SlotMap.SLOTS];

  ScratchCluster(int count) {
    Arrays.setAll(owners, slot -> slot * 3 / SlotMap.SLOTS);
    for (int i = 0; i < count; i++) {
      String bus = "" + Child.freePort();
      ScratchRedis node =
          new ScratchRedis(
              "--cluster-enabled",
              "yes",
              "--cluster-port",
              bus,
              "--cluster-node-timeout",
              "3000",
              "--repl-diskless-sync-delay",
              "0");
      nodes.add(node);
      clients.add(new Jedis("127.0.0.1", node.port(), 30_000));
      int own = i;
      if (i < 3) {
        at(i).clusterSetConfigEpoch(i + 1L);
        at(i)
            .clusterAddSlots(
                IntStream.range(0, SlotMap.SLOTS).filter(slot -> owners[slot] == own).toArray());
      }
      for (Jedis earlier : clients.subList(0, i)) {
        earlier.sendCommand(Protocol.Command.CLUSTER, "MEET", "127.0.0.1", "" + node.port(), bus);
      }
    }
    eventually()
        .until(
            () ->
                clients.stream()
                    .allMatch(
                        it ->
                            it.clusterInfo().contains("cluster_state:ok")
                                && it.clusterNodes().split("master", -1).length > count));
  }

  Jedis at(int node) {
    return clients.get(node);
  }

  int ownerOf(String key) {
    return owners[JedisClusterCRC16.getSlot(key)];
  }

  String keyAt(int node) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "k" + i)
        .filter(key -> ownerOf(key) == node)
        .findFirst()
        .orElseThrow();
  }

  void set(String key, String value) {
    at(ownerOf(key)).set(key, value);
  }

  /** Moves one key, and leaves its slot half moved. */
  void startMoving(String key, int to) {
    int slot = JedisClusterCRC16.getSlot(key);
    Jedis from = at(owners[slot]);
    at(to).clusterSetSlotImporting(slot, from.clusterMyId());
    from.clusterSetSlotMigrating(slot, at(to).clusterMyId());
    from.migrate("127.0.0.1", nodes.get(to).port(), 0, 30_000, new MigrateParams(), key);
  }

  void giveSlot(String key, int to) {
    int slot = JedisClusterCRC16.getSlot(key);
    at(to).clusterSetSlotNode(slot, at(to).clusterMyId());
    owners[slot] = to;
  }

  @Override
  public void close() {
    clients.forEach(client -> Primary.closeQuietly(client.getConnection()));
    nodes.forEach(ScratchRedis::close);
  }
}
