package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.nio.file.Files;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup is restored and the binary log replayed, while the cache runs. */
class RecoveryTest extends EachFlavour {
  private static final String MANY_ROWS =
      "INSERT INTO p SELECT id + (SELECT MAX(id) FROM p), v FROM p;".repeat(12);

  private MysqlHeartbeat openHeartbeat() throws Exception {
    return MysqlHeartbeat.open(new MysqlPrimary(new MysqlLogin(db.url(), "follower", null)));
  }

  private void beat() throws Exception {
    MysqlHeartbeat heartbeat = openHeartbeat();
    heartbeat.write(1, 2);
    heartbeat.connection().close();
  }

  private MysqlChangeTable setUp() {
    db.sql(backendAt(db.url()).replicaSql());
    return installChangeTable();
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, true",
    "true, true, true",
    "false, true, true",
    "true, true, false",
    "false, true, false"
  })
  void aReplayRecoversEveryWrite(boolean fromFiles, boolean appWrites, boolean gtids)
      throws Exception {
    db.restart();
    MysqlChangeTable changes = setUp();
    db.sql("FLUSH LOGS");
    db.kill();
    db.copy("data", "backup");
    db.restart();
    try (Sealer reader = new Sealer(changes)) {
      for (int id = 10; id < 15; id++) {
        db.sql("INSERT INTO p VALUES (" + id + ", 'logged')");
        reader.round();
        beat();
      }
    }
    List<String> transactions = newestLog();
    db.sql("DO SLEEP(1)"); // The server tells its start, and a table's, in whole seconds.
    if (fromFiles) {
      db.kill();
      db.copy("backup", "data");
      db.restart();
    } else {
      resetTheShop();
      setUp();
    }

    if (!gtids && flavour == Flavour.MYSQL) {
      // Only without GTIDs do heartbeats go on during a replay.
      db.sql(
          "SET GLOBAL gtid_mode = ON_PERMISSIVE; SET GLOBAL gtid_mode = OFF_PERMISSIVE; SET GLOBAL gtid_mode = OFF");
    }

    try (Sealer reader = new Sealer(changes);
        Connection app = db.connect()) {
      String recovered = "SELECT COUNT(*) FROM p WHERE v = 'logged'";
      for (String transaction : transactions) {
        String before = Jdbc.ask(app, recovered);
        if (appWrites) {
          db.sql("UPDATE p SET v = UUID() WHERE id = 1");
          if (gtids && flavour == Flavour.MYSQL && !transaction.equals(transactions.get(0))) {
            assertThatThrownBy(this::beat).hasMessageContaining("once the recovery has ended");
          } else {
            beat();
          }
        }
        db.sql(transaction);
        List<String> dropped = reader.dropped();
        if (!Jdbc.ask(app, recovered).equals(before)) {
          assertThat(dropped).containsAnyOf("1" + before, Sealer.EVERY_KEY);
        }
      }
      assertThat(Jdbc.ask(app, recovered)).isEqualTo("5");
    }
  }

  /** Whatever we logged would take the GTID of a transaction that is yet to be replayed. */
  @Test
  void nothingIsWrittenToARestartedServerUntilAClientWrites() throws Exception {
    MysqlChangeTable changes = setUp();
    db.sql("UPDATE p SET v = 'waiting'; DO SLEEP(1)");
    db.restart();
    String logged = db.sql("SHOW BINARY LOGS");

    new Sealer(changes).close();
    assertThatThrownBy(this::beat).hasMessageContaining("no client has written");
    assertThat(db.sql("SHOW BINARY LOGS")).isEqualTo(logged);
  }

  @Test
  void noHeartbeatTakesAGtidDuringAReplay() throws Exception {
    db.sql(backendAt(db.url()).replicaSql());
    db.sql("FLUSH LOGS; INSERT INTO p VALUES (10, 'logged'); DELETE FROM p WHERE id = 10");
    String first = newestLog().get(0);
    db.restart();

    db.sql("/*M! SET GLOBAL gtid_strict_mode = 1 */;" + first);

    assertThatThrownBy(this::beat).hasMessageContaining("once the recovery has ended");
    db.restart();
    db.sql("DELETE FROM p WHERE id = 10");
    beat();
  }

  @Test
  void noHeartbeatTakesAGtidBetweenADumpAndItsReplay() throws Exception {
    assumeTrue(flavour == Flavour.MYSQL);
    db.restart();
    setUp();
    MysqlHeartbeat running = openHeartbeat();
    running.write(1, 2);

    db.sql("RESET BINARY LOGS AND GTIDS; SET sql_log_bin = 0; INSERT INTO p VALUES (10, 'dumped')");

    assertThatThrownBy(() -> running.write(1, 4)).hasMessageContaining("was reset");
    assertThatThrownBy(this::beat).hasMessageContaining("was reset");
    assertThat(db.sql("SELECT @@gtid_executed")).isEmpty();
    running.connection().close();
  }

  @Test
  void replayedRowsThatBringNoChangeRowsEndTheEpoch() throws Exception {
    db.sql("FLUSH LOGS; INSERT INTO p VALUES (10, 'logged'); DELETE FROM p WHERE id = 10");
    String undoing = newestLog().get(0);
    try (Sealer reader = new Sealer(setUp())) {
      db.sql(undoing);

      assertThat(reader.dropped()).containsExactly(Sealer.EVERY_KEY);
    }
  }

  @Test
  void aBacklogFromBeforeARestartIsClearedAfterTheFirstWrite() throws Exception {
    MysqlChangeTable changes = setUp();
    db.sql(MANY_ROWS + "DO SLEEP(1)");
    db.restart();
    assertThatThrownBy(() -> new Sealer(changes)).hasMessageContaining("The next write clears");

    db.sql("DELETE FROM p WHERE id = 1");
    try (Sealer reader = new Sealer(changes)) {
      db.sql("DELETE FROM p WHERE id = 2");
      assertThat(reader.dropped()).containsExactly("2");
    }
  }

  /** Returns the row events of the newest binary log, as the statements that replay them. */
  private List<String> newestLog() throws Exception {
    try (Connection connection = db.connect()) {
      List<List<String>> logs = Jdbc.rows(connection, "SHOW BINARY LOGS");
      String name = logs.get(logs.size() - 1).get(0);
      byte[] log = Files.readAllBytes(db.directory().resolve("data").resolve(name));
      List<String> transactions = new ArrayList<>();
      StringBuilder format = new StringBuilder();
      StringBuilder open = new StringBuilder();
      int start = -1;
      for (List<String> event : Jdbc.rows(connection, "SHOW BINLOG EVENTS IN '" + name + "'")) {
        String type = event.get(2);
        if (start < 0 && type.matches("Format_desc|Table_map")) {
          start = Integer.parseInt(event.get(1));
        }
        if (type.equals("Format_desc") || event.get(5).endsWith("STMT_END_F")) {
          byte[] events = Arrays.copyOfRange(log, start, Integer.parseInt(event.get(4)));
          (type.equals("Format_desc") ? format : open)
              .append("BINLOG '" + Base64.getEncoder().encodeToString(events) + "';");
          start = -1;
        } else if (type.equals("Xid")) {
          transactions.add(
              format + "/*!80000 SET gtid_next = AUTOMATIC */; BEGIN;" + open + "COMMIT");
          open.setLength(0);
        }
      }
      return transactions;
    }
  }
}
