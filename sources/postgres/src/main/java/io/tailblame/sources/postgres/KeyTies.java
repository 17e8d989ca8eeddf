package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds which rows of each table can affect a key's value. A fetch runs the query for one key at a
 * time, so its array is taken to hold just that key.
 *
 * <p>A column is <i>tied</i> if the result would be the same without the rows in which it is not
 * the key. From then on the column may be taken to be the key, or null. So a condition that equates
 * another column with it ties that one too, and so on until nothing more follows.
 */
final class KeyTies {
  private static final int MAX_SCOPES = 10_000;

  // As PostgreSQL numbers the kinds of range table entry, join, parameter and sublink.
  private static final long TABLE = 0;
  private static final long JOIN = 2;
  private static final long FUNCTION = 3;
  private static final long CTE = 6;
  private static final long GROUP = 9;
  private static final long INNER_JOIN = 0;
  private static final long LEFT_JOIN = 1;
  private static final long RIGHT_JOIN = 3;
  private static final long KEYS_PARAMETER = 0;
  private static final long SUBLINK_PARAMETER = 2;
  private static final long IN_SUBLINK = 2;

  private static final Pattern EQUALS = Pattern.compile("int[248]{1,2}eq|uuid_eq|texteq");
  private static final Pattern INTEGER = Pattern.compile("int[248]");
  private static final Pattern TEXT = Pattern.compile("text|varchar");
  private static final Pattern KEY_TYPE = Pattern.compile("int[248]|uuid|text|varchar");

  /** One place where the query reads a table, and the numbers of the columns tied there. */
  record Scan(long table, Set<Long> tiedColumns) {}

  /** Both numbers count from 1. */
  private record Column(Scope scope, long entry, long number) {}

  private final Catalog catalog;
  private final List<Scope> scopes = new ArrayList<>();
  private final Set<Column> tied = new HashSet<>();

  private KeyTies(Catalog catalog) {
    this.catalog = catalog;
  }

  static List<Scan> scans(Node query, Catalog catalog) {
    KeyTies ties = new KeyTies(catalog);
    ties.open(query, null, false);
    int before;
    do {
      before = ties.tied.size();
      ties.scopes.forEach(Scope::applyConditions);
    } while (ties.tied.size() > before);
    return ties.scopes.stream().flatMap(scope -> scope.scans().stream()).toList();
  }

  /** A WITH query gets a scope for each place that reads it, as if it were written out there. */
  private Scope open(Node query, @Nullable Scope parent, boolean recursive) {
    if (scopes.size() == MAX_SCOPES) {
      throw new IllegalArgumentException("the query has too many subqueries to be checked");
    }
    Scope scope = new Scope(query, parent, recursive);
    scopes.add(scope);
    query.walk(
        node -> {
          if (node.is("QUERY")) {
            scope.inner.put(node, open(node, scope, false));
          }
          return !node.is("QUERY") && !node.is("COMMONTABLEEXPR");
        });
    for (Node entry : scope.entries) {
      if (entry.number("rtekind") == CTE && !entry.has("self_reference")) {
        Scope owner = scope.up(entry.number("ctelevelsup"));
        Node cte =
            owner.query.children("cteList").stream()
                .filter(each -> each.word("ctename").equals(entry.word("ctename")))
                .findFirst()
                .orElseThrow();
        scope.inner.put(entry, open(cte.child("ctequery"), owner, cte.has("cterecursive")));
      } else if (entry.has("subquery")) {
        scope.inner.put(entry, scope.inner.get(entry.child("subquery")));
      }
    }
    return scope;
  }

  private void tie(Column column) {
    Scope source = column.scope().source(column.entry());
    if (tied.add(column) && source != null) {
      source.tieOutput(column.number());
    }
  }

  private boolean holdsKey(Column column) {
    if (tied.contains(column)) {
      return true;
    }
    Scope source = column.scope().source(column.entry());
    if (source != null) {
      return source.outputsKey(column.number());
    }
    Node entry = column.scope().entry(column.entry());
    return entry.number("rtekind") == FUNCTION
        && column.number() == 1
        && unnestsKeys(entry.child("functions").child("funcexpr"));
  }

  private boolean unnestsKeys(Node call) {
    return call.is("FUNCEXPR")
        && isBuiltIn(catalog.function(call.number("funcid")), Pattern.compile("unnest"))
        && isKeys(call.child("args"));
  }

  private boolean isKeys(Node array) {
    if (array.is("ARRAYCOERCEEXPR")) {
      return uncast(array.child("elemexpr")).is("CASETESTEXPR") && isKeys(array.child("arg"));
    }
    return array.is("PARAM") && array.number("paramkind") == KEYS_PARAMETER;
  }

  private boolean isEquality(Node comparison) {
    return isBuiltIn(catalog.operatorFunction(comparison.number("opno")), EQUALS)
        && catalog.deterministic(comparison.oids("inputcollid"));
  }

  /** Removes the casts that leave a key spelt as it was. */
  private Node uncast(Node value) {
    Node from = value.is("FUNCEXPR") ? value.child("args") : value.child("arg");
    boolean keepsSpelling =
        switch (value.type()) {
          case "RELABELTYPE" -> hasType(value, "resulttype", KEY_TYPE);
          case "COERCEVIAIO" ->
              hasType(value, "resulttype", TEXT) && hasType(from, "vartype", KEY_TYPE);
          case "FUNCEXPR" ->
              isBuiltIn(catalog.function(value.number("funcid")), INTEGER)
                  && hasType(from, "vartype", INTEGER);
          default -> false;
        };
    return keepsSpelling ? uncast(from) : value;
  }

  private boolean hasType(Node node, String field, Pattern name) {
    return node.oids(field).stream()
        .map(catalog::type)
        .anyMatch(type -> type.builtIn() && name.matcher(type.name()).matches());
  }

  private static boolean isBuiltIn(Catalog.Function function, Pattern name) {
    return function.builtIn() && name.matcher(function.name()).matches();
  }

  /** The query, or one of its subqueries. */
  private final class Scope {
    final Node query;
    final List<Node> entries;
    final @Nullable Scope parent;
    final boolean recursive;

    /** By a subquery's own node, and by the entry that reads it. */
    final Map<Node, Scope> inner = new HashMap<>();

    Scope(Node query, @Nullable Scope parent, boolean recursive) {
      this.query = query;
      this.entries = query.children("rtable");
      this.parent = parent;
      this.recursive = recursive;
    }

    Scope up(long levels) {
      return levels == 0 ? this : requireNonNull(parent).up(levels - 1);
    }

    Node entry(long index) {
      return entries.get((int) index - 1);
    }

    @Nullable Scope source(long index) {
      return inner.get(entry(index));
    }

    List<Scan> scans() {
      List<Scan> scans = new ArrayList<>();
      for (long index = 1; index <= entries.size(); index++) {
        Node entry = entry(index);
        // A view has been replaced by its query, and its entry is left only for privileges.
        if (entry.number("rtekind") == TABLE && !entry.word("relkind").equals("v")) {
          long here = index;
          Set<Long> columns =
              tied.stream()
                  .filter(column -> column.scope().equals(this) && column.entry() == here)
                  .map(Column::number)
                  .collect(Collectors.toSet());
          scans.add(new Scan(entry.number("relid"), columns));
        }
      }
      return scans;
    }

    void applyConditions() {
      applyConditions(query.child("jointree"));
    }

    /** Returns the entries under this part of FROM. An outer join keeps every row of one side. */
    private Set<Long> applyConditions(Node from) {
      Set<Long> all = new HashSet<>();
      Set<Long> filtered = all;
      if (from.is("RANGETBLREF")) {
        all.add(from.number("rtindex"));
      } else if (from.is("JOINEXPR")) {
        Set<Long> left = applyConditions(from.child("larg"));
        Set<Long> right = applyConditions(from.child("rarg"));
        all.addAll(left);
        all.addAll(right);
        filtered =
            Map.of(INNER_JOIN, all, LEFT_JOIN, right, RIGHT_JOIN, left)
                .getOrDefault(from.number("jointype"), Set.of());
      } else {
        from.children("fromlist").forEach(item -> all.addAll(applyConditions(item)));
      }
      apply(from.child("quals"), filtered);
      return all;
    }

    /** Takes a condition that a row of these entries must meet to have any effect. */
    private void apply(Node condition, Set<Long> filtered) {
      List<Node> args = condition.children("args");
      if (condition.is("BOOLEXPR") && condition.word("boolop").equals("and")) {
        args.forEach(part -> apply(part, filtered));
      } else if (condition.is("OPEXPR") && isEquality(condition)) {
        tieIf(isKey(args.get(1)), args.get(0), filtered);
        tieIf(isKey(args.get(0)), args.get(1), filtered);
      } else if (condition.is("SCALARARRAYOPEXPR") && isEquality(condition)) {
        tieIf(condition.has("useOr") && isKeys(args.get(1)), args.get(0), filtered);
      } else if (condition.is("SUBLINK") && condition.number("subLinkType") == IN_SUBLINK) {
        applyIn(condition, filtered);
      }
    }

    private void applyIn(Node sublink, Set<Long> filtered) {
      Node test = sublink.child("testexpr");
      Scope list = inner.get(sublink.child("subselect"));
      if (list == null || !test.is("OPEXPR") || !isEquality(test)) {
        return;
      }
      Node sought = test.children("args").get(0);
      Node member = uncast(test.children("args").get(1));
      if (member.is("PARAM") && member.number("paramkind") == SUBLINK_PARAMETER) {
        tieIf(list.outputsKey(1), sought, filtered);
        if (isKey(sought)) {
          list.tieOutput(1);
        }
      }
    }

    private void tieIf(boolean equalsKey, Node value, Set<Long> filtered) {
      Column column = equalsKey ? column(value) : null;
      if (column != null && column.scope().equals(this) && filtered.contains(column.entry())) {
        tie(column);
      }
    }

    /** Takes it that only the rows whose output is the key are used. */
    void tieOutput(long number) {
      if (recursive || query.has("limitCount") || query.has("limitOffset")) {
        return;
      }
      if (query.has("setOperations")) {
        List<Long> collations = query.child("setOperations").oids("colCollations");
        if (catalog.deterministic(collations)) {
          branches().forEach(branch -> branch.tieOutput(number));
        }
        return;
      }
      Column column = column(output(number));
      if (column != null && column.scope().equals(this) && keepsApart(column)) {
        tie(column);
      }
    }

    /** Returns whether rows that differ in the column never meet in one group or window. */
    private boolean keepsApart(Column column) {
      boolean grouped = query.has("hasAggs") || query.has("havingQual") || query.has("groupClause");
      return !query.has("groupingSets")
          && (!grouped || lists(query.children("groupClause"), column))
          && (!query.has("distinctClause") || lists(query.children("distinctClause"), column))
          && query.children("windowClause").stream()
              .allMatch(window -> lists(window.children("partitionClause"), column));
    }

    private boolean lists(List<Node> clauses, Column column) {
      Set<String> labels =
          clauses.stream().map(each -> each.word("tleSortGroupRef")).collect(Collectors.toSet());
      return query.children("targetList").stream()
          .filter(target -> labels.contains(target.word("ressortgroupref")))
          .anyMatch(target -> column.equals(column(target.child("expr"))));
    }

    boolean outputsKey(long number) {
      return query.has("setOperations")
          ? branches().stream().allMatch(branch -> branch.outputsKey(number))
          : isKey(output(number)) || unnestsKeys(output(number));
    }

    private List<Scope> branches() {
      return entries.stream().filter(inner::containsKey).map(inner::get).toList();
    }

    private Node output(long number) {
      List<Node> targets = query.children("targetList");
      return number > targets.size() ? Node.NONE : targets.get((int) number - 1).child("expr");
    }

    private boolean isKey(Node value) {
      Column column = column(value);
      return column != null && holdsKey(column);
    }

    /** Returns the column that a value is, if it is just that. */
    private @Nullable Column column(Node value) {
      Node var = uncast(value);
      if (!var.is("VAR") || var.number("varattno") < 1) {
        return null;
      }
      Scope owner = up(var.number("varlevelsup"));
      Node entry = owner.entry(var.number("varno"));
      long kind = entry.number("rtekind");
      if (kind == JOIN || kind == GROUP) {
        List<Node> meanings = entry.children(kind == JOIN ? "joinaliasvars" : "groupexprs");
        return owner.column(meanings.get((int) var.number("varattno") - 1));
      }
      return new Column(owner, var.number("varno"), var.number("varattno"));
    }
  }
}
