package io.tailblame.sources.postgres;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node of one of PostgreSQL's own trees, which it prints as {@code {TYPE :field value ...}}.
 * Immutable, and equal only to itself.
 */
final class Node {
  /** Stands for a node that is null or missing. It has no type and no fields. */
  static final Node NONE = new Node("", Map.of());

  private static final Pattern TOKEN = Pattern.compile("(?s)[(){}]|(?:\\\\.|[^ \\n\\t(){}\\\\])++");
  private static final int MAX_DEPTH = 500;

  private final String type;

  /** Each value is flattened to the words and nodes in it. */
  private final Map<String, List<Object>> fields;

  private Node(String type, Map<String, List<Object>> fields) {
    this.type = type;
    this.fields = fields;
  }

  /** Returns the outermost nodes in the text. */
  static List<Node> parse(String text) {
    Matcher tokens = TOKEN.matcher(text);
    List<Object> values = new ArrayList<>();
    while (tokens.find()) {
      readValue(tokens, values, 0);
    }
    return only(Node.class, values).stream().filter(node -> !node.equals(NONE)).toList();
  }

  private static void readValue(Matcher tokens, List<Object> into, int depth) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException("the query is nested too deeply to be checked");
    }
    switch (tokens.group()) {
      case "{" -> into.add(readNode(tokens, depth));
      case "(" -> {
        while (!next(tokens).equals(")")) {
          if (tokens.group().equals("<>")) {
            into.add(NONE); // It keeps its place, as for a dropped column.
          }
          readValue(tokens, into, depth + 1);
        }
      }
      case ")", "}" -> throw damaged();
      case "<>" -> {}
      default -> into.add(tokens.group());
    }
  }

  private static Node readNode(Matcher tokens, int depth) {
    String type = next(tokens);
    Map<String, List<Object>> fields = new LinkedHashMap<>();
    List<Object> value = new ArrayList<>();
    for (String token = next(tokens); !token.equals("}"); token = next(tokens)) {
      // A field's first word is its value even if it has a colon. A constant has several words.
      if (token.startsWith(":")) {
        value = new ArrayList<>();
        if (fields.put(token.substring(1), value) != null) {
          throw damaged();
        }
        next(tokens);
      }
      readValue(tokens, value, depth + 1);
    }
    return new Node(type, fields);
  }

  private static String next(Matcher tokens) {
    if (!tokens.find()) {
      throw damaged();
    }
    return tokens.group();
  }

  private static IllegalArgumentException damaged() {
    return new IllegalArgumentException("PostgreSQL printed a query tree that cannot be read");
  }

  String type() {
    return type;
  }

  boolean is(String someType) {
    return type.equals(someType);
  }

  /** Returns whether the field is there, and neither null, empty nor false. */
  boolean has(String field) {
    return !value(field).isEmpty() && !word(field).equals("false");
  }

  /** Returns the field's first word as printed, or an empty string. */
  String word(String field) {
    return only(String.class, value(field)).stream().findFirst().orElse("");
  }

  /** Returns all of a field's words, such as a constant's bytes, with a space between each two. */
  String words(String field) {
    return String.join(" ", only(String.class, value(field)));
  }

  /** Returns a field that must be there. */
  long number(String field) {
    return Long.parseLong(word(field));
  }

  /** Returns the OIDs in a field that holds one or a list, but for zeros. */
  List<Long> oids(String field) {
    return only(String.class, value(field)).stream()
        .filter(word -> !word.equals("o") && !word.equals("0"))
        .map(Long::valueOf)
        .toList();
  }

  Node child(String field) {
    return children(field).stream().findFirst().orElse(NONE);
  }

  List<Node> children(String field) {
    return only(Node.class, value(field));
  }

  /** Visits each node below this one, and goes on below those for which the visitor says so. */
  void walk(Predicate<Node> visitor) {
    for (String field : fields.keySet()) {
      for (Node child : children(field)) {
        if (!child.equals(NONE) && visitor.test(child)) {
          child.walk(visitor);
        }
      }
    }
  }

  /** Returns this node and all below it. */
  List<Node> all() {
    List<Node> all = new ArrayList<>(List.of(this));
    walk(all::add);
    return all;
  }

  private List<Object> value(String field) {
    return fields.getOrDefault(field, List.of());
  }

  private static <T> List<T> only(Class<T> kind, List<Object> values) {
    return values.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
