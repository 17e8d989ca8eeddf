package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.Child;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.args.ClusterFailoverOption;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.MigrateParams;
import redis.clients.jedis.util.JedisClusterCRC16;

/**
 * A Redis Cluster of three shards, each a primary and a replica. The audit makes every failover, so
 * it knows where each key is.
 */
final class RedisShards implements Piece {
  private static final int SHARDS = 3;
  private static final int SLOTS = 16_384;
  private static final int MOVED_KEYS = 30;

  /** Longer than any pause, so that a write is never both given up and applied later. */
  private static final int TIMEOUT_MS = 20_000;

  private static final String FLAGS =
      "redis-server --bind 127.0.0.1 --port %d --appendonly yes --appendfsync no --repl-diskless-sync-delay 0"
          + " --cluster-enabled yes --cluster-node-timeout 3000 --cluster-replica-no-failover yes"
          + " --cluster-require-full-coverage no --cluster-port %d --cluster-announce-bus-port %2$d"
          + " --cluster-announce-hostname %s --cluster-announce-port %d";

  private record Member(Child child, int port, int busPort, Circuit circuit) {
    <T> T call(Function<Jedis, T> command) {
      try (var jedis = new Jedis("127.0.0.1", port, TIMEOUT_MS)) {
        return command.apply(jedis);
      }
    }

    void await(Function<Jedis, String> question, String answer) throws IOException {
      child.await(() -> call(question).contains(answer));
    }
  }

  private final Stage stage;

  /** Each shard's primary, and then each shard's replica. */
  private final List<Member> members = new CopyOnWriteArrayList<>();

  private final AtomicIntegerArray shardOfSlot =
      new AtomicIntegerArray(
          IntStream.range(0, SLOTS).map(slot -> slot * SHARDS / SLOTS).toArray());

  RedisShards(Stage stage) throws IOException {
    this.stage = stage;
    for (int i = 0; i < 2 * SHARDS; i++) {
      members.add(start(i));
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      String id = members.get(shard).call(Jedis::clusterMyId);
      Member replica = members.get(SHARDS + shard);
      replica.await(Jedis::clusterNodes, id);
      replica.call(jedis -> jedis.clusterReplicate(id));
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      members.get(shard).await(Jedis::clusterInfo, "cluster_slots_ok:" + SLOTS);
      members.get(shard).await(Jedis::clusterInfo, "cluster_state:ok");
      fill(shard);
    }
    stage.sendWritesTo(this::store);
  }

  private Member start(int index) throws IOException {
    int port = FreePorts.next();
    int busPort = FreePorts.next();
    Circuit circuit = stage.fleet.circuitTo(port);
    List<String> command = Child.words(FLAGS.formatted(port, busPort, Circuit.HOST, circuit.port));
    var child =
        new Child(
            stage.root.resolve("redis-" + index),
            command,
            Map.of(),
            () -> Stage.listens(port),
            stage.verdict);
    child.restart();
    stage.atEnd(() -> child.end("KILL"));
    var member = new Member(child, port, busPort, circuit);
    if (index < SHARDS) {
      member.call(jedis -> jedis.clusterSetConfigEpoch(index + 1L));
      member.call(
          jedis ->
              jedis.clusterAddSlots(
                  IntStream.range(0, SLOTS)
                      .filter(slot -> shardOfSlot.get(slot) == index)
                      .toArray()));
    }
    for (Member earlier : members) {
      member.call(
          jedis ->
              jedis.sendCommand(
                  Protocol.Command.CLUSTER,
                  "MEET",
                  "127.0.0.1",
                  "" + earlier.port(),
                  "" + earlier.busPort()));
    }
    return member;
  }

  private void fill(int shard) {
    members
        .get(shard)
        .call(
            jedis -> {
              var pipeline = jedis.pipelined();
              Key.range(stage.backend, 1, stage.backend.keys).stream()
                  .filter(key -> shardOfSlot.get(slot(key)) == shard && !key.isAbsent(0))
                  .forEach(key -> pipeline.set(key.toString(), key.json(0)));
              return pipeline.syncAndReturnAll();
            });
  }

  @Override
  public String setting() {
    return "type: redis\nsource: {url: 'redis://%s', cluster: true, prefix: '%s:'}"
        .formatted(members.get(0).circuit().address(), stage.backend.label);
  }

  /** The node in the fleet file is struck only alone, since a server that starts needs it. */
  @Override
  public List<Task> faults() {
    List<Circuit> circuits = members.stream().map(Member::circuit).toList();
    return List.of(
        stage.ofSource(() -> stage.pause(members.get(1).child()).run()),
        stage.ofSource(() -> crash(2)),
        stage.cut(TrialFleet.RELAYS, "the cluster", circuits),
        () -> stage.cut(TrialFleet.RELAYS, "a primary", List.of(members.get(1).circuit())).run(),
        stage.ofSource(this::switchOver),
        stage.ofSource(this::replaceAPausedPrimary),
        () -> stage.striker.during("slots", "moved", Effect.NONE, this::moveSlots));
  }

  @Override
  public List<Task> loneFaults() {
    return List.of(
        stage.ofSource(stage.pause(members.get(0).child())), stage.ofSource(() -> crash(0)));
  }

  private void crash(int shard) throws Exception {
    stage.kill(members.get(shard).child()).run();
    Threads.sleep(PageJudge.STALE_MS); // A primary that starts refuses commands for that long.
  }

  /** The old primary wakes with old values, and with requests that it has yet to answer. */
  private void replaceAPausedPrimary() throws Exception {
    Child old = members.get(2).child();
    awaitReplica(2);
    stage.rewind(
        () -> {
          old.signal("STOP");
          promote(2, jedis -> jedis.clusterFailover(ClusterFailoverOption.FORCE));
        },
        this::read);
    stage.waitOutAnOutage();
    old.signal("CONT");
  }

  /** This loses no write, so the writers carry on. */
  private void switchOver() throws IOException {
    awaitReplica(1);
    promote(1, Jedis::clusterFailover);
  }

  private void awaitReplica(int shard) throws IOException {
    members.get(SHARDS + shard).await(Jedis::info, "master_link_status:up");
  }

  private void promote(int shard, Function<Jedis, String> command) throws IOException {
    Member replica = members.get(SHARDS + shard);
    replica.call(command);
    replica.await(Jedis::info, "role:master");
    Collections.swap(members, shard, SHARDS + shard);
  }

  /** Leaves the hottest keys' slots half moved for a while. */
  private void moveSlots() throws Exception {
    Member to = members.get(0);
    String toId = to.call(Jedis::clusterMyId);
    Map<Integer, Member> moved = new HashMap<>();
    Key.range(stage.backend, 1, MOVED_KEYS).forEach(key -> moved.put(slot(key), primaryOf(key)));
    moved.values().removeIf(to::equals);
    moved.forEach(
        (slot, from) -> {
          to.call(jedis -> jedis.clusterSetSlotImporting(slot, from.call(Jedis::clusterMyId)));
          from.call(jedis -> jedis.clusterSetSlotMigrating(slot, toId));
          String[] keys =
              from.call(jedis -> jedis.clusterGetKeysInSlot(slot, 1000)).toArray(String[]::new);
          from.call(
              jedis ->
                  jedis.migrate("127.0.0.1", to.port(), 0, TIMEOUT_MS, new MigrateParams(), keys));
          shardOfSlot.set(slot, 0);
        });
    stage.waitOutAnOutage();
    moved.forEach(
        (slot, from) ->
            List.of(to, from)
                .forEach(member -> member.call(jedis -> jedis.clusterSetSlotNode(slot, toId))));
  }

  private boolean store(Key key, int version) {
    try {
      String name = key.toString();
      at(
          key,
          jedis -> key.isAbsent(version) ? jedis.del(name) : jedis.set(name, key.json(version)));
      return true;
    } catch (JedisException down) {
      return false;
    }
  }

  private Map<Key, byte[]> read(List<Key> keys) {
    Map<Key, byte[]> values = new HashMap<>();
    keys.stream()
        .collect(groupingBy(this::primaryOf))
        .forEach(
            (primary, own) ->
                primary.call(
                    jedis -> {
                      for (Key key : own) {
                        jedis.asking();
                        values.put(key, jedis.get(key.toString().getBytes(UTF_8)));
                      }
                      return values;
                    }));
    return values;
  }

  /** {@code ASKING} lets it reach a slot that is half moved. */
  private void at(Key key, Function<Jedis, Object> command) {
    primaryOf(key).call(jedis -> List.of(jedis.asking(), command.apply(jedis)));
  }

  private Member primaryOf(Key key) {
    return members.get(shardOfSlot.get(slot(key)));
  }

  private static int slot(Key key) {
    return JedisClusterCRC16.getSlot(key.toString());
  }
}
