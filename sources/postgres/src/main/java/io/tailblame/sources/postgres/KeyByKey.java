package io.tailblame.sources.postgres;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.core.Parser;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLWarning;

/**
 * Runs a fetch's query for each key in a subtransaction of its own, in one round trip. So a key
 * whose row raises an error fails alone, and each of the others is worked out once.
 */
final class KeyByKey {
  /**
   * A block has neither parameters nor a result, so those pass through settings. Each error comes
   * as a notice, with its key's place.
   */
  private static final String STATEMENTS =
      """
      SELECT set_config('tailblame.query', ?, true), set_config('tailblame.limit', ?, true),
        set_config('tailblame.keys', ?::text[]::text, true);
      DO $$ DECLARE
        keys text[] := current_setting('tailblame.keys');
        answer record;
        answers jsonb[] := '{}';
      BEGIN
        FOR place IN 1 .. cardinality(keys) LOOP
          BEGIN
            FOR answer IN EXECUTE current_setting('tailblame.query')
              USING current_setting('tailblame.limit')::int, keys[place], keys[place], 2
            LOOP
              answers := array_append(answers, to_jsonb(answer));
            END LOOP;
          EXCEPTION
            WHEN insufficient_resources OR lock_not_available THEN RAISE;
            WHEN OTHERS THEN
              RAISE INFO USING MESSAGE = SQLERRM, ERRCODE = SQLSTATE, DETAIL = place, HINT = 'tailblame';
          END;
        END LOOP;
        PERFORM set_config('tailblame.answers', to_jsonb(answers)::text, true);
      END $$;
      SELECT * FROM jsonb_to_recordset(current_setting('tailblame.answers')::jsonb)
        r(k text, matches bool, v %s, size int, raw bool)
      """;

  private KeyByKey() {}

  /** Returns statements whose second result has the query's rows. */
  static String statements(boolean binaryValues) {
    return STATEMENTS.formatted(binaryValues ? "bytea" : "text");
  }

  /**
   * Takes a query whose parameters are the limit on bytes, its key twice, and the limit on rows.
   */
  static List<Object> parameters(String query, int maxValueBytes, List<String> keys)
      throws SQLException {
    String numbered = Parser.parseJdbcSql(query, true, true, false, false, false).get(0).nativeSql;
    return List.of(numbered, Integer.toString(maxValueBytes), keys.toArray(String[]::new));
  }

  /** Returns the reason for each key that raised an error. */
  static Map<String, String> failures(Results results, List<String> keys) throws SQLException {
    Map<String, String> reasons = new HashMap<>();
    for (SQLWarning note = results.notes(); note != null; note = note.getNextWarning()) {
      var said = note instanceof PSQLWarning warning ? warning.getServerErrorMessage() : null;
      if (said != null && "tailblame".equals(said.getHint())) {
        String key = keys.get(Integer.parseInt(Database.detail(note)) - 1);
        reasons.put(key, Database.reasonFor(new PSQLException(said)));
      }
    }
    return reasons;
  }
}
