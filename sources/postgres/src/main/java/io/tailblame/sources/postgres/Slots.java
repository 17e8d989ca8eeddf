package io.tailblame.sources.postgres;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.postgresql.replication.LogSequenceNumber;

/** Lists, makes and drops our replication slots on one server. For one thread. */
final class Slots {
  private static final String LIST =
      """
      SELECT slot_name, coalesce(active_pid, 0), wal_status = 'lost', coalesce(confirmed_flush_lsn, '0/0'),
        database = current_database()
      FROM pg_replication_slots ORDER BY slot_name
      """;

  /** The default is 8 GB. A healthy feed keeps a minute of log, or less. */
  private static final String END_OVERSIZED =
      """
      SELECT slot_name, pg_terminate_backend(pid)
      FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
      WHERE temporary AND slot_name ~ '^tailblame(_[0-9a-f]+){4}$' AND usename = session_user
        AND pg_current_wal_lsn() - restart_lsn > 8 * pg_size_bytes(current_setting('max_wal_size'))
      """;

  /**
   * A slot as the server has it.
   *
   * @param reader the process that has it, or 0
   * @param lost whether the server has given up the log that it needs
   * @param here whether it is in this database
   */
  record State(Slot slot, int reader, boolean lost, long confirmedLsn, boolean here) {}

  private final Database database;
  private final Connection control;

  Slots(Database database, Connection control) {
    this.database = database;
    this.control = control;
  }

  private List<State> list() throws SQLException {
    List<State> states = new ArrayList<>();
    for (List<String> row : Jdbc.rows(control, LIST)) {
      Slot.parse(row.get(0))
          .map(
              slot ->
                  new State(
                      slot,
                      Integer.parseInt(row.get(1)),
                      row.get(2).equals("t"),
                      LogSequenceNumber.valueOf(row.get(3)).asLong(),
                      row.get(4).equals("t")))
          .ifPresent(states::add);
    }
    return states;
  }

  Optional<State> find(Slot slot) throws SQLException {
    return list().stream().filter(state -> state.slot().equals(slot)).findFirst();
  }

  List<State> idle() throws SQLException {
    return list().stream().filter(state -> state.reader() == 0).toList();
  }

  /** Ends this user's temporary slots that keep too much log, and returns their names. */
  List<String> endOversized() throws SQLException {
    Jdbc.execute(control, "SET ROLE NONE");
    return Jdbc.rows(control, END_OVERSIZED).stream().map(row -> row.get(0)).toList();
  }

  /** Returns where the new slot starts. A temporary one goes with the replication connection. */
  long create(Slot slot, boolean temporary, Connection replication) throws SQLException, Refusal {
    String command =
        "CREATE_REPLICATION_SLOT %s %s LOGICAL pgoutput NOEXPORT_SNAPSHOT"
            .formatted(slot.name(), temporary ? "TEMPORARY" : "");
    try {
      return LogSequenceNumber.valueOf(Jdbc.rows(replication, command).get(0).get(1)).asLong();
    } catch (SQLException e) {
      if ("55P03".equals(e.getSQLState())) {
        throw new Refusal("the feed cannot start until a long write transaction ends");
      }
      if ("53400".equals(e.getSQLState())) { // All are in use, so make room for the next try.
        drop(idle().stream().limit(1).toList());
      }
      throw e;
    }
  }

  /** Makes a temporary copy of a slot, which goes with the replication connection. */
  static void copy(Slot from, Slot to, Connection replication) throws SQLException {
    Jdbc.rows(
        replication, "SELECT pg_copy_logical_replication_slot(?, ?, true)", from.name(), to.name());
  }

  /** Moves up a slot that is not being read. */
  static void advance(Slot slot, long lsn, Connection replication) throws SQLException {
    String position = LogSequenceNumber.valueOf(lsn).asString();
    Jdbc.rows(
        replication, "SELECT pg_replication_slot_advance(?, ?::pg_lsn)", slot.name(), position);
  }

  private static boolean isTaken(SQLException error) {
    return "55006".equals(error.getSQLState());
  }

  /** Drops those that no reader has taken up in the meantime. */
  void drop(List<State> unused) throws SQLException {
    if (unused.isEmpty()) {
      return;
    }
    try (Connection replication = database.connectForReplication()) {
      Jdbc.execute(replication, "SET ROLE NONE"); // A default role may lack the right.
      for (State state : unused) {
        try {
          Jdbc.execute(replication, "DROP_REPLICATION_SLOT " + state.slot().name());
        } catch (SQLException e) {
          if (!isTaken(e) && !"42704".equals(e.getSQLState())) { // Or it is gone already.
            throw e;
          }
        }
      }
    }
  }
}
