package io.tailblame.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A real PostgreSQL, set up as docs/backends.md says. Any thread may call it. */
final class Postgres {
  /** It hands each commit to the kernel before it replies, so a crash of its own loses none. */
  private static final String SETTINGS =
      "-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c wal_level=logical -c fsync=off";

  final Child child;
  private final int port;
  private @Nullable Connection writer;

  Postgres(Path directory, int port, Verdict verdict) throws IOException {
    this.port = port;
    List<String> command = unprivileged("postgres -D data -p " + port + " " + SETTINGS);
    child = new Child(directory, command, Map.of(), () -> run("SELECT 1"), verdict);
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  void start(String password) throws IOException, InterruptedException {
    Path directory = child.directory;
    Files.setPosixFilePermissions(
        directory.getParent(), PosixFilePermissions.fromString("rwx--x--x"));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx-wx-wx"));
    new ProcessBuilder(unprivileged("initdb -D data -U audit -A trust -E UTF8 --no-sync"))
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("log").toFile())
        .start()
        .waitFor();
    child.restart();
    must(
        """
        CREATE TABLE orders (id integer PRIMARY KEY, body bytea NOT NULL);
        CREATE PUBLICATION tailblame FOR TABLE orders;
        CREATE ROLE cache LOGIN REPLICATION PASSWORD '%s';
        GRANT SELECT ON orders TO cache
        """
            .formatted(password));
  }

  /** Returns whether the write was acknowledged. */
  synchronized boolean write(Key key, int version) {
    String sql =
        key.isAbsent(version)
            ? "DELETE FROM orders WHERE id = ?"
            : "INSERT INTO orders VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = excluded.body";
    try {
      if (writer == null || writer.isClosed()) {
        writer = connect();
      }
      try (PreparedStatement statement = writer.prepareStatement(sql)) {
        statement.setInt(1, key.rank());
        if (!key.isAbsent(version)) {
          statement.setBytes(2, key.value(version));
        }
        statement.execute();
        return true;
      }
    } catch (SQLException down) {
      return false;
    }
  }

  void set(String setting, String value) throws IOException {
    must("ALTER SYSTEM SET %s = '%s'".formatted(setting, value));
    must("SELECT pg_reload_conf()");
  }

  /** Copies one data directory over another, while it is stopped. */
  void copy(String from, String to) throws IOException, InterruptedException {
    for (String command : List.of("rm -rf " + to, "cp -a " + from + " " + to)) {
      var builder = new ProcessBuilder(unprivileged(command)).directory(child.directory.toFile());
      if (builder.inheritIO().start().waitFor() != 0) {
        throw new IOException(command + " failed in " + child.directory);
      }
    }
  }

  void startAsStandbyAndPromote() throws IOException {
    Files.setPosixFilePermissions(
        Files.createFile(child.directory.resolve("data/standby.signal")),
        PosixFilePermissions.fromString("rw-rw-rw-"));
    child.restart();
    must("SELECT pg_promote()");
  }

  /** Runs on a connection of its own. */
  void must(String sql) throws IOException {
    if (!run(sql)) {
      throw new IOException("PostgreSQL refused a statement; see " + child.directory);
    }
  }

  private boolean run(String sql) {
    try (var connection = connect();
        var statement = connection.createStatement()) {
      statement.execute(sql);
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(url(), "audit", "");
  }

  /** PostgreSQL does not run as root. */
  private static List<String> unprivileged(String command) {
    List<String> words = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      words.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    words.addAll(List.of(command.split(" ")));
    return words;
  }
}
