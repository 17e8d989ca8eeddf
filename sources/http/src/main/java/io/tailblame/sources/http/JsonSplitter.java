package io.tailblame.sources.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ItemMatcher;
import io.tailblame.sources.templates.Layout;
import io.tailblame.sources.templates.Members;
import io.tailblame.sources.templates.Members.Member;
import io.tailblame.sources.templates.Reply;
import io.tailblame.sources.templates.Reply.Item;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.sources.templates.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a JSON reply into its items, each with exactly the bytes that the service wrote. A reply may
 * be several JSON values, as in NDJSON. Safe to share among threads.
 *
 * <p>A key with no item is "not found", so a reply counts only if all of it has the shape that was
 * configured. No message quotes the reply.
 */
final class JsonSplitter {
  /** For a place that holds a null, or an error with no key. */
  private static final int NO_ITEM = -1;

  final Layout layout;

  private final List<String> items;
  private final List<List<String>> keyFields;
  private final ReplyRules rules;
  private final boolean areResponses;
  private final Supplier<Members> newItem;
  private final Supplier<Members> newEnvelope;

  /** Takes where the items are, and their key fields. With none, members' names are the keys. */
  JsonSplitter(List<String> items, List<List<String>> keyFields, Layout layout, ReplyRules rules) {
    this.items = items;
    this.keyFields = keyFields;
    this.layout = layout;
    this.rules = rules;
    areResponses = rules.areResponses(items);
    newItem = rules.forItems(keyFields);
    newEnvelope = rules.forEnvelopes(items.size());
  }

  /** Returns a reply that is only a status, such as 404. */
  Reply withNoBody(String reason) {
    return Reply.withNoBody(reason, rules.mayLeaveKeysOut(items));
  }

  Reply split(byte[] json, int length) throws Refusal {
    try (JsonParser in = JsonMembers.parser(json, 0, length)) {
      Walk walk = new Walk(in, json);
      while (in.nextToken() != null) {
        if (in.currentTokenLocation().getByteOffset() < 0) {
          throw notJson();
        }
        walk.readLine();
      }
      return walk.result();
    } catch (IOException e) {
      throw notJson();
    }
  }

  private static Refusal notJson() {
    return new Refusal("the reply to a batch is not whole JSON in UTF-8");
  }

  /** One pass over a reply. Each method starts on a value's first token, and ends on its last. */
  private final class Walk {
    private final JsonParser in;
    private final byte[] json;
    private final Reply reply = new Reply(rules, items, newEnvelope.get());

    /** The members around this line's items. */
    private Members around = newEnvelope.get();

    /** This line's items by their index in its array, or name in its object. */
    private final Map<String, Integer> places = new HashMap<>();

    private int count;

    private boolean reachedItems;

    Walk(JsonParser in, byte[] json) {
      this.json = json;
      this.in = in;
    }

    Reply result() {
      if (!reachedItems) {
        reply.missingList =
            "the reply has no list of items at %s; set items to where the list is or, if an object's names are the keys, remove key_field"
                .formatted(items.isEmpty() ? "its top" : String.join(".", items));
      }
      return reply;
    }

    /** Reads one of the reply's JSON values. */
    void readLine() throws IOException, Refusal {
      int from = start();
      // Nothing says what a line of bare text means.
      reply.hidesItems |= in.hasToken(JsonToken.VALUE_STRING);
      descend(0);
      boolean arePlaced = false;
      if (reply.envelope.hasErrorsToPlace(around)) {
        try (JsonParser again = reread(from)) {
          arePlaced = blame(GraphqlErrors.in(again, items));
        }
      }
      reply.envelope.add(around, arePlaced);
      around = newEnvelope.get();
      places.clear();
    }

    /** Fails the items that errors lead into, and returns whether every error has its place. */
    private boolean blame(GraphqlErrors errors) {
      for (String place : errors.places()) {
        int index = places.getOrDefault(place, NO_ITEM);
        if (index != NO_ITEM) {
          Item item = reply.items.get(index);
          reply.items.set(index, new Item(item.id(), item.value(), Verdict.FAILED));
        }
      }
      boolean arePlaced = errors.allHavePlaces() && places.keySet().containsAll(errors.places());
      reply.hidesItems |= arePlaced;
      return arePlaced;
    }

    /** Reads a value that is this many names along the way to the items. */
    private void descend(int depth) throws IOException, Refusal {
      if (!in.currentToken().isStructStart()) {
        // Go's empty list is a null.
        reachedItems |= depth == items.size() && in.hasToken(JsonToken.VALUE_NULL);
        return;
      }
      if (depth == items.size()) {
        readItems();
        return;
      }
      boolean inArray = in.hasToken(JsonToken.START_ARRAY);
      boolean says = inArray;
      for (int index = 0; !in.nextToken().isStructEnd(); index++) {
        String name = inArray ? Integer.toString(index) : in.currentName();
        if (!inArray) {
          in.nextToken();
        }
        List<String> path = Members.inside(items.subList(0, depth), name);
        if (name.equals(items.get(depth))) {
          says = true;
          if (rules.marksSuccess() && in.currentToken().isStructStart()) {
            around.put(path, null, /* isSet= */ true);
          }
          descend(depth + 1);
        } else {
          says |= around.wants(path) ? JsonMembers.read(in, path, around) : JsonMembers.skip(in);
        }
      }
      // Protobuf's JSON leaves an empty list out, so an object that says nothing has no items.
      reachedItems |= !says;
    }

    private void readItems() throws IOException, Refusal {
      boolean inArray = in.hasToken(JsonToken.START_ARRAY);
      if (!inArray && !keyFields.isEmpty()) {
        readLoneItem();
        return;
      }
      reachedItems = true;
      boolean inOrder = layout == Layout.IN_ORDER;
      // An empty array may be a map, as PHP writes it.
      for (int index = 0; !in.nextToken().isStructEnd(); index++) {
        if (keyFields.isEmpty() && inArray != inOrder) {
          throw new Refusal(
              inArray
                  ? "the reply's items are in an array; set key_field to the field that holds each one's key, or set in_order"
                  : "with in_order, the reply's items must be an array; check items");
        }
        String place = inArray ? Integer.toString(index) : in.currentName();
        if (!inArray) {
          in.nextToken();
        }
        if (!readItem(place)) {
          throw new Refusal("an item in the reply has no string or number at its key_field");
        }
      }
    }

    /**
     * Some services put no list around one item, and NDJSON puts none around any. A line with no
     * key is about the reply.
     */
    private void readLoneItem() throws IOException, Refusal {
      int from = start();
      int before = reply.items.size();
      var unused = readItem("");
      boolean isEmpty = start() == from + 1;
      reachedItems |= reply.items.size() > before || isEmpty;
      if (items.isEmpty() && reply.items.size() == before) {
        try (JsonParser again = reread(from)) {
          again.nextToken();
          JsonMembers.read(again, List.of(), around);
        }
      }
    }

    /** Returns false for an item that should have a key, and has none. */
    private boolean readItem(String place) throws IOException, Refusal {
      if (count++ == ItemMatcher.MAX_ITEMS) {
        throw ItemMatcher.tooManyItems();
      }
      int from = start();
      boolean isNull = in.hasToken(JsonToken.VALUE_NULL);
      Members members = newItem.get();
      JsonMembers.read(in, List.of(), members);
      in.finishToken();
      Verdict verdict =
          isNull ? Verdict.GOOD : areResponses ? rules.ofResponse(members) : rules.ofItem(members);
      List<String> id = keyFields.isEmpty() ? List.of(place) : keyOf(members);
      if (id == null) {
        reply.hidesItems |= verdict == Verdict.FAILED || verdict == Verdict.DOUBTFUL;
        places.put(place, NO_ITEM);
        return isNull || verdict != Verdict.GOOD;
      }
      places.put(place, reply.items.size());
      reply.items.add(new Item(id, isNull ? Value.NOT_FOUND : Value.wrap(since(from)), verdict));
      return true;
    }

    private @Nullable List<String> keyOf(Members item) throws Refusal {
      List<String> id = new ArrayList<>();
      for (List<String> field : keyFields) {
        Member part = item.at(field);
        if (part == null || part.text() == null) {
          return null;
        }
        if (part.isTwice()) {
          throw new Refusal("an item in the reply has its key field twice");
        }
        id.add(part.text());
      }
      return id;
    }

    /** Returns a parser of the bytes from there to the end of the current token. */
    private JsonParser reread(int from) throws IOException {
      return JsonMembers.parser(json, from, end());
    }

    private int end() {
      return (int) in.currentLocation().getByteOffset();
    }

    private int start() {
      return (int) in.currentTokenLocation().getByteOffset();
    }

    /** Returns the bytes from there to the end of the current token. */
    private byte[] since(int from) {
      return Arrays.copyOfRange(json, from, end());
    }
  }
}
