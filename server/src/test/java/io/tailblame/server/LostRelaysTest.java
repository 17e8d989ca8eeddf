package io.tailblame.server;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.Fleet;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.ScratchRedis;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Servers stand in for a relay, with feeds that keep a history and feeds that keep none. */
class LostRelaysTest {
  private static final String FLEET =
      """
      cache: 16MB
      relays: [%d]
      cells: {default: [%d]}
      backends:
        - name: slot
          type: postgres
          source: {url: '%s', user: postgres, table: p, key: id, column: v, watch: {p: id}}
        - name: table
          type: postgres
          source: {url: '%3$s', user: postgres, table: q, key: id, column: v, change_table: changes}
        - {name: redis, type: redis, source: {url: '%s'}}
        - {name: shy, type: redis, stand_ins: never, source: {url: '%4$s'}}
      """;

  private static final List<String> STOOD_IN_FOR = List.of("slot", "table", "redis");

  @TempDir Path directory;
  @AutoClose private final Resources running = new Resources();
  private final int relayPort = Child.freePort();
  private final List<Tailblame> servers = new ArrayList<>();

  @Test
  void entriesOutliveTheOnlyRelayAndItsReturn() throws Exception {
    ScratchPostgres db = running.own(new ScratchPostgres());
    ScratchRedis redis = running.own(new ScratchRedis());
    RawClient redisClient = running.own(new RawClient(redis.port()));
    int seedPort = Child.freePort();
    Files.writeString(file(), FLEET.formatted(relayPort, seedPort, db.url(), redis.url()));
    db.sql(
        "CREATE TABLE p (id int PRIMARY KEY, v text); INSERT INTO p VALUES (1, 'old'), (2, 'old');"
            + "CREATE TABLE q AS TABLE p; CREATE PUBLICATION tailblame FOR TABLE p");
    db.sql(Fleet.read(file()).backends().get("table").setupSql());
    redisClient.call("MSET", "1", "old", "2", "old");
    Resources relay = running.own(new Resources());
    relay.own(startRelay());
    for (int number = 0; number < 3; number++) {
      var server =
          EmbeddedServer.builder(file(), "s" + number)
              .peerListen("127.0.0.1:" + (number == 0 ? seedPort : 0));
      servers.add(running.own(server.open()).cache());
    }
    eventually().until(() -> db.sql("SELECT count(*) FROM pg_replication_slots").equals("3"));
    letTheBoundPass();
    assertThat(read(1)).containsOnly("old");
    assertThat(read(2)).containsOnly("old");
    eventually().until(this::bothKeysOutlastTheBound);

    relay.close();
    db.sql("UPDATE p SET v = 'new' WHERE id = 1; UPDATE q SET v = 'new' WHERE id = 1");
    redisClient.call("SET", "1", "new");
    letTheBoundPass();

    assertThat(read(1)).containsOnly("new");
    eventually().until(() -> totals().allMatch(LostRelaysTest::isServedByStandIns));
    assertUnchangedKeyStillHits();
    assertThat(totalsOf("shy")).allMatch(each -> each.feedAgeNanos() > 2e9);

    running.own(startRelay());
    eventually().until(() -> totals().noneMatch(LostRelaysTest::isServedByStandIns));

    assertUnchangedKeyStillHits();
    assertThat(totals()).allMatch(each -> each.count(Counter.FEED_RESETS) == 0);
  }

  /** A new connection's first fetch reads the catalog, and is not renewed if it was slow too. */
  private boolean bothKeysOutlastTheBound() {
    letTheBoundPass();
    return missesOfOld(1) + missesOfOld(2) == 0;
  }

  private void assertUnchangedKeyStillHits() {
    assertThat(missesOfOld(2)).isZero();
  }

  private long missesOfOld(int key) {
    long hits = hits();
    List<String> values = read(key);
    assertThat(values).containsOnly("old");
    return values.size() - (hits() - hits);
  }

  private long hits() {
    return totals()
        .mapToLong(each -> each.count(Counter.HITS) + each.count(Counter.PEER_HITS))
        .sum();
  }

  private static boolean isServedByStandIns(BackendMeasurements backend) {
    return backend.conditions().containsKey(Condition.NO_RELAY);
  }

  /** Reads one key of each backend from each server. */
  private List<String> read(int key) {
    List<String> values = new ArrayList<>();
    for (Tailblame server : servers) {
      for (String backend : STOOD_IN_FOR) {
        values.add(server.existingBackend(backend, Codec.utf8()).get("" + key).orElseThrow());
      }
    }
    return values;
  }

  private Stream<BackendMeasurements> totals() {
    return STOOD_IN_FOR.stream().flatMap(this::totalsOf);
  }

  private Stream<BackendMeasurements> totalsOf(String backend) {
    return servers.stream().map(each -> each.engine().measure().backends().get(backend));
  }

  private Path file() {
    return directory.resolve("fleet.yaml");
  }

  private Running startRelay() {
    RelayCommand command = new RelayCommand();
    Main.configure(new CommandLine(command))
        .parseArgs(file().toString(), "--id=r", "--listen=" + relayPort);
    return command.open();
  }
}
