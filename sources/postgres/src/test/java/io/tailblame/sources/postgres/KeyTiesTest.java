package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Checks the proof against PostgreSQL itself, on queries made at random. */
class KeyTiesTest extends EachVersion {
  private static final int QUERIES = Integer.getInteger("queries", 200);
  private static final long SEED = Long.getLong("seed", 1);

  private final Random random = new Random(SEED);
  private int aliases;

  @Test
  void anAcceptedQueryNeverDependsOnTheRowsOfOtherKeys() throws SQLException, Refusal {
    db.sql(
        """
        CREATE TABLE t (k int, x int); CREATE SCHEMA alone;
        INSERT INTO t VALUES (2, 2), (2, 1), (2, NULL), (1, 2), (1, 1), (3, 2), (3, 3), (NULL, 2);
        CREATE TABLE alone.t AS SELECT * FROM t WHERE k = 2
        """);
    int accepted = 0;
    try (Connection connection = new Database(db.url(), ScratchPostgres.USER, null).connect()) {
      for (int i = 0; i < QUERIES; i++) {
        String query =
            "SELECT k, x FROM (%s) top WHERE %s = ANY(?) ORDER BY 1, 2"
                .formatted(select(1 + random.nextInt(3)), pick("k", "k", "k", "x"));
        Node tree = Proof.tree(connection, query);
        if (KeyTies.scans(tree, Catalog.usedBy(tree, connection)).stream()
            .allMatch(scan -> scan.tiedColumns().contains(1L))) {
          accepted++;
          List<List<String>> withOthers = Jdbc.rows(connection, query, new int[] {2});
          assertThat(Jdbc.rows(connection, query.replace(" t)", " alone.t)"), new int[] {2}))
              .as(query)
              .isEqualTo(withOthers);
        }
      }
    }
    assertThat(accepted).isBetween(QUERIES / 10, QUERIES * 9 / 10);
  }

  /** Returns a query whose columns are k and x. */
  private String select(int depth) {
    if (depth == 0) {
      return "(SELECT k, x FROM t)";
    }
    String shape =
        pick(
            "SELECT $c k, $d x FROM $A $join $B ON $on",
            "SELECT $c k, $d x FROM $A $join $B ON $on",
            "SELECT $c k, $d x FROM $A $join $B ON $on WHERE $on",
            "SELECT k, $b.x FROM $A $join $B USING (k)",
            "SELECT $c k, $d x FROM $A FULL JOIN $B ON $a.k = $b.k",
            "SELECT $a.k, (SELECT sum($b.x)::int FROM $B WHERE $on) x FROM $A",
            "SELECT k, x FROM $A WHERE $not EXISTS (SELECT FROM $B WHERE $on)",
            "SELECT k, x FROM $A WHERE $col $not IN (SELECT $col FROM $B)",
            "SELECT $a.k, l.x FROM $A, LATERAL (SELECT $b.x FROM $B WHERE $on ORDER BY 1 LIMIT 1) l",
            "SELECT k, count(*)::int x FROM $A GROUP BY $group",
            "SELECT max(k) k, max(x) x FROM $A GROUP BY $col",
            "SELECT k, (count(*) OVER (PARTITION BY $col))::int x FROM $A",
            "SELECT DISTINCT ON (k) k, x FROM $A ORDER BY k, x",
            "SELECT DISTINCT ON (x) k, x FROM $A ORDER BY x, k",
            "SELECT k, x FROM $A ORDER BY 1, 2 $limit",
            "SELECT k, x FROM $A $set SELECT $col, x FROM $B",
            "WITH w AS (SELECT * FROM $A) SELECT $c k, $d x FROM w $a $join w $b ON $on");
    return fill(shape, depth);
  }

  private String fill(String shape, int depth) {
    String text = shape.replace("$A", "($1) $a").replace("$B", "($2) $b");
    Map<String, List<String>> choices =
        new LinkedHashMap<>(); // In this order, since some hold others.
    choices.put(
        "$on",
        List.of("$c = $d", "$a.k = $b.k", "$a.k = $b.k AND $c > 1", "$a.k = $b.k OR $c = 3"));
    choices.put("$col", List.of("k", "k", "x"));
    choices.put("$c", List.of("$a.k", "$a.k", "$b.k", "$a.x"));
    choices.put("$d", List.of("$b.k", "$b.x", "$a.x"));
    choices.put("$join", List.of("JOIN", "LEFT JOIN", "RIGHT JOIN"));
    choices.put("$not", List.of("", "NOT"));
    choices.put("$group", List.of("k", "k, x", "ROLLUP (k)"));
    choices.put("$limit", List.of("", "LIMIT 3", "OFFSET 1"));
    choices.put("$set", List.of("UNION", "UNION ALL", "EXCEPT", "INTERSECT"));
    for (Map.Entry<String, List<String>> choice : choices.entrySet()) {
      for (int at = text.indexOf(choice.getKey()); at >= 0; at = text.indexOf(choice.getKey())) {
        String picked = pick(choice.getValue().toArray(String[]::new));
        text = text.substring(0, at) + picked + text.substring(at + choice.getKey().length());
      }
    }
    return text.replace("$a", "a" + aliases++)
        .replace("$b", "b" + aliases++)
        .replace("$1", select(random.nextInt(depth)))
        .replace("$2", select(random.nextInt(depth)));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
