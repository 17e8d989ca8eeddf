package io.tailblame.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * A real database server, whose files are in {@code data}. The fleet logs in as {@code cache}, and
 * the audit as an administrator. Any thread may send it statements.
 */
public abstract class SqlServer {
  public final Child child;
  public final int port;

  public SqlServer(Path directory, int port, List<String> command, Verdict verdict)
      throws IOException {
    this.port = port;
    child = new Child(directory, command, Map.of(), () -> run("SELECT 1"), verdict);
  }

  /** Starts it empty, but for the user {@code cache}. */
  public abstract void create() throws IOException, InterruptedException;

  /** Its {@code type} in a fleet file. */
  public abstract String type();

  public abstract String url(String address);

  public final String url() {
    return url("127.0.0.1:" + port);
  }

  public abstract Connection connect() throws SQLException;

  /** The command of its usual client, which reads a script. */
  public abstract List<String> client();

  /**
   * What follows an {@code INSERT} so that it replaces the {@code body} of an existing {@code id}.
   */
  public abstract String orUpdate();

  /** It hands each commit to the kernel before it replies, so this loses none. */
  public abstract void crash() throws IOException, InterruptedException;

  public abstract void shutDown() throws IOException, InterruptedException;

  /** Starts it as a replica, on a cold copy of the primary that is at that port. */
  public abstract void follow(int primaryPort) throws IOException;

  public abstract void promote() throws IOException;

  /** Runs on a connection of its own. */
  public final void must(String sql) throws IOException {
    try (var connection = connect();
        var statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IOException(child.name + " refused a statement", e);
    }
  }

  public final boolean run(String sql) {
    try {
      must(sql);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
