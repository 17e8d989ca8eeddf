package io.tailblame.audit.trial;

import io.tailblame.audit.Child;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.Release;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.trial.ItemTable.Work;
import java.io.IOException;
import java.util.List;

/** Each write adds a row to an outbox, which a process of its own publishes. */
final class OutboxPipeline implements Piece {

  private final SqlPair database;
  private final Brokers brokers;
  private final Child publisher;

  OutboxPipeline(Stage stage, SqlPair database, Brokers brokers) throws Exception {

    this.database = database;
    this.brokers = brokers;
    brokers.createTopic("events", Brokers.PARTITIONS);
    brokers.createTopic("probes", 1);
    database.primary.must("CREATE TABLE outbox (id bigserial PRIMARY KEY, item text)");
    stage.sendWritesTo((key, version) -> database.store(key, version, name(key.name())));
    int port = FreePorts.next();
    String command =
        "io.tailblame.audit.app.OutboxPublisher %d %s %s"
            .formatted(port, brokers.addresses(), database.primary.url(database.circuit.address()));
    publisher =
        stage.javaProgram(TrialFleet.PUBLISHER, port, Release.current().appClassPath(), command);
    Task restart = () -> stage.striker.end(publisher, "KILL", Effect.NONE, 0);
    database.afterRewind.add(restart);
    brokers.afterRestore.add(restart);
  }

  @Override
  public String setting() {
    return brokers.feed(
        "proof: outbox, probes: probes, topics: {events: $value.id}, database: {"
            + database.login()
            + "}");
  }

  @Override
  public void prepare() throws IOException {
    publisher.restart();
  }

  @Override
  public List<Task> faults() {
    return brokers.faultsOf(publisher, database);
  }

  private static Work name(String key) {
    return statement -> statement.execute("INSERT INTO outbox (item) VALUES ('" + key + "')");
  }
}
