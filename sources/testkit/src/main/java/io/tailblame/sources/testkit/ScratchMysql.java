package io.tailblame.sources.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A new MariaDB or MySQL with a binary log, and the database {@code shop}. It needs MariaDB's
 * driver.
 */
public final class ScratchMysql extends Child {
  public static final String USER = "root";

  private static final List<String> SMALL =
      List.of(
          "--innodb-buffer-pool-size=32M",
          "--innodb-flush-log-at-trx-commit=2",
          "--innodb-use-native-aio=0",
          "--innodb-doublewrite=0",
          "--user=" + System.getProperty("user.name"));

  /** Which server to run. */
  public enum Flavour {
    MARIADB,
    MYSQL;

    /** MySQL is installed only where micromamba is. */
    public boolean isInstalled() {
      return this == MARIADB || Files.isExecutable(server());
    }

    private Path server() {
      return this == MYSQL
          ? TOOLS.resolve("mysql-8/bin/mysqld")
          : find("mariadbd", Stream.of(Path.of("/usr/sbin")));
    }
  }

  public final Flavour flavour;

  public ScratchMysql(Flavour flavour, String... options) {
    this.flavour = flavour;
    String server = flavour.server().toString();
    boolean mysql = flavour == Flavour.MYSQL;
    String log = mysql ? "--innodb-redo-log-capacity=32M" : "--innodb-log-file-size=16M";
    run(
        mysql
            ? command(server, log + " --initialize-insecure")
            : command(
                "mariadb-install-db",
                log
                    + " --auth-root-authentication-method=normal --skip-test-db --skip-name-resolve"));
    List<String> serve =
        command(
            server,
            "%s --port=%s --server-id=%2$s --bind-address=127.0.0.1 --socket=socket --log-bin=binlog --sync-binlog=0 --max-allowed-packet=64M%s"
                .formatted(
                    log,
                    port(),
                    mysql ? " --mysqlx=0 --gtid-mode=ON --enforce-gtid-consistency" : ""));
    serve.addAll(List.of(options));
    start(serve);
    runScript("", "CREATE DATABASE shop CHARACTER SET utf8mb4");
  }

  public String url() {
    return "jdbc:mariadb://127.0.0.1:" + port() + "/shop";
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(url() + "?allowMultiQueries=true", USER, "");
  }

  /** Runs a script with the {@code mariadb} client, and returns what that prints. */
  public String sql(String script) {
    return runScript("shop", script);
  }

  /** Has it replicate all that a primary has ever done. */
  public void follow(ScratchMysql primary) {
    String start =
        flavour == Flavour.MYSQL
            ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %s, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1"
            : "RESET MASTER; CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %s, MASTER_USER = 'root', MASTER_USE_GTID = slave_pos";
    sql("DROP DATABASE shop; " + start.formatted(primary.port()) + "; START REPLICA");
    TestCache.eventually().ignoreExceptions().until(() -> sql("SELECT 1").equals("1"));
  }

  private String runScript(String database, String script) {
    try {
      String words =
          "mariadb --no-defaults --skip-ssl -h127.0.0.1 -P%s -uroot -Nrc --default-character-set=utf8mb4 %s";
      Process client =
          new ProcessBuilder(words.formatted(port(), database).split(" "))
              .redirectErrorStream(true)
              .start();
      try (OutputStream input = client.getOutputStream()) {
        input.write(script.getBytes(UTF_8));
      }
      String printed = new String(client.getInputStream().readAllBytes(), UTF_8).strip();
      if (client.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(printed);
      }
      return printed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> command(String program, String options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                program,
                "--no-defaults",
                "--datadir=" + directory().resolve("data"),
                "--tmpdir=" + directory()));
    command.addAll(SMALL);
    command.addAll(List.of(options.split(" ")));
    return command;
  }
}
