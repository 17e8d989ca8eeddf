package io.tailblame.audit.trial;

import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Key;
import io.tailblame.audit.Link;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.SqlServer;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Verdict;
import io.tailblame.audit.trial.ItemTable.Work;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A primary database and its replica, which hold a trial's keys and take its writes. */
final class SqlPair implements Piece {
  /** A kind of server. */
  interface Maker {
    SqlServer make(Path directory, int port, Verdict verdict) throws IOException;
  }

  /** Each thread of a service holds a connection. */
  static final int SERVICE_THREADS = 16;

  private static final String BEFORE_COMMIT = "before their commits";

  /** They keep these names after the failover. */
  final SqlServer primary;

  final SqlServer replica;

  /** Leads to whichever is the primary. */
  final Circuit circuit;

  /** What an operator must do after a restore or a failover. */
  final List<Task> afterRewind = new ArrayList<>();

  private final Stage stage;
  private final Link replication;
  private volatile ItemTable table;

  SqlPair(Stage stage, Maker maker) throws IOException, InterruptedException {
    this.stage = stage;
    primary = maker.make(stage.root.resolve("primary"), FreePorts.next(), stage.verdict);
    replica = maker.make(stage.root.resolve("replica"), FreePorts.next(), stage.verdict);
    circuit = stage.fleet.circuitTo(primary.port);
    replication = new Link("replication", primary.port, bytes -> {});
    primary.create();
    table = new ItemTable(primary);
    table.create(stage.backend);
    stage.sendWritesTo((key, version) -> store(key, version, statement -> {}));
    stage.atEnd(primary::crash);
    stage.atEnd(replica::crash);
  }

  /** The fields by which the fleet reaches the primary. */
  String login() {
    return "url: '%s', user: cache, password: '${AUDIT_PASSWORD}'"
        .formatted(primary.url(circuit.address()));
  }

  /**
   * Writes a key, with more work in its transaction. Returns whether the commit was acknowledged.
   */
  boolean store(Key key, int version, Work more) {
    try {
      table.commit(
          statement -> {
            table.write(key, version).run(statement);
            more.run(statement);
            stage.step(BEFORE_COMMIT, key);
          });
      return true;
    } catch (SQLException down) {
      return false;
    }
  }

  void commit(Work work) throws SQLException {
    table.commit(work);
  }

  Map<Key, byte[]> read(List<Key> keys) throws SQLException {
    return table.read(keys);
  }

  @Override
  public void prepare() throws Exception {
    primary.child.runBeside(primary.client(), stage.fleet.sql(primary.child.directory));
    primary.shutDown();
    primary.child.copy("data", "backup");
    startFromBackup();
  }

  @Override
  public List<Task> faults() {

    Task cutOneServer =
        () -> {
          String server = stage.striker.pick(stage.fleet.servers).child().name;
          stage.striker.cut(
              server,
              "the primary",
              circuit.from(List.of(server)),
              Effect.ISOLATED,
              stage.outageMs());
        };
    return List.of(
        stage.ofSource(stage.crash(primary)),
        stage.ofSource(stage.pause(primary.child)),
        cutOneServer,
        stage.pauseWriters(BEFORE_COMMIT),
        () -> stage.striker.during("a writer", "killed", Effect.NONE, this::dieInATransaction));
  }

  @Override
  public List<Task> lastingFaults() {
    return List.of(this::restore, () -> whileReplicaLags(this::failOver));
  }

  void whileReplicaLags(Task task) throws Exception {
    stage.striker.whileCut(
        replica.child.name, "the primary", List.of(replication), "both", Effect.NONE, task);
  }

  /** What it wrote is no version of any key, so the judge would know it. */
  private void dieInATransaction() throws SQLException {
    try (Connection connection = primary.connect()) {
      connection.setAutoCommit(false);
      connection
          .createStatement()
          .execute("UPDATE items SET body = '{}' WHERE " + ItemTable.among(stage.reservedKeys()));
      stage.waitOutAnOutage();
      connection.abort(Runnable::run);
    }
  }

  private void restore() throws Exception {
    rewind(
        "restored",
        () -> {
          replica.crash();
          primary.crash();
          primary.child.copy("backup", "data");
          startFromBackup();
        });
  }

  private void startFromBackup() throws Exception {
    replica.child.copy("../primary/backup", "data");
    primary.child.restart();
    table = new ItemTable(primary);
    replica.follow(replication.port());
  }

  /** The last seconds' writes are lost. The old primary runs on, and keeps its connections. */
  private void failOver() throws Exception {
    stage.failingOver = true;
    stage.waitOutAnOutage();
    rewind(
        "failed over",
        () -> {
          replica.promote();
          table = new ItemTable(replica);
          circuit.moveTo(replica.port);
        });
    Threads.sleep(PageJudge.STALE_MS);
    stage.failingOver = false;
  }

  private void rewind(String what, Task task) throws Exception {
    stage.rewind(
        () -> stage.striker.during(stage.backend.host(), what, Effect.BACKEND_DOWN, task),
        this::read);
    Threads.runAll(afterRewind);
  }
}
