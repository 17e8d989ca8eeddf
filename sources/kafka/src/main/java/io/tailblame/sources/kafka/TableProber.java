package io.tailblame.sources.kafka;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.PostgresReloads;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Writes a reader's probes to the {@link ProbeTable}, and looks at the database after each. */
final class TableProber implements TopicReader.Prober {
  private final ProbeTable table;
  private final DebeziumReader reader;
  private final PostgresReloads reloads = new PostgresReloads();
  private @Nullable Connection connection;
  private String checkedHistory = "";
  private boolean logsOldRows;
  private int probeXid;

  TableProber(ProbeTable table, DebeziumReader reader) {
    this.table = table;
    this.reader = reader;
  }

  @Override
  public void send(long nanos) throws SQLException, Refusal, LostChanges {
    boolean trial = reader.connector.needsTrial();
    if (connection == null) { // A reading starts from a probe that was written after it began.
      connection = table.connect();
      probeXid = table.writer.write(table, connection, trial);
    } else if (reader.wantsProbes()) {
      probeXid = table.writer.writeIfDue(table, connection, trial, nanos);
    }
    DatabaseView view = table.view(connection, reloads, probeXid);
    if (!view.history().equals(checkedHistory)) {
      table.check(connection);
      logsOldRows = table.logsOldRows(connection);
      checkedHistory = view.history();
    }
    reader.connector.see(view, logsOldRows, Clock.SYSTEM.nanos());
    reader.see(view);
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
