package io.tailblame.sources.postgres;

import java.util.List;
import java.util.regex.Pattern;

/**
 * What the text of a query, and of all that it leads to, says of settings with dotted names.
 *
 * @param quoted the names that it quotes and does not assign, so that it may read them
 * @param nullIfEmpty those of them that it only reads through {@code nullif(..., '')}
 * @param worksOutNames whether it also reads a setting whose name is an expression
 */
record QueryCode(List<String> quoted, List<String> nullIfEmpty, boolean worksOutNames) {
  static final QueryCode NONE = new QueryCode(List.of(), List.of(), false);

  /**
   * Takes a query, and returns its text with that of its views, policies and functions, in lower
   * case. Behind a view, any role's policy may apply. Writing one out locks its tables, so that is
   * done only if it calls {@code current_setting}, by its two OIDs, or a function of the user's.
   */
  static final String TEXT =
      """
      WITH RECURSIVE used(id, source, as_us) AS (SELECT 0::oid, ? COLLATE "C", true
        UNION SELECT next.* FROM used,
        LATERAL (SELECT ARRAY(SELECT DISTINCT coalesce(m[1], lower(m[2]))::name
          FROM regexp_matches(source, $$"([^"]+)"|((?:\\w|[^[:ascii:]])+)$$, 'g') m) OFFSET 0) w(words),
        LATERAL (SELECT named.oid, '', as_us FROM unnest(words) word, pg_namespace n, LATERAL (
              SELECT oid FROM pg_class WHERE relname = word AND relnamespace = n.oid UNION ALL
              SELECT oid FROM pg_proc WHERE proname = word AND pronamespace = n.oid OFFSET 0) named
            WHERE source <> '' AND nspname = ANY(current_schemas(false) || words)
              AND nspname <> 'pg_catalog'
          UNION ALL SELECT refobjid, '', as_us FROM pg_depend
            WHERE objid = id AND classid IN ('pg_rewrite'::regclass, 'pg_policy'::regclass)
          UNION ALL SELECT oid, CASE WHEN ev_action %1$s THEN pg_get_viewdef(id) END, false
            FROM pg_rewrite WHERE ev_class = id AND ev_type = '1' AND pg_relation_filenode(id) IS NULL
          UNION ALL SELECT oid, CASE WHEN polqual %1$s THEN pg_get_expr(polqual, id) END, as_us
            FROM pg_policy WHERE polrelid = id AND polcmd IN ('r', '*')
              AND (NOT as_us OR row_security_active(polrelid) AND EXISTS (SELECT FROM unnest(polroles) r
                WHERE CASE r WHEN 0 THEN true ELSE pg_has_role(r, 'USAGE') END))
          UNION ALL SELECT 0, pg_get_functiondef(id), as_us AND NOT prosecdef
            FROM pg_proc WHERE oid = id AND prokind = 'f' AND probin IS NULL) next)
      SELECT lower(string_agg(source, ' ')) FROM used;
      """
          .formatted("~ ':funcid (2077|3294|[0-9]{5,}) '");

  private static final String NAME = "([\\w$]++\\.[\\w$.]++)";
  private static final Pattern QUOTED = Pattern.compile("'" + NAME + "'");
  private static final Pattern ASSIGNED =
      Pattern.compile("\\bset(?:_config\\s*\\(|\\s+local)?[\\s'\"]+" + NAME);
  private static final Pattern NULL_IF_EMPTY =
      Pattern.compile("nullif[\\s(]+current_setting\\s*\\([^()]*\\)[\\s,]+''(?!')");
  private static final Pattern WORKED_OUT =
      Pattern.compile("current_setting\\s*\\((?!\\s*'[^']*'(?:::text)?\\s*[,)])");

  static QueryCode of(String text) {
    List<String> assigned = names(ASSIGNED, text);
    List<String> unguarded = names(QUOTED, NULL_IF_EMPTY.matcher(text).replaceAll(""));
    List<String> quoted = without(names(QUOTED, text), assigned);
    return new QueryCode(quoted, without(quoted, unguarded), WORKED_OUT.matcher(text).find());
  }

  private static List<String> names(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).distinct().toList();
  }

  private static List<String> without(List<String> names, List<String> others) {
    return names.stream().filter(name -> !others.contains(name)).toList();
  }
}
