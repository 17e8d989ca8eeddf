package io.tailblame.sources.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The items into which the {@code path} of a reply's {@code errors} leads, as GraphQL writes it.
 *
 * @param places each such item's index, or its name in an object
 * @param allHavePlaces whether every error names such a place, though the reply may have no item
 *     there
 */
record GraphqlErrors(Set<String> places, boolean allHavePlaces) {
  /** Takes a parser before a reply that is an object, and the names that lead to its items. */
  static GraphqlErrors in(JsonParser in, List<String> items) throws IOException {
    Set<String> places = new HashSet<>();
    boolean allHavePlaces = true;
    in.nextToken();
    for (String name; (name = in.nextFieldName()) != null; ) {
      if (in.nextToken() != JsonToken.START_ARRAY || !name.equals("errors")) {
        in.skipChildren();
        continue;
      }
      while (in.nextToken() != JsonToken.END_ARRAY) {
        List<String> path = pathOf(in, items.size() + 1);
        if (path.size() > items.size() && path.subList(0, items.size()).equals(items)) {
          places.add(path.get(items.size()));
        } else {
          allHavePlaces = false;
        }
      }
    }
    return new GraphqlErrors(places, allHavePlaces && !places.isEmpty());
  }

  /** Returns the start of one error's path, from the top of the reply. */
  private static List<String> pathOf(JsonParser in, int mostNames) throws IOException {
    List<String> path = new ArrayList<>(List.of("data"));
    if (!in.hasToken(JsonToken.START_OBJECT)) {
      in.skipChildren();
      return path;
    }
    for (String name; (name = in.nextFieldName()) != null; ) {
      if (in.nextToken() == JsonToken.START_ARRAY && name.equals("path")) {
        for (; in.nextToken() != JsonToken.END_ARRAY; in.skipChildren()) {
          if (path.size() < mostNames) {
            path.add(in.getText());
          }
        }
      } else {
        in.skipChildren();
      }
    }
    return path;
  }
}
