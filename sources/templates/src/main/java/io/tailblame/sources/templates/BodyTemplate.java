package io.tailblame.sources.templates;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tailblame.sources.support.Refusal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request's JSON body with placeholders. Safe to share among threads.
 *
 * <p>A placeholder is a whole value, so a key can never become part of a query that a string holds.
 * In quotes, as in {@code "{sku}"}, it is sent as a string. With none it is sent as a number. The
 * innermost array element around a listed placeholder is repeated for each key.
 */
public final class BodyTemplate {
  private static final JsonFactory JSON = new JsonFactory();

  /** A JSON string, or a placeholder outside one. */
  private static final Pattern STRING_OR_BARE =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|" + Placeholder.FORM.pattern());

  /** The one way in which a service writes each whole number. */
  private static final Pattern NUMBER = Pattern.compile("0|-?[1-9]\\d*");

  /** Writes one JSON value. */
  private interface Node {
    /**
     * Takes the parts of all the request's keys, and of the one that placeholders now stand for.
     */
    void write(JsonGenerator out, List<Map<String, String>> keys, Map<String, String> key)
        throws IOException;
  }

  /** Goes before a placeholder that had no quotes, so that the template can be parsed as JSON. */
  private final String numberMark = UUID.randomUUID().toString();

  private final List<Placeholder> places = new ArrayList<>();
  private final List<Placeholder> numbers = new ArrayList<>();
  private final Node root;

  /** While parsing, how many listed placeholders no array has yet claimed. */
  private int unclaimed;

  public BodyTemplate(String template) {
    String json = STRING_OR_BARE.matcher(template).replaceAll(this::quoted);
    try (JsonParser in = JSON.createParser(json)) {
      if (in.nextToken() == null) {
        throw new IllegalArgumentException("the body is empty");
      }
      root = parse(in);
      if (in.nextToken() != null) {
        throw new IllegalArgumentException("the body must be one JSON value");
      }
    } catch (IOException e) {
      // The parser's message can quote the body, which may hold a token.
      throw new IllegalArgumentException(
          "the body is not JSON; write it as in {\"ids\": [\"{key...}\"]}");
    }
    if (unclaimed > 0) {
      throw new IllegalArgumentException("put a list of keys in an array, as in [\"{key...}\"]");
    }
  }

  private String quoted(MatchResult match) {
    return match.group(1) == null ? "$0" : "\"" + numberMark + "$0\"";
  }

  private Node parse(JsonParser in) throws IOException {
    String text = in.getText();
    return switch (in.currentToken()) {
      case START_OBJECT -> parseObject(in);
      case START_ARRAY -> parseArray(in);
      case VALUE_STRING -> parseString(text);
      default -> (out, keys, key) -> out.writeRawValue(text);
    };
  }

  private Node parseObject(JsonParser in) throws IOException {
    Map<String, Node> members = new LinkedHashMap<>();
    for (String name; (name = in.nextFieldName()) != null; ) {
      if (Placeholder.FORM.matcher(name).find()) {
        throw new IllegalArgumentException("a placeholder in the body must be a value, not a name");
      }
      in.nextToken();
      members.put(name, parse(in));
    }
    return (out, keys, key) -> {
      out.writeStartObject();
      for (Map.Entry<String, Node> member : members.entrySet()) {
        out.writeFieldName(member.getKey());
        member.getValue().write(out, keys, key);
      }
      out.writeEndObject();
    };
  }

  private Node parseArray(JsonParser in) throws IOException {
    List<Node> elements = new ArrayList<>();
    int outside = unclaimed;
    while (in.nextToken() != JsonToken.END_ARRAY) {
      Node element = parse(in);
      elements.add(unclaimed > outside ? repeated(element) : element);
      unclaimed = outside;
    }
    return (out, keys, key) -> {
      out.writeStartArray();
      for (Node element : elements) {
        element.write(out, keys, key);
      }
      out.writeEndArray();
    };
  }

  private static Node repeated(Node element) {
    return (out, keys, unused) -> {
      for (Map<String, String> each : keys) {
        element.write(out, List.of(each), each);
      }
    };
  }

  private Node parseString(String text) {
    boolean number = text.startsWith(numberMark);
    Matcher match = Placeholder.FORM.matcher(number ? text.substring(numberMark.length()) : text);
    if (!match.matches()) {
      return (out, keys, key) -> out.writeString(text);
    }
    Placeholder place = Placeholder.of(match);
    places.add(place);
    unclaimed += place.listed() ? 1 : 0;
    if (!number) {
      return (out, keys, key) -> out.writeString(key.get(place.name()));
    }
    numbers.add(place);
    return (out, keys, key) -> out.writeNumber(key.get(place.name()));
  }

  public List<Placeholder> places() {
    return places;
  }

  /** Returns a body with this text for each string's placeholder, and 1 for each number's. */
  public byte[] sample(String text) {
    Map<String, String> parts = new HashMap<>();
    places.forEach(place -> parts.put(place.name(), text));
    numbers.forEach(place -> parts.put(place.name(), "1"));
    return write(List.of(parts));
  }

  /** Refuses a key that this template cannot carry. */
  public void check(WantedKey key) throws Refusal {
    for (Placeholder place : numbers) {
      if (!NUMBER.matcher(key.part(place.name())).matches()) {
        throw new Refusal(
            place
                + " has no quotes in the body, so it must be a whole number with no leading zero");
      }
    }
  }

  /** Returns the body for keys that have passed {@link #check}. */
  public byte[] fill(List<WantedKey> keys) {
    return write(keys.stream().map(WantedKey::parts).toList());
  }

  private byte[] write(List<Map<String, String>> keys) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      root.write(out, keys, keys.get(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
