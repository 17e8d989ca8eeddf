package io.tailblame.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The PostgreSQL that is on the PATH. */
public final class Postgres extends SqlServer {
  public static final String ADMINISTRATOR = "audit";

  private static final String SETTINGS =
      "-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c wal_level=logical -c fsync=off";

  public Postgres(Path directory, int port, Verdict verdict) throws IOException {
    this(directory, port, SETTINGS, verdict);
  }

  /** One that keeps enough of its log for a replica that has no slot to catch up. */
  public static Postgres ofPair(Path directory, int port, Verdict verdict) throws IOException {
    return new Postgres(directory, port, SETTINGS + " -c wal_keep_size=1GB", verdict);
  }

  private Postgres(Path directory, int port, String settings, Verdict verdict) throws IOException {
    super(directory, port, unprivileged("postgres -D data -p " + port + " " + settings), verdict);
    Files.setPosixFilePermissions(
        directory.getParent(), PosixFilePermissions.fromString("rwx--x--x"));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx-wx-wx"));
  }

  @Override
  public void create() throws IOException, InterruptedException {
    child.runBeside(
        unprivileged("initdb -D data -A trust -E UTF8 --no-sync -U " + ADMINISTRATOR), "");
    child.restart();
    must("CREATE ROLE cache LOGIN PASSWORD '%s'".formatted(Fleet.BACKEND_PASSWORD));
  }

  @Override
  public String type() {
    return "postgres";
  }

  @Override
  public String url(String address) {
    return "jdbc:postgresql://" + address + "/postgres";
  }

  @Override
  public Connection connect() throws SQLException {
    return DriverManager.getConnection(url(), ADMINISTRATOR, "");
  }

  @Override
  public List<String> client() {
    return Child.words(
        "psql -v ON_ERROR_STOP=1 -h 127.0.0.1 -p %d -U %s postgres".formatted(port, ADMINISTRATOR));
  }

  @Override
  public String orUpdate() {
    return "ON CONFLICT (id) DO UPDATE SET body = excluded.body";
  }

  @Override
  public void crash() throws IOException, InterruptedException {
    child.end("QUIT");
  }

  @Override
  public void shutDown() throws IOException, InterruptedException {
    child.end("INT");
  }

  @Override
  public void follow(int primaryPort) throws IOException {
    Files.writeString(
        child.directory.resolve("data/postgresql.auto.conf"),
        "primary_conninfo = 'host=127.0.0.1 port=%d user=%s'\nwal_retrieve_retry_interval = 200ms\n"
            .formatted(primaryPort, ADMINISTRATOR));
    startAsStandby();
  }

  public void startAsStandby() throws IOException {
    Files.setPosixFilePermissions(
        Files.createFile(child.directory.resolve("data/standby.signal")),
        PosixFilePermissions.fromString("rw-rw-rw-"));
    child.restart();
  }

  @Override
  public void promote() throws IOException {
    must("SELECT pg_promote()");
  }

  public void set(String setting, String value) throws IOException {
    must("ALTER SYSTEM SET %s = '%s'".formatted(setting, value));
    must("SELECT pg_reload_conf()");
  }

  /** PostgreSQL does not run as root. */
  private static List<String> unprivileged(String command) {
    List<String> words = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      words.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    words.addAll(Child.words(command));
    return words;
  }
}
