package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.tailblame.data.TraceParent;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.PageRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The body of a request for a page. */
final class PageQuery implements PageRequest {
  /** How the reply spells values. */
  enum Values {
    JSON,
    BASE64,
    RAW
  }

  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private static final String EXAMPLE = "send a JSON object, such as {\"keys\": [\"reviews:17\"]}";
  private static final int QUOTED_CHARS = 64;

  private final @Nullable TraceParent traceParent;
  private final CharsetEncoder utf8 = UTF_8.newEncoder();

  /** The keys, end to end. */
  private final ByteBuffer keys;

  /** Where each key starts, and where the last ends. */
  private int[] bounds = new int[64];

  private int count;
  private @Nullable String kind;
  private long deadlineNanos;
  private boolean fresh;
  private boolean streams;
  private Values values = Values.JSON;

  PageQuery(byte[] body, int length, @Nullable TraceParent traceParent) throws Problem {
    this.traceParent = traceParent;
    this.keys = ByteBuffer.allocate(length);
    try (JsonParser json = JSON.createParser(body, 0, length)) {
      require(json.nextToken() == JsonToken.START_OBJECT, EXAMPLE);
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        if (json.nextToken() != JsonToken.VALUE_NULL) {
          read(name, json);
        }
      }
      require(json.nextToken() == null, "something follows the JSON object");
    } catch (JsonProcessingException e) {
      throw Problem.badRequest("the body is not JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw Problem.badRequest("the body is not JSON in UTF-8");
    }
    require(count > 0, "a page needs at least one key; " + EXAMPLE);
  }

  private void read(String name, JsonParser json) throws IOException, Problem {
    JsonToken token = json.currentToken();
    switch (name) {
      case "keys" -> readKeys(json);
      case "kind" -> {
        require(token == JsonToken.VALUE_STRING, "kind takes a name");
        kind = shortened(json.getText());
      }
      case "deadline_ms" -> {
        require(
            token.isNumeric() && json.getDoubleValue() >= 1,
            "deadline_ms takes a number of milliseconds, 1 or more");
        deadlineNanos = (long) (json.getDoubleValue() * 1e6);
      }
      case "fresh" -> fresh = flag(name, token);
      case "stream" -> streams = flag(name, token);
      case "values" ->
          values =
              switch (json.getText()) {
                case "json" -> Values.JSON;
                case "base64" -> Values.BASE64;
                case "raw" -> Values.RAW;
                default -> throw Problem.badRequest("values takes json, base64 or raw");
              };
      default ->
          throw Problem.badRequest(
              "no field is named '%s'; use keys, kind, deadline_ms, fresh, stream or values"
                  .formatted(shortened(name)));
    }
  }

  private void readKeys(JsonParser json) throws IOException, Problem {
    require(json.currentToken() == JsonToken.START_ARRAY, "keys takes a list");
    for (JsonToken token = json.nextToken();
        token != JsonToken.END_ARRAY;
        token = json.nextToken()) {
      if (count == Limits.KEYS_PER_COMMAND) {
        throw Problem.tooLarge("a page takes at most " + Limits.KEYS_PER_COMMAND + " keys");
      }
      if (token == JsonToken.VALUE_STRING) {
        readTextKey(json);
      } else {
        readBinaryKey(json);
      }
      if (++count == bounds.length) {
        bounds = Arrays.copyOf(bounds, 4 * count);
      }
      bounds[count] = keys.position();
    }
  }

  /** A lenient encoder would write '?' for half a surrogate pair, and so name another key. */
  private void readTextKey(JsonParser json) throws IOException, Problem {
    CharBuffer text =
        CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
    require(utf8.reset().encode(text, keys, true).isUnderflow(), "a key is not text in UTF-8");
  }

  private void readBinaryKey(JsonParser json) throws IOException, Problem {
    String shape = "a key is a string, or {\"base64\": \"...\"}";
    require(json.isExpectedStartObjectToken() && "base64".equals(json.nextFieldName()), shape);
    require(json.nextToken() == JsonToken.VALUE_STRING, shape);
    try {
      keys.put(Base64.getDecoder().decode(json.getText()));
    } catch (IllegalArgumentException e) {
      throw Problem.badRequest("a key is not base64: " + e.getMessage());
    }
    require(json.nextToken() == JsonToken.END_OBJECT, shape);
  }

  private static boolean flag(String name, JsonToken token) throws Problem {
    if (!token.isBoolean()) {
      throw Problem.badRequest(name + " takes true or false");
    }
    return token == JsonToken.VALUE_TRUE;
  }

  private static void require(boolean holds, String otherwise) throws Problem {
    if (!holds) {
      throw Problem.badRequest(otherwise);
    }
  }

  private static String shortened(String text) {
    return text.substring(0, Math.min(text.length(), QUOTED_CHARS));
  }

  Values values() {
    return values;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // It was allocated whole.
  public byte[] array() {
    return keys.array();
  }

  @Override
  public int offset(int index) {
    return bounds[index];
  }

  @Override
  public int length(int index) {
    return bounds[index + 1] - bounds[index];
  }

  @Override
  public @Nullable String kind() {
    return kind;
  }

  @Override
  public boolean fresh() {
    return fresh;
  }

  @Override
  public boolean mayBeThin() {
    return true;
  }

  @Override
  public boolean streams() {
    return streams;
  }

  @Override
  public long deadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public @Nullable TraceParent traceParent() {
    return traceParent;
  }
}
