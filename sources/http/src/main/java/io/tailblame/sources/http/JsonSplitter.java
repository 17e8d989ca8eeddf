package io.tailblame.sources.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.ItemMatcher.ReplyItem;
import io.tailblame.sources.templates.ReplySigns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a JSON reply into its items, each with exactly the bytes that the service wrote. Safe to
 * share among threads.
 *
 * <p>A key with no item is "not found", so a reply counts only if all of it has the shape that was
 * configured. No message quotes the reply.
 */
final class JsonSplitter {
  private static final Set<String> NOTHING = Set.of("", "null", "false", "0");

  private final JsonPointer items;
  private final List<JsonPointer> keyFields;

  /** Takes where the items are, and their key fields. With none, members' names are the keys. */
  JsonSplitter(JsonPointer items, List<JsonPointer> keyFields) {
    this.items = items;
    this.keyFields = keyFields;
  }

  /** Reads names joined by dots, or a JSON Pointer (RFC 6901). */
  static JsonPointer path(String text) {
    if (text.startsWith("/")) {
      return JsonPointer.compile(text);
    }
    JsonPointer path = JsonPointer.empty();
    for (String name : text.split("\\.", -1)) {
      if (name.isEmpty() || name.equals("$") || name.contains("[")) {
        throw new IllegalArgumentException(
            "write members' names with dots between, as in data.prices");
      }
      path = path.appendProperty(name);
    }
    return path;
  }

  /** Returns the items, and notes in {@code signs} what the members around them say. */
  List<ReplyItem> split(byte[] reply, int length, ReplySigns signs) throws Refusal {
    // A factory remembers members' names, which here can be keys, so each reply has its own.
    JsonFactory json =
        JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();
    try (JsonParser in = json.createParser(reply, 0, length)) {
      if (in.nextToken() == null || in.currentTokenLocation().getByteOffset() < 0) {
        throw notJson();
      }
      Walk walk = new Walk(in, reply, signs);
      walk.descend(items);
      if (in.nextToken() != null) {
        throw notJson();
      }
      return walk.result();
    } catch (IOException e) {
      throw notJson();
    }
  }

  private static Refusal notJson() {
    return new Refusal("the reply to a batch is not one whole JSON value in UTF-8");
  }

  /** One pass over a reply. Each method starts on a value's first token, and ends on its last. */
  private final class Walk {
    private final JsonParser in;
    private final byte[] reply;
    private final ReplySigns signs;
    private final List<ReplyItem> pieces = new ArrayList<>();
    private boolean reachedItems;

    Walk(JsonParser in, byte[] reply, ReplySigns signs) {
      this.reply = reply;
      this.signs = signs;
      this.in = in;
    }

    List<ReplyItem> result() {
      if (!reachedItems) {
        signs.noteNoList(
            "the reply has no array or object at %s; set items to where they are"
                .formatted(items.matches() ? "its top" : items));
      }
      return pieces;
    }

    void descend(JsonPointer rest) throws IOException, Refusal {
      if (!in.currentToken().isStructStart()) {
        reachedItems |= rest.matches() && in.hasToken(JsonToken.VALUE_NULL); // Go's empty list.
        return;
      }
      if (rest.matches()) {
        reachedItems = true;
        readItems();
      } else if (in.hasToken(JsonToken.START_ARRAY)) {
        for (int index = 0; in.nextToken() != JsonToken.END_ARRAY; index++) {
          if (rest.matchesElement(index)) {
            descend(rest.tail());
          } else {
            readOpaque("");
          }
        }
      } else {
        descendInObject(rest);
      }
    }

    /** Protobuf's JSON leaves an empty list out, so an object that says nothing has no items. */
    private void descendInObject(JsonPointer rest) throws IOException, Refusal {
      boolean says = false;
      for (String name; (name = in.nextFieldName()) != null; ) {
        in.nextToken();
        if (rest.matchesProperty(name)) {
          says = true;
          descend(rest.tail());
        } else {
          says |= readNeighbour(name);
        }
      }
      reachedItems |= !says;
    }

    /** Notes a member and those within it, and returns whether it says anything. */
    private boolean readNeighbour(String name) throws IOException {
      if (in.hasToken(JsonToken.START_OBJECT)) {
        signs.enter(name);
        for (String inner; (inner = in.nextFieldName()) != null; ) {
          in.nextToken();
          readNeighbour(inner);
        }
        return signs.leave();
      }
      if (in.currentToken().isScalarValue()) {
        return !in.hasToken(JsonToken.VALUE_NULL) && signs.noteScalar(name, in.getText());
      }
      return readOpaque(name);
    }

    /** Notes a value that holds more than nulls, falses, zeroes and empty strings, if it does. */
    private boolean readOpaque(String name) throws IOException {
      StringBuilder words = new StringBuilder();
      int depth = 0;
      for (JsonToken token = in.currentToken(); ; token = in.nextToken()) {
        if (token.isScalarValue()
            && words.length() < ReplySigns.MAX_TEXT_CHARS
            && !NOTHING.contains(in.getText())) {
          words.append(in.getText()).append(' ');
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        if (depth == 0) {
          break;
        }
      }
      if (!words.isEmpty()) {
        signs.noteOpaque(name, words.toString());
      }
      return !words.isEmpty();
    }

    private void readItems() throws IOException, Refusal {
      boolean inArray = in.hasToken(JsonToken.START_ARRAY);
      if (in.nextToken().isStructEnd()) {
        return; // PHP writes an empty map as an array.
      }
      if (inArray == keyFields.isEmpty()) {
        throw new Refusal(
            inArray
                ? "the reply's items are in an array; set key_field to the field that holds each one's key"
                : "the reply has an object where an array was expected; set items to where the array"
                    + " is or, if the members' names are the keys, remove key_field");
      }
      for (; !in.currentToken().isStructEnd(); in.nextToken()) {
        if (pieces.size() == ItemMatcher.MAX_ITEMS) {
          throw ItemMatcher.tooManyItems();
        }
        if (!inArray) {
          readMember();
        } else if (!in.hasToken(JsonToken.VALUE_NULL)) {
          readElement();
        }
      }
    }

    private void readMember() throws IOException {
      List<String> id = List.of(in.currentName());
      boolean isNull = in.nextToken() == JsonToken.VALUE_NULL;
      int from = start();
      in.skipChildren().finishToken();
      pieces.add(new ReplyItem(id, isNull ? Value.NOT_FOUND : since(from)));
    }

    private void readElement() throws IOException, Refusal {
      int from = start();
      Map<Integer, String> found = new HashMap<>();
      readKeyFields(new ArrayList<>(keyFields), found);
      List<String> id = new ArrayList<>();
      for (int i = 0; i < keyFields.size(); i++) {
        String text = found.get(i);
        if (text == null) {
          throw new Refusal(
              "an item in the reply has no string or number at %s; check key_field"
                  .formatted(keyFields.get(i)));
        }
        id.add(text);
      }
      pieces.add(new ReplyItem(id, since(from)));
    }

    /** Takes the rest of each key field's path from here, or null for one that is elsewhere. */
    private void readKeyFields(List<@Nullable JsonPointer> paths, Map<Integer, String> found)
        throws IOException, Refusal {
      if (in.hasToken(JsonToken.START_OBJECT)) {
        for (String name; (name = in.nextFieldName()) != null; ) {
          in.nextToken();
          if (leadsTo(paths, name)) {
            String member = name;
            List<@Nullable JsonPointer> inner = new ArrayList<>(paths);
            inner.replaceAll(path -> path == null ? null : path.matchProperty(member));
            readKeyFields(inner, found);
          } else {
            in.skipChildren();
          }
        }
      } else if (in.hasToken(JsonToken.VALUE_STRING) || in.currentToken().isNumeric()) {
        for (int i = 0; i < paths.size(); i++) {
          JsonPointer path = paths.get(i);
          if (path != null && path.matches() && found.put(i, in.getText()) != null) {
            throw new Refusal("an item in the reply has its key field twice");
          }
        }
      } else {
        in.skipChildren();
      }
    }

    private static boolean leadsTo(List<@Nullable JsonPointer> paths, String name) {
      for (JsonPointer path : paths) {
        if (path != null && path.matchesProperty(name)) {
          return true;
        }
      }
      return false;
    }

    private int start() {
      return (int) in.currentTokenLocation().getByteOffset();
    }

    /** Returns the bytes from there to the end of the current token. */
    private Value since(int from) {
      return Value.wrap(
          Arrays.copyOfRange(reply, from, (int) in.currentLocation().getByteOffset()));
    }
  }
}
