package io.tailblame.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.audit.History.Answer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads one reply of {@code /v1/page}, as docs/pages-over-http.md describes it. */
final class HttpReplies {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The request's fields that choose the reply's form. */
  record Form(String values, boolean stream) {
    static final List<Form> ALL =
        Stream.of("json", "base64", "raw")
            .flatMap(values -> Stream.of(new Form(values, false), new Form(values, true)))
            .toList();
  }

  private final List<Key> keys;
  private final TreeMap<Integer, Answer> answers = new TreeMap<>();
  private String error = "";

  private HttpReplies(List<Key> keys) {
    this.keys = keys;
  }

  static Reply read(List<Key> keys, Form form, int status, byte[] body) {
    try {
      if (status != 200) {
        return refusal(keys, status, JSON.readTree(body));
      }
      var reply = new HttpReplies(keys);
      boolean inLines = form.stream() || form.values().equals("raw");
      return inLines
          ? reply.lines(new ByteArrayInputStream(body))
          : reply.object(JSON.readTree(body));
    } catch (IOException e) {
      return Reply.garbled(keys, "HTTP " + status + " in " + form + ": " + e);
    }
  }

  private static Reply refusal(List<Key> keys, int status, JsonNode body) throws IOException {
    String error = errorOf(body);
    require(body.path("page").asText().equals("failed"), "no failure in " + body);
    int version = status == 401 ? Answer.REFUSED : Answer.failure(error);
    return Reply.ofAll(keys, version, "HTTP " + status + " " + error);
  }

  private Reply object(JsonNode body) throws IOException {
    for (JsonNode result : body.path("results")) {
      add(answers.size(), result, InputStream.nullInputStream());
    }
    return end(body);
  }

  private Reply lines(InputStream body) throws IOException {
    JsonNode line = line(body);
    for (; !line.has("page"); line = line(body)) {
      add(line.path("index").asInt(-1), line, body);
    }
    require(body.read() < 0, "more after the last line");
    for (int index = 0; line.has("error") && index < keys.size(); index++) {
      if (!answers.containsKey(index)) {
        answers.put(index, new Answer(keys.get(index), failure(keys.get(index), line)));
      }
    }
    return end(line);
  }

  private Reply end(JsonNode last) throws IOException {
    require(
        answers.size() == keys.size(), answers.size() + " results for " + keys.size() + " keys");
    boolean thin = answers.values().stream().anyMatch(it -> it.version() == Answer.LEFT_OUT);
    String page = !error.isEmpty() ? "failed" : thin ? "thin" : "whole";
    require(
        last.path("page").asText().equals(page), last.path("page") + " for a " + page + " page");
    return new Reply(List.copyOf(answers.values()), error);
  }

  private void add(int index, JsonNode result, InputStream rest) throws IOException {
    require(index >= 0 && index < keys.size() && !answers.containsKey(index), "index " + index);
    Key key = keys.get(index);
    int version =
        switch (result.path("outcome").asText()) {
          case "found", "not_json" -> key.versionOf(value(result, rest));
          case "not_found" -> Answer.NIL;
          case "left_out" -> Answer.LEFT_OUT;
          case "failed" -> failure(key, result);
          default -> throw new IOException("the outcome " + result.path("outcome"));
        };
    answers.put(index, new Answer(key, version));
  }

  /** The audit's JSON values are compact, so writing one again gives the bytes that came. */
  private static byte[] value(JsonNode result, InputStream rest) throws IOException {
    if (result.has("bytes")) {
      byte[] value = rest.readNBytes(result.path("bytes").asInt());
      require(rest.read() == '\n', "no line feed after a value");
      return value;
    }
    return result.has("base64")
        ? result.path("base64").binaryValue()
        : JSON.writeValueAsBytes(result.path("value"));
  }

  private int failure(Key key, JsonNode result) {
    error = error.isEmpty() ? key + " HTTP " + errorOf(result) : error;
    return Answer.failure(errorOf(result));
  }

  private static String errorOf(JsonNode node) {
    return node.path("error").asText() + " " + node.path("message").asText();
  }

  private static JsonNode line(InputStream body) throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = body.read(); next != '\n'; next = body.read()) {
      require(next >= 0, "no last line");
      line.write(next);
    }
    return JSON.readTree(line.toByteArray());
  }

  private static void require(boolean kept, String otherwise) throws IOException {
    if (!kept) {
      throw new IOException(otherwise);
    }
  }
}
