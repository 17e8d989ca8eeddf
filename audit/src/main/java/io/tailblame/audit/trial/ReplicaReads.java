package io.tailblame.audit.trial;

import io.tailblame.audit.Promise;
import io.tailblame.audit.SqlServer;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.util.List;

/** The fleet reads the table from a replica when it can, as docs/replicas.md describes. */
final class ReplicaReads implements Piece {
  private final Stage stage;
  private final SqlPair database;
  private final SqlServer replica;
  private final Circuit circuit;

  ReplicaReads(Stage stage, SqlPair database) throws IOException {
    this.stage = stage;
    this.database = database;
    replica = database.replica;
    circuit = stage.fleet.circuitTo(replica.port);
  }

  @Override
  public String setting() {
    return new TableReads(database)
        .setting(", replicas: ['" + replica.url(circuit.address()) + "']");
  }

  @Override
  public List<Task> faults() {
    // With the feed silent too, every key misses, and only the heartbeat shows the lag.
    Task silenceFeed = stage.cut(TrialFleet.RELAYS, "the primary", List.of(database.circuit));
    return List.of(
        () -> database.whileReplicaLags(stage::waitOutAnOutage),
        () -> database.whileReplicaLags(silenceFeed),
        stage.crash(replica),
        stage.pause(replica.child),
        stage.cut(TrialFleet.names(stage.fleet.servers), "the replica", List.of(circuit)));
  }

  @Override
  public void judge() {
    String replies =
        "the replica sent %,d replies with values, and the primary %,d"
            .formatted(circuit.repliesWithValues(), database.circuit.repliesWithValues());
    System.out.println(replies);
    stage.verdict.check(Promise.REPLICA_READ, circuit.repliesWithValues() > 0, () -> replies);
  }
}
