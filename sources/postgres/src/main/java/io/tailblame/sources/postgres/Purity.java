package io.tailblame.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Shows that a query's result depends on nothing but its keys, the rows of its tables, the catalog
 * and the {@link Session}. Whatever is not listed here is refused, so a feature of a later
 * PostgreSQL is too.
 */
final class Purity {
  /** The second line has version 14's names for some. */
  private static final Set<String> PURE_NODES =
      Set.of(
          """
          QUERY RANGETBLENTRY RTEPERMISSIONINFO RANGETBLREF RANGETBLFUNCTION ALIAS TARGETENTRY
          RTE CASE WHEN ARRAY ROW ROWCOMPARE COALESCE MINMAX COLLATE
          FROMEXPR JOINEXPR SETOPERATIONSTMT COMMONTABLEEXPR SORTGROUPCLAUSE GROUPINGSET
          WINDOWCLAUSE VAR CONST PARAM AGGREF GROUPINGFUNC WINDOWFUNC SUBSCRIPTINGREF FUNCEXPR
          NAMEDARGEXPR OPEXPR DISTINCTEXPR NULLIFEXPR SCALARARRAYOPEXPR BOOLEXPR SUBLINK FIELDSELECT
          RELABELTYPE COERCEVIAIO ARRAYCOERCEEXPR CONVERTROWTYPEEXPR COLLATEEXPR CASEEXPR CASEWHEN
          CASETESTEXPR ARRAYEXPR ROWEXPR ROWCOMPAREEXPR COALESCEEXPR MINMAXEXPR SQLVALUEFUNCTION
          XMLEXPR NULLTEST BOOLEANTEST COERCETODOMAIN COERCETODOMAINVALUE JSONCONSTRUCTOREXPR JSONVALUEEXPR JSONFORMAT
          JSONRETURNING JSONISPREDICATE JSONEXPR JSONBEHAVIOR TABLEFUNC JSONTABLEPATH
          JSONTABLEPATHSCAN JSONTABLESIBLINGJOIN CTESEARCHCLAUSE CTECYCLECLAUSE
          """
              .split("\\s"));

  /** These are not IMMUTABLE only because they read settings, or print types, that are watched. */
  private static final Pattern PURE_STABLE_FUNCTIONS =
      Pattern.compile(
          """
          to_jsonb? | (row|array)_to_json | jsonb?_build_(object|array) | concat(_ws)? | format
          | jsonb?_(object_)?agg(_unique)?(_strict)? | jsonb?_to_record(set)? | timezone
          | quote_(literal|nullable) | array_to_string | textanycat | anytextcat | convert(_to|_from)?
          | to_(char|date|timestamp|number) | money | numeric | enum_(first|last|range)
          | date | time | timestamp(tz)? | make_timestamptz | extract | date_(part|trunc|add|subtract)
          | timestamptz_(pl|mi)_interval | interval_pl_timestamptz | generate_series | overlaps
          | (date|timestamp(tz)?)_(eq|ne|lt|le|gt|ge)_(date|timestamp(tz)?)
          """,
          Pattern.COMMENTS);

  /**
   * An extension's functions, as EXTENSION.FUNCTION, that are pure if they are IMMUTABLE. That mark
   * alone is only its author's word: hstore's populate_record reads the clock for 'now'.
   */
  private static final Pattern PURE_EXTENSION_FUNCTIONS =
      Pattern.compile(
          """
          (citext | cube | earthdistance | fuzzystrmatch | intarray | ltree | pgcrypto | pg_trgm
            | uuid-ossp | vector) \\..+
          | hstore \\. (?!populate_record) .+
          | postgis \\. (geo(metry|graphy)_out | st_(x|y|astext|asbinary))
          """,
          Pattern.COMMENTS);

  /** Their values are printed, or used, by way of catalog rows that nothing watches. */
  private static final Pattern CATALOG_TYPES = Pattern.compile("reg.*|aclitem");

  /** Their input can be {@code now}, {@code today} and the like. */
  private static final Pattern TIME_TYPES = Pattern.compile("date|time(stamp)?(tz)?");

  /** The numbers of CURRENT_ROLE, CURRENT_USER and USER. Lower ones read the clock. */
  private static final Set<Long> CURRENT_USER = Set.of(9L, 10L, 11L);

  /** In a compiled JSON path, the codes of {@code .datetime()}, {@code .time()} and its kin. */
  private static final Pattern TIME_OF_DAY_METHODS = Pattern.compile(" (37|50|51) 0 0 0 ");

  private static final Map<String, String> CLAUSES =
      Map.of("TABLESAMPLECLAUSE", "TABLESAMPLE", "ROWMARKCLAUSE", "FOR UPDATE or FOR SHARE");

  static final String CLOCK_ADVICE =
      ", so its result changes with no write; return the times, and compare them in the app";

  private Purity() {}

  /** Takes the text that the tree's locations refer to. */
  static void require(Node query, String text, Catalog catalog) throws Refusal {
    for (Node node : query.all()) {
      requireKnown(node, text);
      requirePure(node, catalog);
    }
    for (Catalog.Function function : catalog.functions().values()) {
      requirePure(function, catalog);
    }
    for (Node check : catalog.domainChecks()) {
      for (Node node : check.all()) {
        requirePure(node, catalog);
      }
    }
    for (Catalog.Type type : catalog.types().values()) {
      if (type.builtIn() && CATALOG_TYPES.matcher(type.name()).matches()) {
        throw new Refusal(
            "the query uses the type %s, which reads the catalog; store the result in a column"
                .formatted(type.name()));
      }
    }
  }

  /** Returns whether the parser has made a date or time of a literal. One in a view stays put. */
  static boolean hasTimeLiteral(Node query, Catalog catalog) {
    return query.all().stream()
        .anyMatch(
            node ->
                node.is("CONST")
                    && node.number("location") >= 0
                    && catalog.typeHolds(node.number("consttype"), TIME_TYPES));
  }

  private static void requireKnown(Node node, String text) throws Refusal {
    if (!PURE_NODES.contains(node.type())) {
      byte[] bytes = text.getBytes(UTF_8);
      int at = node.has("location") ? (int) node.number("location") : -1;
      String place =
          at < 0 || at >= bytes.length
              ? "in a view, policy or function"
              : "at '" + new String(bytes, at, Math.min(40, bytes.length - at), UTF_8) + "'";
      String feature =
          CLAUSES.getOrDefault(node.type(), "a feature (" + node.type() + ") " + place);
      throw new Refusal(
          "the query uses %s, whose inputs cannot be followed; write it without"
              .formatted(feature.replaceAll("\\s+", " ")));
    }
  }

  private static void requirePure(Node node, Catalog catalog) throws Refusal {
    requireKnown(node, "");
    if (node.is("VAR") && node.number("varattno") < 0) {
      throw new Refusal("the query reads a system column, which can change with no write");
    }
    if (node.is("SQLVALUEFUNCTION") && !CURRENT_USER.contains(node.number("op"))) {
      throw new Refusal(
          node.number("op") < 9
              ? "the query uses CURRENT_DATE or the like" + CLOCK_ADVICE
              : "the query reads the session, as with SESSION_USER; only CURRENT_USER is followed");
    }
    if (mayPutATimeInAZone(node, catalog)) {
      throw new Refusal(
          "the query may put a time of day in a zone, whose offset changes with the date; use"
              + " timestamps, and constant JSON paths with no .datetime(), .time() or .time_tz()");
    }
    if (Catalog.typesParsedBy(node).stream()
        .anyMatch(type -> catalog.typeHolds(type, TIME_TYPES))) {
      throw new Refusal(
          "the query casts text to a date or time, which reads the clock if the text is 'today';"
              + " use to_date or to_timestamp");
    }
  }

  private static boolean mayPutATimeInAZone(Node node, Catalog catalog) {
    if (node.is("JSONEXPR") || node.is("JSONTABLEPATH")) {
      Node path = node.child(node.is("JSONEXPR") ? "path_spec" : "value");
      return !path.is("CONST") || TIME_OF_DAY_METHODS.matcher(path.words("constvalue")).find();
    }
    return node.is("FUNCEXPR")
        && !catalog.function(node.number("funcid")).immutable()
        && catalog.type(node.number("funcresulttype")).name().equals("timetz");
  }

  private static void requirePure(Catalog.Function function, Catalog catalog) throws Refusal {
    String calls = "the query calls " + function.name() + "()";
    if (function.builtIn() || function.compiled()) {
      boolean listed =
          function.builtIn() && PURE_STABLE_FUNCTIONS.matcher(function.name()).matches();
      if (!function.immutable() && !listed) {
        throw new Refusal(
            calls
                + ", whose result can change with no write to a watched row; return the columns,"
                + " and do that part in the app");
      }
      String fullName = function.extension() + "." + function.name();
      if (!function.extension().isEmpty()
          && !PURE_EXTENSION_FUNCTIONS.matcher(fullName).matches()) {
        throw new Refusal(
            "%s of the extension %s, which is not known to be pure; store the result in a column"
                .formatted(calls, function.extension()));
      }
    } else if (function.body().isEmpty()) {
      // IMMUTABLE is only its author's word, and is often given to functions that read tables.
      throw new Refusal(
          calls
              + ", whose body cannot be checked; write it out in the query, or define it in SQL"
              + " with RETURN or BEGIN ATOMIC");
    }
    for (List<Node> trees : List.of(function.body(), function.defaults())) {
      for (Node node : trees.stream().flatMap(tree -> tree.all().stream()).toList()) {
        requirePure(node, catalog);
        if (!node.oids("relid").isEmpty()) {
          throw new Refusal(calls + ", which reads a table; write it out in the query or a view");
        }
      }
    }
  }
}
