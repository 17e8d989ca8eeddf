package io.tailblame.sources.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.tailblame.data.Value;
import io.tailblame.sources.templates.Members;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON into {@link Members}. Each method starts on a value's first token, and ends on its
 * last.
 */
final class JsonMembers {
  private JsonMembers() {}

  static JsonParser parser(byte[] json, int from, int to) throws IOException {
    return newFactory().build().createParser(json, from, to - from);
  }

  /** Returns a parser that reads no more than the largest value, and closes the stream. */
  static JsonParser parser(InputStream json) throws IOException {
    var limits = StreamReadConstraints.builder().maxDocumentLength(Value.MAX_BYTES).build();
    return newFactory().streamReadConstraints(limits).build().createParser(json);
  }

  /** A factory remembers members' names, which here can be keys, so each reply has its own. */
  private static JsonFactoryBuilder newFactory() {
    return new JsonFactoryBuilder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES);
  }

  /** Reads what is wanted of the value at a path, and returns whether that value is set. */
  static boolean read(JsonParser in, List<String> path, Members into) throws IOException {
    if (in.currentToken().isScalarValue()) {
      return !path.isEmpty()
          && !in.hasToken(JsonToken.VALUE_NULL)
          && into.putScalar(path, in.getText());
    }
    boolean inArray = in.hasToken(JsonToken.START_ARRAY);
    boolean isSet = path.isEmpty(); // Nobody asks that of the whole, so the rest may be skipped.
    Consumer<String> listed = inArray ? into.listAt(path) : null;
    for (int index = 0; !in.nextToken().isStructEnd(); index++) {
      List<String> inner =
          Members.inside(path, inArray ? Integer.toString(index) : in.currentName());
      if (!inArray) {
        in.nextToken();
      }
      if (inArray ? into.isNamed(inner) : into.wants(inner)) {
        isSet |= read(in, inner, into);
      } else if (isSet && listed == null) {
        in.skipChildren();
      } else {
        isSet |= skip(in, listed);
      }
    }
    return path.isEmpty() || into.put(path, null, isSet);
  }

  /** Passes over a value, and returns whether it is set. */
  static boolean skip(JsonParser in) throws IOException {
    return skip(in, null);
  }

  private static boolean skip(JsonParser in, @Nullable Consumer<String> eachSet)
      throws IOException {
    boolean isSet = false;
    int depth = 0;
    for (JsonToken token = in.currentToken(); ; token = in.nextToken()) {
      if ((!isSet || eachSet != null)
          && token.isScalarValue()
          && token != JsonToken.VALUE_NULL
          && Members.isSet(in.getText())) {
        isSet = true;
        if (eachSet != null) {
          eachSet.accept(in.getText());
        }
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        return isSet;
      }
    }
  }
}
