package io.tailblame.sources.postgres;

import static java.util.stream.Collectors.joining;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sums up the catalog rows that can come and go and leave no trace: partitions, policies, roles,
 * operators, casts, and objects that take over a name. A relay that looks only before and after
 * cannot see those, so each fetch takes this sum before and after its query, and its value is
 * renewed only if the feed's slot has the same.
 *
 * <p>A server has no {@link Proof} to say what the query uses, so this goes by the words in it.
 * Operators and casts can be used with no word, so all of the user's count.
 *
 * <p>A grant or a name can also come and go between a fetch's two sums. The query can have seen it
 * only if its session read that part of the catalog again, which a session with warm caches never
 * does otherwise. So each sum comes with the session's own count of such reads.
 */
final class CatalogSum {
  /** For a backend that has no feed. */
  static final String NONE = "''";

  private static final Pattern PLAIN = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_$]*");
  private static final Pattern QUOTED = Pattern.compile("\"((?:[^\"]|\"\")++)\"");
  private static final Pattern ASCII_CAPITAL = Pattern.compile("[A-Z]");

  private static final String SQL =
      """
      (WITH RECURSIVE named AS (SELECT found.* FROM unnest(%1$s) word, pg_namespace n, LATERAL (
          SELECT oid, relname, relkind FROM pg_class WHERE relname = word AND relnamespace = n.oid
          UNION ALL SELECT oid, NULL, NULL FROM pg_proc WHERE proname = word AND pronamespace = n.oid
          UNION ALL SELECT oid, NULL, NULL FROM pg_type WHERE typname = word AND typnamespace = n.oid
          UNION ALL SELECT oid, NULL, NULL FROM pg_collation
            WHERE collname = word AND collnamespace = n.oid OFFSET 0) found
        WHERE nspname = ANY((SELECT current_schemas(false) || %1$s)::name[])
          AND NOT starts_with(nspname, 'pg_')),
      family(id) AS (SELECT oid FROM named WHERE relname = ANY(%2$s)
        UNION ALL SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = id),
      viewed(id) AS (SELECT oid FROM named WHERE relkind = 'v'
        UNION SELECT unnest(ARRAY(SELECT refobjid FROM pg_depend
          WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
            AND objid = ANY(ARRAY(SELECT oid FROM pg_rewrite WHERE ev_class = id)))) FROM viewed),
      role(id) AS (SELECT quote_ident(current_user)::regrole::oid
        UNION SELECT (SELECT relowner FROM pg_class WHERE oid = id AND relkind = 'v') FROM viewed
        UNION SELECT roleid FROM pg_auth_members JOIN role ON member = id)
      SELECT sum(part) FROM (SELECT hashoid(oid) FROM named UNION ALL SELECT hashoid(id) FROM family
        UNION ALL SELECT hashoid(oid) FROM pg_policy WHERE polrelid = ANY(ARRAY(TABLE family))
        UNION ALL SELECT hashoid(oid) FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT hashoid(oid) FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT hashoid(oid) FROM pg_opclass WHERE oid >= 16384 AND opcdefault
        UNION ALL SELECT hashoid(datdba) FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT hashtext((roleid, member)::text) FROM pg_auth_members
          WHERE member = ANY(ARRAY(TABLE role))
        UNION ALL SELECT hashtext((oid, rolsuper, rolinherit, rolbypassrls)::text) FROM pg_roles
          WHERE oid = ANY(ARRAY(TABLE role))) parts(part))""";

  /** A change to a table or its policies needs no count, since the fetch holds the table's lock. */
  private static final String READS =
      Stream.of(
              """
              auth_members_member_role authid_oid database_oid namespace_nspname namespace_oid
              class_relname_nsp proc_proname_args_nsp type_typname_nsp operator_oprname_l_r_n
              cast_source_target collation_name_enc_nsp opclass_am_name_nsp
              """
                  .split("\\s"))
          .map(name -> "pg_stat_get_xact_numscans('pg_catalog.pg_" + name + "_index'::regclass)")
          .collect(joining(" + "));

  /** One sum, and how often its session had read the catalog just before it and just after it. */
  record Taken(long readsBefore, String sum, long readsAfter) {
    /** What {@link CatalogSum#NONE} always gives. */
    static final Taken NONE = new Taken(0, "", 0);

    /** Reads the row of a {@link #statement}. */
    static Taken from(ResultSet row) throws SQLException {
      return new Taken(row.getLong(1), row.getString(2), row.getLong(3));
    }

    /** Returns whether all that ran between an earlier sum and this one saw this catalog. */
    boolean holdsSince(Taken earlier) {
      return sum.equals(earlier.sum)
          && readsBefore == earlier.readsAfter
          && readsAfter - readsBefore == earlier.readsAfter - earlier.readsBefore;
    }
  }

  private CatalogSum() {}

  /** Returns the statement that takes a sum. */
  static String statement(String sum) {
    return "SELECT %1$s, %2$s, %1$s;".formatted(sum.equals(NONE) ? "0" : READS, sum);
  }

  /** Returns an SQL expression, which no spelling of the query or the tables can make fail. */
  static String of(String query, Collection<String> watchedTables) {
    String tables = String.join(" ", watchedTables);
    return watchedTables.isEmpty()
        ? NONE
        : SQL.formatted(words(tables + " " + query), words(tables));
  }

  /** Returns an array of everything in the text that could be a name. */
  static String words(String sql) {
    Stream<String> plain = PLAIN.matcher(sql).results().map(MatchResult::group);
    return Stream.of(
            plain.flatMap(word -> Stream.of(word, word.toLowerCase(Locale.ROOT), foldAscii(word))),
            QUOTED.matcher(sql).results().map(name -> name.group(1).replace("\"\"", "\"")))
        .flatMap(words -> words)
        .distinct()
        .sorted()
        .map(SqlText::literal)
        .collect(joining(",", "ARRAY[", "]::name[]"));
  }

  /** PostgreSQL folds other letters too only where a character is one byte. */
  private static String foldAscii(String word) {
    return ASCII_CAPITAL
        .matcher(word)
        .replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT));
  }
}
