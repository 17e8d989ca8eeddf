package io.tailblame.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads Debezium's records as JSON, with or without their schemas. Immutable. */
final class DebeziumFormat {
  private static final Pattern TRANSACTION_ID = Pattern.compile("(\\d{1,18})(:\\d+)?");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final String WHOLE_EVENTS =
      "Have the connector write whole events as JSON, with no transform";

  /**
   * A change to a row.
   *
   * @param order its place among its transaction's events of its table, from 1, or 0 in a snapshot
   * @param beat what was written, if the table is that of the probes
   */
  record RowEvent(int xid, String table, int order, List<Key> keys, @Nullable Beat beat) {}

  /**
   * A probe.
   *
   * @param number counts those of all readers
   */
  record Beat(long number, String reader, long nanos) {}

  /** The end of a transaction, with how many events it has in each table that is read. */
  record TransactionEnd(int xid, Map<String, Integer> counts) {}

  private final Map<String, KeyPattern> watched;
  private final JsonFields ofRows;
  private final JsonFields ofKeys;
  private final JsonFields ofTransactions =
      new JsonFields(
          inAnyEnvelope(
              Stream.of(
                  List.of("status"),
                  List.of("id"),
                  List.of("event_count"),
                  List.of("data_collections", JsonFields.EACH, "data_collection"),
                  List.of("data_collections", JsonFields.EACH, "event_count"))));

  DebeziumFormat(Map<String, KeyPattern> watched) {
    this.watched = watched;
    List<String> columns = new ArrayList<>(List.of("beat", "reader", "nanos"));
    watched.values().forEach(key -> key.fields().forEach(columns::addAll));
    Stream<List<String>> ofEvent =
        Stream.concat(
            Stream.of(
                List.of("op"),
                List.of("transaction", "id"),
                List.of("transaction", "data_collection_order")),
            columns.stream()
                .flatMap(column -> Stream.of(List.of("before", column), List.of("after", column))));
    Stream<List<String>> ofSchema =
        Stream.of("field", "parameters.masked", "parameters.truncateLength")
            .map(name -> List.of(("schema.fields..fields.." + name).split("\\.", -1)));
    ofKeys = new JsonFields(inAnyEnvelope(columns.stream().map(List::of)));
    ofRows = new JsonFields(Stream.concat(inAnyEnvelope(ofEvent).stream(), ofSchema).toList());
  }

  private static List<List<String>> inAnyEnvelope(Stream<List<String>> paths) {
    return paths
        .flatMap(
            path -> Stream.of(path, Stream.concat(Stream.of("payload"), path.stream()).toList()))
        .toList();
  }

  private static JsonNode payload(JsonNode document) {
    return document.has("payload") ? document.get("payload") : document;
  }

  /** A masked or shortened key is one that nobody looks up. An event's schema shows that. */
  private static void requireWholeKeys(KeyPattern pattern, JsonNode document) throws LostChanges {
    for (JsonNode column : document.path("schema").path("fields").path(0).path("fields")) {
      String name = column.path("field").asText();
      JsonNode marks = column.path("parameters");
      int limit = marks.path("truncateLength").asInt(Integer.MAX_VALUE);
      if (pattern.fields().contains(List.of(name))
          && (marks.has("masked")
              || Stream.of("before", "after")
                  .anyMatch(
                      row -> payload(document).path(row).path(name).asText().length() >= limit))) {
        throw new LostChanges(
            "its column "
                + name
                + " is masked or cut short. Take it out of the connector's column.mask and column.truncate settings");
      }
    }
  }

  /**
   * With no schema, only the record's own key shows that a text is whole: no mask applies to it.
   */
  private void requireProvenKeys(KeyPattern pattern, byte @Nullable [] recordKey, JsonNode event)
      throws LostChanges {
    for (List<String> column : pattern.fields()) {
      for (String row : List.of("before", "after")) {
        JsonNode text = JsonFields.find(event.path(row), column);
        if (text.isTextual()
            && !UUID_TEXT.matcher(text.asText()).matches()
            && (recordKey == null
                || !text.equals(JsonFields.find(payload(ofKeys.read("key", recordKey)), column)))) {
          throw new LostChanges(
              "nothing shows that its column %s is not masked or cut short. Set the connector's value.converter.schemas.enable to true, or put the column in message.key.columns"
                  .formatted(column.get(0)));
        }
      }
    }
  }

  RowEvent readRow(String table, byte @Nullable [] recordKey, byte[] value) throws LostChanges {
    JsonNode document = ofRows.read("value", value);
    JsonNode event = payload(document);
    String op = event.path("op").asText();
    if (!Set.of("c", "u", "d", "t", "r").contains(op)) {
      throw new LostChanges("it is no change event. " + WHOLE_EVENTS);
    }
    KeyPattern pattern = watched.get(table);
    if (pattern != null && document.path("schema").has("fields")) {
      requireWholeKeys(pattern, document);
    } else if (pattern != null) {
      requireProvenKeys(pattern, recordKey, event);
    }
    List<Key> keys = pattern == null ? List.of() : keys(pattern, op, event);
    JsonNode transaction = event.path("transaction");
    if (op.equals("r") && !transaction.has("id")) {
      return new RowEvent(0, table, 0, keys, null);
    }
    Beat beat = pattern == null && op.equals("u") ? beat(event.path("after")) : null;
    return new RowEvent(
        xid(transaction), table, count(transaction.path("data_collection_order")), keys, beat);
  }

  private static List<Key> keys(KeyPattern pattern, String op, JsonNode event) throws LostChanges {
    if (op.equals("t")) {
      return List.of(Wildcards.EVERYTHING);
    }
    List<Key> keys = new ArrayList<>(2);
    if (!op.equals("d")) {
      addKey(pattern, event.path("after"), keys);
    }
    if (op.equals("d") || event.path("before").isObject()) {
      addKey(pattern, event.path("before"), keys);
    }
    return keys;
  }

  /** A row with a null in its key has no key. */
  private static void addKey(KeyPattern pattern, JsonNode row, List<Key> keys) throws LostChanges {
    if (pattern.fields().stream().noneMatch(column -> JsonFields.find(row, column).isNull())) {
      keys.add(pattern.fill(column -> text(row, column)));
    }
  }

  private static byte[] text(JsonNode row, List<String> column) throws LostChanges {
    byte[] text = JsonFields.text(JsonFields.find(row, column));
    if (text == null) {
      throw new LostChanges(
          "its column " + column.get(0) + " is missing, or is not a string or whole number");
    }
    return text;
  }

  private static Beat beat(JsonNode row) throws LostChanges {
    if (!row.path("beat").isIntegralNumber() || !row.path("nanos").isIntegralNumber()) {
      throw new LostChanges("it lacks a probe's columns. " + WHOLE_EVENTS);
    }
    return new Beat(
        row.get("beat").asLong(), row.path("reader").asText(), row.get("nanos").asLong());
  }

  /** Returns null for a transaction's beginning. */
  @Nullable TransactionEnd readTransaction(byte[] value) throws LostChanges {
    JsonNode event = payload(ofTransactions.read("value", value));
    String status = event.path("status").asText();
    if (status.equals("BEGIN")) {
      return null;
    }
    Map<String, Integer> counts = new HashMap<>();
    long total = 0;
    for (JsonNode each : event.path("data_collections")) {
      String table = each.path("data_collection").asText();
      int count = count(each.path("event_count"));
      total += count;
      if (watched.containsKey(table) || table.equals(ProbeTable.NAME)) {
        counts.put(table, count);
      }
    }
    if (!status.equals("END") || total != count(event.path("event_count"))) {
      throw new LostChanges("it is no transaction's beginning or end. " + WHOLE_EVENTS);
    }
    return new TransactionEnd(xid(event), Map.copyOf(counts));
  }

  private static int xid(JsonNode transaction) throws LostChanges {
    Matcher id = TRANSACTION_ID.matcher(transaction.path("id").asText());
    if (!id.matches()) {
      throw new LostChanges(
          "it names no PostgreSQL transaction. Set the connector's provide.transaction.metadata to true");
    }
    return (int) Long.parseLong(id.group(1));
  }

  private static int count(JsonNode number) throws LostChanges {
    if (!number.isInt() || number.intValue() < 0) {
      throw new LostChanges("it lacks a count of events. " + WHOLE_EVENTS);
    }
    return number.intValue();
  }
}
