package io.tailblame.sources.postgres;

import static io.tailblame.sources.postgres.Database.numbers;
import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Every catalog object that a query uses, even through a function, an operator or another type.
 * Immutable once it is loaded.
 */
final class Catalog {
  /** Lower OIDs are PostgreSQL's own. */
  static final long FIRST_USER_OID = 16384;

  private static final List<String> FUNCTION_FIELDS = List.of("funcid", "aggfnoid", "winfnoid");
  private static final List<String> OPERATOR_FIELDS =
      List.of("opno", "opnos", "eqop", "sortop", "cycle_mark_neop");
  private static final List<String> COLLATION_FIELDS =
      List.of("inputcollid", "collOid", "collation", "colCollations", "varcollid");
  private static final List<String> TYPE_FIELDS =
      List.of(
          ("vartype consttype paramtype aggtype wintype funcresulttype opresulttype resulttype"
                  + " casetype array_typeid row_typeid coalescetype minmaxtype refrestype typid")
              .split(" "));

  private static final String FUNCTION =
      """
      SELECT proname, provolatile = 'i', lanname IN ('c', 'internal') AND (prokind = 'a' OR EXISTS (
          SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))),
        prosqlbody, proargdefaults,
        ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[],
        (SELECT extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
          WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e' AND p.oid >= 16384)
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      LEFT JOIN pg_aggregate ON aggfnoid = p.oid AND p.oid >= 16384
      WHERE p.oid = ?::oid
      """;

  /** JSON is built, and a value is made text, with a user's type's casts and output function. */
  private static final String TYPE =
      """
      SELECT typname, typrelid, ARRAY[typbasetype, typelem]
          || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
          || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)),
        ARRAY(SELECT castfunc FROM pg_cast WHERE castsource = t.oid AND oid >= 16384
          AND casttarget IN ('text'::regtype, 'json'::regtype, 'jsonb'::regtype))
          || ARRAY(SELECT typoutput::oid WHERE typoutput::oid >= 16384)
      FROM pg_type t WHERE oid = ?::oid
      """;

  /** What runs when a value is cast to a type: a domain's checks, and the reading of text. */
  private static final String CAST_TO =
      """
      SELECT (SELECT string_agg(conbin::text, ' ') FROM pg_constraint WHERE contypid = t.oid),
        ARRAY(SELECT typinput::oid WHERE typinput::oid >= 16384)
      FROM pg_type t WHERE oid = ?::oid
      """;

  /**
   * A function or an aggregate.
   *
   * @param compiled whether it is in C, and came with an extension or a type. An aggregate counts,
   *     since its steps are checked.
   * @param extension the one that it came with, or an empty string
   * @param body its tree, if it is written with {@code RETURN} or {@code BEGIN ATOMIC}
   * @param defaults the trees of its arguments' defaults
   */
  record Function(
      String name,
      boolean builtIn,
      boolean immutable,
      boolean compiled,
      String extension,
      List<Node> body,
      List<Node> defaults) {}

  /** A type, and those that it is made of. */
  record Type(String name, boolean builtIn, List<Long> parts) {}

  private final Connection connection;
  private final Set<Long> relations = new TreeSet<>();
  private final Map<Long, Function> functions = new HashMap<>();
  private final Map<Long, Long> operatorFunctions = new HashMap<>();
  private final Map<Long, Type> types = new HashMap<>();
  private final Map<Long, List<Node>> checksByCastTarget = new HashMap<>();
  private final Map<Long, Boolean> deterministicCollations = new HashMap<>();

  private Catalog(Connection connection) {
    this.connection = connection;
  }

  static Catalog usedBy(Node query, Connection connection) throws SQLException, Refusal {
    Catalog catalog = new Catalog(connection);
    catalog.load(List.of(query));
    return catalog;
  }

  private void load(List<Node> trees) throws SQLException, Refusal {
    for (Node node : trees.stream().flatMap(tree -> tree.all().stream()).toList()) {
      relations.addAll(node.oids("relid"));
      loadFunctions(oids(node, FUNCTION_FIELDS));
      loadTypes(oids(node, TYPE_FIELDS));
      loadTypes(typesParsedBy(node));
      loadCastsTo(typesParsedBy(node));
      if (node.is("COERCETODOMAIN")) {
        loadCastsTo(node.oids("resulttype"));
      } else if (node.is("CONST")) { // A literal array or row is checked as it is parsed.
        loadCastsTo(node.oids("consttype"));
      }
      for (long oid : oids(node, OPERATOR_FIELDS)) {
        if (!operatorFunctions.containsKey(oid)) {
          String code = row("SELECT oprcode::oid FROM pg_operator WHERE oid = ?::oid", oid).get(0);
          operatorFunctions.put(oid, Long.valueOf(code));
          loadFunctions(numbers(code));
        }
      }
      for (long oid : oids(node, COLLATION_FIELDS)) {
        if (!deterministicCollations.containsKey(oid)) {
          String sql = "SELECT collisdeterministic FROM pg_collation WHERE oid = ?::oid";
          deterministicCollations.put(oid, row(sql, oid).get(0).equals("t"));
        }
      }
    }
  }

  /** Returns the types whose values a node makes from text, as the query runs. */
  static List<Long> typesParsedBy(Node node) {
    return switch (node.type()) {
      case "COERCEVIAIO" -> node.oids("resulttype");
      case "JSONEXPR" -> node.child("returning").oids("typid");
      case "TABLEFUNC" -> node.oids("coltypes");
      case "RANGETBLFUNCTION" -> node.oids("funccoltypes");
      default -> List.of();
    };
  }

  private void loadFunctions(List<Long> oids) throws SQLException, Refusal {
    for (long oid : oids) {
      if (!functions.containsKey(oid)) {
        List<String> row = row(FUNCTION, oid);
        boolean builtIn = oid < FIRST_USER_OID;
        Function function =
            new Function(
                row.get(0),
                builtIn,
                row.get(1).equals("t"),
                row.get(2).equals("t"),
                row.get(6),
                builtIn ? List.of() : Node.parse(row.get(3)),
                Node.parse(row.get(4)));
        functions.put(oid, function);
        load(function.body());
        load(function.defaults());
        loadFunctions(numbers(row.get(5)));
      }
    }
  }

  private void loadTypes(List<Long> oids) throws SQLException, Refusal {
    for (long oid : oids) {
      if (!types.containsKey(oid)) {
        List<String> row = row(TYPE, oid);
        types.put(oid, new Type(row.get(0), oid < FIRST_USER_OID, numbers(row.get(2))));
        relations.addAll(numbers(row.get(1)));
        loadTypes(numbers(row.get(2)));
        loadFunctions(numbers(row.get(3)));
      }
    }
  }

  private void loadCastsTo(List<Long> oids) throws SQLException, Refusal {
    for (long oid : oids) {
      if (oid >= FIRST_USER_OID && !checksByCastTarget.containsKey(oid)) {
        List<String> row = row(CAST_TO, oid);
        List<Node> checks = Node.parse(row.get(0));
        checksByCastTarget.put(oid, checks);
        load(checks);
        loadFunctions(numbers(row.get(1)));
        loadCastsTo(type(oid).parts());
      }
    }
  }

  private List<String> row(String sql, long oid) throws SQLException, Refusal {
    return Jdbc.rows(connection, sql, oid).stream()
        .findFirst()
        .orElseThrow(() -> new Refusal("something that the query uses has just been dropped"));
  }

  private static List<Long> oids(Node node, List<String> fields) {
    return fields.stream().flatMap(field -> node.oids(field).stream()).toList();
  }

  /** Returns the tables and views, and the relations behind composite types. */
  Set<Long> relations() {
    return relations;
  }

  Map<Long, Function> functions() {
    return functions;
  }

  Map<Long, Type> types() {
    return types;
  }

  /** Returns the CHECK expressions of the domains that values are cast to. */
  List<Node> domainChecks() {
    return checksByCastTarget.values().stream().flatMap(List::stream).toList();
  }

  Set<Long> operators() {
    return operatorFunctions.keySet();
  }

  Set<Long> collations() {
    return deterministicCollations.keySet();
  }

  Function function(long oid) {
    return requireNonNull(functions.get(oid));
  }

  Function operatorFunction(long operator) {
    return function(requireNonNull(operatorFunctions.get(operator)));
  }

  Type type(long oid) {
    return requireNonNull(types.get(oid));
  }

  /** Returns whether the type, or any that it is made of, is a built-in one of such a name. */
  boolean typeHolds(long oid, Pattern name) {
    Deque<Long> left = new ArrayDeque<>(List.of(oid));
    while (!left.isEmpty()) {
      Type type = type(left.remove());
      if (type.builtIn() && name.matcher(type.name()).matches()) {
        return true;
      }
      left.addAll(type.parts());
    }
    return false;
  }

  /** Returns whether strings are equal under these collations only if their bytes are. */
  boolean deterministic(List<Long> collations) {
    return collations.stream().allMatch(oid -> deterministicCollations.getOrDefault(oid, false));
  }
}
