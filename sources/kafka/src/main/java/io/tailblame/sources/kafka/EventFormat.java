package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ChangeSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Where one topic's records have their keys, and perhaps their versions. Immutable. */
final class EventFormat {
  private static final String EXAMPLE = "$key, $header.sku or $value.product.id";

  private final KeyPattern key;
  private final @Nullable List<String> version;
  private final JsonFields ofKey;
  private final JsonFields ofValue;

  private EventFormat(KeyPattern key, @Nullable List<String> version) {
    this.key = key;
    this.version = version;
    List<List<String>> fields =
        Stream.concat(key.fields().stream(), Stream.ofNullable(version)).toList();
    if (!fields.stream().allMatch(EventFormat::isKnown)) {
      throw new IllegalArgumentException(
          "a field is $key, $key.FIELD, $header.NAME or $value.FIELD");
    }
    ofKey = under("key", fields);
    ofValue = under("value", fields);
  }

  static EventFormat parse(String key) {
    return new EventFormat(KeyPattern.parse(key, EXAMPLE), null);
  }

  /** Returns the format in which a record's value is its key's new value. */
  EventFormat carrying(String version) {
    List<List<String>> fields = KeyPattern.parse(version, EXAMPLE).fields();
    if (fields.size() != 1 || !version.replace("\"", "").equals(name(fields.get(0)))) {
      throw new IllegalArgumentException(
          "write one field, such as $header.version or $value.version");
    }
    return new EventFormat(key, fields.get(0));
  }

  private static boolean isKnown(List<String> field) {
    return field.get(0).equals("key")
        || (field.size() > 1 && Set.of("header", "value").contains(field.get(0)));
  }

  private static JsonFields under(String part, List<List<String>> fields) {
    return new JsonFields(
        fields.stream().filter(field -> field.get(0).equals(part)).map(EventFormat::rest).toList());
  }

  private static List<String> rest(List<String> field) {
    return field.subList(1, field.size());
  }

  private static String name(List<String> field) {
    return "$" + String.join(".", field);
  }

  /**
   * Returns whether records with the same key name the same change, so that one stands for all.
   * Those with values do not, since the last may have an older version.
   */
  boolean usesOnlyRecordKey() {
    return version == null && key.fields().stream().allMatch(field -> field.get(0).equals("key"));
  }

  boolean hasValues() {
    return version != null;
  }

  /** Returns the format in which the same records only name their keys. */
  EventFormat withoutValues() {
    return new EventFormat(key, null);
  }

  /** Adds a record's change, and returns its key. With no usable version, it carries no value. */
  Key read(ConsumerRecord<byte[], byte[]> record, ChangeSet changes) throws LostChanges {
    Opened event =
        new Opened(record, ofKey.read("key", record.key()), ofValue.read("value", record.value()));
    Key changed = key.fill(event::partOfKey);
    if (changed.length() == 0) {
      throw new LostChanges("the key that it names is empty");
    }
    long number =
        version == null || record.value() == null ? -1 : Probes.number(event.find(version));
    if (number < 0) {
      changes.add(changed);
    } else {
      changes.add(changed, Value.wrap(record.value()).withVersion(number));
    }
    return changed;
  }

  private record Opened(ConsumerRecord<byte[], byte[]> record, JsonNode key, JsonNode value) {
    byte[] partOfKey(List<String> field) throws LostChanges {
      byte[] text = find(field);
      if (text == null) {
        throw new LostChanges(name(field) + " is missing, or is not one string or whole number");
      }
      if (!isText(text)) { // Avro or a binary number would name a key that nobody looks up.
        throw new LostChanges(name(field) + " is binary; take the key from a field that is text");
      }
      return text;
    }

    private static boolean isText(byte[] bytes) {
      boolean ascii = true;
      for (byte each : bytes) {
        if (each >= 0 && each < ' ') {
          return false;
        }
        ascii &= each >= 0;
      }
      return ascii || Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
    }

    byte @Nullable [] find(List<String> field) {
      return switch (field.get(0)) {
        case "header" -> header(record, String.join(".", rest(field)));
        case "value" -> JsonFields.text(JsonFields.find(value, rest(field)));
        default ->
            field.size() == 1 ? record.key() : JsonFields.text(JsonFields.find(key, rest(field)));
      };
    }
  }

  /** Returns a header's value, unless the record has none or several of that name. */
  static byte @Nullable [] header(ConsumerRecord<?, ?> record, String name) {
    Iterator<Header> named = record.headers().headers(name).iterator();
    byte[] value = named.hasNext() ? named.next().value() : null;
    return named.hasNext() ? null : value;
  }

  @Override
  public String toString() {
    return version == null ? key.toString() : key + " at " + version;
  }
}
