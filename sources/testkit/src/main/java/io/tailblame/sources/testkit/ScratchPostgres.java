package io.tailblame.sources.testkit;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A new PostgreSQL cluster with logical replication on. It needs the JDBC driver. */
public final class ScratchPostgres extends Child {
  public static final String USER = "postgres";

  private static final String NOBODY = "65534";

  private final Path initdb;

  /** Runs the version that is first on the PATH, or else Debian's. */
  public ScratchPostgres() {
    this(find("initdb", debianDirectories()));
  }

  /** Runs one of the {@link #installations}. */
  public ScratchPostgres(Path initdb) {
    try {
      this.initdb = initdb.toRealPath(); // The other programs are beside the file, not its link.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (ROOT) {
      run(List.of("chown", NOBODY, "."));
    }
    run(command("initdb -D data --no-sync --locale=C -E UTF8 -A trust -U " + USER));
    start(
        command(
            "postgres -D data -c listen_addresses=127.0.0.1 -c unix_socket_directories="
                + " -c wal_level=logical -c dynamic_shared_memory_type=mmap -p "
                + port()));
  }

  /** Returns the usual initdb, and that of version 18 if install-test-tools could install it. */
  public static List<Path> installations() {
    return Stream.of(find("initdb", debianDirectories()), TOOLS.resolve("postgresql-18/bin/initdb"))
        .filter(Files::isExecutable)
        .distinct()
        .toList();
  }

  public String url() {
    return "jdbc:postgresql://127.0.0.1:" + port() + "/postgres";
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(url(), USER, "");
  }

  /** Runs statements on a new connection. Returns the first column of the first row, if any. */
  public String sql(String statements) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      if (!statement.execute(statements)) {
        return "";
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Restarts it so that every user but {@link #USER} needs TLS and a password, and returns the file
   * of its certificate.
   */
  public Path requireTls(SelfSigned identity) throws IOException, GeneralSecurityException {
    Path certificate = directory().resolve("data/server.crt");
    identity.writePem(certificate, directory().resolve("data/server.key"));
    run(List.of("chmod", "600", "data/server.key"));
    run(List.of("chown", "--reference=data", "data/server.key"));
    Files.writeString(
        directory().resolve("data/pg_hba.conf"),
        "host all " + USER + " 127.0.0.1/32 trust\nhostssl all all 127.0.0.1/32 scram-sha-256\n");
    sql("ALTER SYSTEM SET ssl = on");
    restart();
    return certificate;
  }

  /** Returns what pg_dump writes for this user. It starts by dropping what it will make. */
  public String dump(String user) {
    client(user, "pg_dump --clean --if-exists -f dump.sql postgres");
    try {
      return Files.readString(directory().resolve("dump.sql"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Runs one of PostgreSQL's clients, such as pg_dump, in its directory. It throws if that fails.
   */
  public void client(String user, String line) {
    run(command(line.replaceFirst(" ", " -h 127.0.0.1 -p %d -U %s ".formatted(port(), user))));
  }

  /** Stops it as an operator would. {@link #restart} starts it again. */
  public void shutDown() {
    run(command("pg_ctl -D data -m fast stop"));
  }

  /** Restarts it as a read-only standby, which has no primary to follow. */
  public void restartAsStandby() {
    kill();
    try {
      Files.createFile(directory().resolve("data/standby.signal"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    restart();
  }

  @Override
  boolean ready() {
    try (Connection connection = connect()) {
      return !connection.isClosed();
    } catch (SQLException e) {
      return false;
    }
  }

  /** Lets it give back its shared memory, which a kill would leave behind. */
  @Override
  void stop() {
    resume();
    if (ready()) {
      run(command("pg_ctl -D data -m immediate stop"));
    }
    kill();
  }

  private List<String> command(String line) {
    List<String> command = new ArrayList<>(List.of(line.split(" ", -1)));
    command.set(0, initdb.resolveSibling(command.get(0)).toString());
    return unprivileged(command);
  }

  /** Neither PostgreSQL nor PgBouncer will run as root. */
  static List<String> unprivileged(List<String> command) {
    List<String> wrapper =
        List.of("setpriv", "--reuid", NOBODY, "--regid", NOBODY, "--clear-groups");
    return ROOT ? Stream.concat(wrapper.stream(), command.stream()).toList() : command;
  }

  private static Stream<Path> debianDirectories() {
    File[] versions = new File("/usr/lib/postgresql").listFiles();
    return Stream.ofNullable(versions)
        .flatMap(Stream::of)
        .sorted(Comparator.reverseOrder())
        .map(version -> version.toPath().resolve("bin"));
  }
}
