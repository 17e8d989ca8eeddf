package io.tailblame.sources.postgres;

import io.tailblame.sources.postgres.WatchedTables.KeyColumn;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shows that the stream will name every key whose value changes, for as long as the fingerprint
 * holds. It has three parts: {@link Purity}, {@link KeyTies} and {@link WatchedTables}.
 *
 * <p>They read the tree that PostgreSQL makes of the query, with names resolved and with views and
 * row security written out, but before the planner has dropped or inlined anything.
 *
 * @param keyColumns by table OID, partitions included
 * @param flaw why the query cannot be followed, or null if it can. This too stands for as long as
 *     the fingerprint holds.
 */
record Proof(Fingerprint fingerprint, Map<Long, String> keyColumns, @Nullable String flaw) {
  private static final String PRINT_TREES =
      "SET client_min_messages = log; SET debug_pretty_print = off; SET debug_print_rewritten = on";

  static Proof attempt(Connection connection, Watch watch) throws SQLException, Refusal {
    Map<Long, String> watched = WatchedTables.resolve(connection, watch);
    List<String> objects =
        Fingerprint.objects(
            Catalog.usedBy(tree(connection, watch.query()), connection), watched.keySet());
    Fingerprint fingerprint = Fingerprint.take(connection, objects, watch.publication());

    // Whatever changes from here on changes the fingerprint too.
    Node tree = tree(connection, watch.query());
    Catalog catalog = Catalog.usedBy(tree, connection);
    if (!watched.equals(WatchedTables.resolve(connection, watch))
        || !objects.equals(Fingerprint.objects(catalog, watched.keySet()))) {
      throw new Refusal("what the query reads has just changed");
    }
    try {
      Purity.require(tree, unused(QueryShape.replaceParameter(watch.query(), "$1")), catalog);
      if (Purity.hasTimeLiteral(tree, catalog)) {
        ClockLiterals.refuse(connection, watch.query());
      }
      Map<Long, KeyColumn> columns =
          WatchedTables.require(connection, watched, watch.publication());
      for (KeyTies.Scan scan : KeyTies.scans(tree, catalog)) {
        requireTied(scan, columns.get(scan.table()), connection);
      }
      Map<Long, String> names = new HashMap<>();
      columns.forEach((table, column) -> names.put(table, column.name()));
      return new Proof(fingerprint, Map.copyOf(names), null);
    } catch (Refusal e) {
      return new Proof(fingerprint, Map.of(), Refusal.reasonFor(e));
    }
  }

  /** Has the server parse the query, but neither plan nor run it. */
  static Node tree(Connection connection, String query) throws SQLException, Refusal {
    Jdbc.execute(connection, PRINT_TREES);
    try (PreparedStatement statement = connection.prepareStatement(unused(query))) {
      statement.setNull(1, Types.OTHER);
      statement.execute();
      for (SQLWarning note = statement.getWarnings(); note != null; note = note.getNextWarning()) {
        List<Node> trees = Node.parse(Database.detail(note));
        if (trees.size() == 1 && trees.get(0).has("cteList")) {
          return trees.get(0).child("cteList").child("ctequery");
        }
      }
      throw new Refusal("this server does not show how it reads the query");
    } finally {
      Jdbc.execute(connection, "RESET debug_print_rewritten; RESET client_min_messages");
    }
  }

  private static String unused(String query) {
    return "WITH unused AS (SELECT FROM (" + query + "\n) q) SELECT";
  }

  private static void requireTied(
      KeyTies.Scan scan, @Nullable KeyColumn column, Connection connection)
      throws SQLException, Refusal {
    if (column != null && (column.number() == 0 || scan.tiedColumns().contains(column.number()))) {
      return;
    }
    String sql =
        "SELECT r::regclass, (SELECT min(quote_ident(attname)) FROM pg_attribute"
            + " WHERE attrelid = r AND attnum = ANY(?)) FROM CAST(? AS oid) r";
    long[] tied = scan.tiedColumns().stream().mapToLong(Long::longValue).toArray();
    List<String> names = Jdbc.rows(connection, sql, tied, scan.table()).get(0);
    String table = names.get(0);
    String fix = "watch it as " + table + ": " + (names.get(1).isEmpty() ? "\"*\"" : names.get(1));
    throw new Refusal(
        column == null
            ? "the query reads %s, which is not watched; %s".formatted(table, fix)
            : "the query reads rows of %s whose %s may not be the key; %s%s"
                .formatted(table, column.name(), fix, names.get(1).isEmpty() ? "" : ", or \"*\""));
  }
}
