package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Writes a reader's probes to the {@link ProbeTable}, and looks at the database after each. */
final class TableProber implements TopicReader.Prober {
  /** An open connection would stay with an old primary after the address had moved. */
  private static final long LOGIN_EVERY_NANOS = SECONDS.toNanos(1);

  private final ProbeTable table;
  private final DebeziumReader reader;
  private @Nullable Connection connection;
  private long loginNanos;
  private String checkedHistory = "";

  TableProber(ProbeTable table, DebeziumReader reader) {
    this.table = table;
    this.reader = reader;
  }

  @Override
  public void send(long nanos) throws SQLException, Refusal, LostChanges {
    if (connection == null || nanos - loginNanos > LOGIN_EVERY_NANOS) {
      close();
      connection = table.connect();
      loginNanos = nanos;
    }
    DatabaseView view = table.view(connection, table.write(connection, reader.name(), nanos));
    if (!view.history().equals(checkedHistory)) {
      table.check(connection);
      checkedHistory = view.history();
    }
    reader.see(view);
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
