package io.tailblame.sources.postgres;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** Which transactions had ended, as queries see it, at one moment. */
record Snapshot(String text, long xmin, long xmax, Set<Integer> running) {
  static Snapshot take(Connection connection) throws SQLException {
    return parse(Jdbc.ask(connection, "SELECT pg_current_snapshot()"));
  }

  /** Returns the id of a transaction that is newer than every one that has written so far. */
  static long newXid(Connection connection) throws SQLException {
    return Long.parseLong(Jdbc.ask(connection, "SELECT pg_current_xact_id()"));
  }

  /** Parses {@code pg_current_snapshot()}, which prints as {@code xmin:xmax:running,...}. */
  static Snapshot parse(String text) {
    String[] parts = text.split(":", -1);
    return new Snapshot(
        text,
        Long.parseLong(parts[0]),
        Long.parseLong(parts[1]),
        Arrays.stream(parts[2].split(",", -1))
            .filter(xid -> !xid.isEmpty())
            .map(xid -> (int) Long.parseLong(xid))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns how many transactions have ended. Each commit raises it, in whatever order. */
  long ended() {
    return xmax - running.size();
  }

  /** A commit that still waits for a synchronous standby has not ended. */
  boolean hasEndedAllUpTo(long xid) {
    return xmin > xid;
  }

  /** Takes the stream's form of an id, its low 32 bits, which wrap round. */
  boolean sees(int xid) {
    return xid - (int) xmax < 0 && !running.contains(xid);
  }
}
