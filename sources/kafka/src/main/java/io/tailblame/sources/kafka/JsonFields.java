package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads some fields of JSON documents, and keeps nothing else of them. Any thread may call it. */
final class JsonFields {
  /** The step of a path that stands for each item of an array. */
  static final String EACH = "";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final class Wanted extends TokenFilter {
    final Map<String, Wanted> inner = new HashMap<>();

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      return inner.get(name);
    }

    @Override
    public @Nullable TokenFilter includeElement(int index) {
      return inner.get(EACH);
    }
  }

  private final Wanted root = new Wanted();

  JsonFields(Collection<List<String>> paths) {
    for (List<String> path : paths) {
      Wanted at = root;
      for (String name : path) {
        at = at.inner.computeIfAbsent(name, absent -> new Wanted());
      }
    }
  }

  /** Returns the document with only the wanted fields, or a missing node if none is wanted. */
  JsonNode read(String what, byte @Nullable [] json) throws LostChanges {
    if (json == null || root.inner.isEmpty()) {
      return MissingNode.getInstance();
    }
    if (json.length > KafkaClients.MAX_RECORD_BYTES) {
      throw new LostChanges("its " + what + " is over the limit of 4 MB for JSON");
    }
    try (JsonParser whole = JSON.createParser(json);
        JsonParser wanted =
            new FilteringParserDelegate(
                whole, root, TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH, true)) {
      JsonNode tree = JSON.readTree(wanted);
      if (whole.getParsingContext().getEntryCount()
          > 1) { // The filter hides those with no wanted field.
        throw new LostChanges("its " + what + " has several JSON documents");
      }
      return tree == null ? MissingNode.getInstance() : tree;
    } catch (IOException e) { // Its message would quote the record.
      throw new LostChanges("its " + what + " is not one JSON document with each field once");
    }
  }

  static JsonNode find(JsonNode document, List<String> path) {
    JsonNode node = document;
    for (String name : path) {
      node = node.path(name);
    }
    return node;
  }

  /** Returns a string or a whole number as text. Nothing else has only one spelling. */
  static byte @Nullable [] text(JsonNode node) {
    return node.isTextual() || node.isIntegralNumber() ? node.asText().getBytes(UTF_8) : null;
  }
}
