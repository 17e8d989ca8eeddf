package io.tailblame.sources.postgres;

import java.sql.SQLException;
import org.postgresql.core.Parser;

/**
 * The statements that fetch a batch in one round trip though some of its keys raise errors.
 *
 * <p>A cursor works the keys out in order, and gives one row for each. So an error belongs to the
 * first key that has yet to give its row. The values before it are kept, and a new cursor starts
 * after it. No key is worked out twice, and work that the keys share is repeated only after an
 * error.
 */
final class Sieve {
  /** The key that is being worked out, in one plan for all the keys that are left. */
  static final String EACH_KEY = "tailblame_keys.tailblame_key";

  /** The same as a constant, for a query that is planned for each key. */
  static final String NEXT_KEY = "tailblame_next";

  /** A cursor would otherwise be planned for a tenth of its rows. */
  private static final String STATEMENTS =
      """
      SET LOCAL cursor_tuple_fraction = 1; DECLARE tailblame_in CURSOR FOR SELECT ?::%s[];
      DO %s; FETCH ALL FROM tailblame_out""";

  /**
   * The cursor opens outside the block that catches errors, so its locks outlast them. The {@link
   * CatalogSum} relies on that.
   */
  private static final String BLOCK =
      """
      #variable_conflict use_column
      DECLARE
        tailblame_in refcursor := 'tailblame_in';
        tailblame_out refcursor := 'tailblame_out';
        tailblame_rows refcursor;
        tailblame_row record;
        tailblame_left %1$s[];
        tailblame_next %1$s;
        tailblame_notes jsonb[] := '{}';
        tailblame_values %2$s[] := '{}';
        tailblame_done int := 0;
      BEGIN
        FETCH tailblame_in INTO tailblame_left;
        WHILE cardinality(tailblame_left) > 0 LOOP
          tailblame_next := tailblame_left[1];
          OPEN tailblame_rows NO SCROLL FOR
            SELECT * FROM unnest(%4$s) tailblame_keys(tailblame_key), LATERAL (
              SELECT (array_agg(v) FILTER (WHERE raw = %3$s))[1] AS v, jsonb_build_object('copies', count(*),
                'k', min(k), 'matches', bool_and(matches), 'size', max(size), 'raw', bool_or(raw)) AS note
              FROM (%5$s) r(k, matches, v, size, raw)) each_key;
          BEGIN
            LOOP
              FETCH tailblame_rows INTO tailblame_row;
              EXIT WHEN NOT FOUND;
              %6$s
              tailblame_values[tailblame_done + 1] := tailblame_row.v;
              tailblame_notes[tailblame_done + 1] := tailblame_row.note;
              tailblame_left := array_remove(tailblame_left, tailblame_row.tailblame_key);
              tailblame_done := tailblame_done + 1;
            END LOOP;
          EXCEPTION
            WHEN insufficient_resources OR lock_not_available OR transaction_rollback THEN RAISE;
            WHEN OTHERS OR assert_failure THEN
              tailblame_done := tailblame_done + 1;
              tailblame_values[tailblame_done] := NULL;
              tailblame_notes[tailblame_done] := jsonb_build_object('copies', 1,
                'k', tailblame_left[1]::text, 'matches', true, 'raw', %3$s, 'state', SQLSTATE, 'message', left(SQLERRM, 500));
              tailblame_left := tailblame_left[2:];
          END;
          CLOSE tailblame_rows;
        END LOOP;
        OPEN tailblame_out FOR SELECT k, matches, v, size, raw, state, message
          FROM unnest(tailblame_values, tailblame_notes) kept(v, note),
            jsonb_to_record(note) n(k text, matches bool, size int, raw bool, state text, message text, copies int),
            generate_series(1, copies);
      END
      """;

  /** Text with no spelling in UTF-8 would otherwise raise its error only as the result is sent. */
  private static final String CHECK_TEXT = "PERFORM convert_to(tailblame_row.v, 'UTF8');";

  private Sieve() {}

  /**
   * Returns statements that take an array of keys. They give the query's rows, with two more
   * columns that are null, and for each bad key a row in which those are its error's state and
   * message.
   *
   * @param key {@link #EACH_KEY} or {@link #NEXT_KEY}
   * @param rows the query for that key, with the columns that a {@link FetchStatement} reads
   */
  static String around(String rows, String key, QueryShape shape) throws SQLException {
    // The driver leaves its escapes alone inside a string.
    String unescaped = Parser.replaceProcessing(rows, true, true);
    String sent = Parser.parseJdbcSql(unescaped, true, true, true, false, false).get(0).nativeSql;
    String type = shape.keyType().sqlName();
    String block =
        BLOCK.formatted(
            type,
            shape.binaryValues() ? "bytea" : "text",
            shape.binaryValues(),
            key.equals(NEXT_KEY) ? "ARRAY[" + NEXT_KEY + "]" : "tailblame_left",
            sent,
            shape.binaryValues() ? "" : CHECK_TEXT);
    return STATEMENTS.formatted(type, SqlText.literal(block));
  }
}
