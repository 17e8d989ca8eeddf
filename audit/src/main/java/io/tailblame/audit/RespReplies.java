package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.audit.History.Answer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.exceptions.JedisDataException;

/** Reads the reply to a GET, MGET or TB.FRESH, as docs/sidecar.md and docs/pages.md describe it. */
final class RespReplies {
  /** Begins the error of a page that got it inside an array, though it had not asked for that. */
  static final String UNASKED_IN_PLACE = "an error inside an array: ";

  private static final ObjectMapper JSON = new ObjectMapper();

  private RespReplies() {}

  /** {@code inPlace} says that the connection asked for errors in place. */
  static Reply read(Kind kind, List<Key> keys, @Nullable Object reply, boolean inPlace) {
    if (reply instanceof JedisDataException e) {
      return wholeError(keys, String.valueOf(e.getMessage()), inPlace);
    }
    List<?> places = reply instanceof List<?> all ? all : Collections.singletonList(reply);
    int first = kind == Kind.UNNAMED ? 0 : 1;
    if (places.size() != first + keys.size()) {
      return Reply.garbled(keys, places.size() + " places for " + keys.size() + " keys");
    }
    if (first == 1 && places.get(0) instanceof JedisDataException e && !inPlace) {
      return Reply.garbled(keys, "the kind's place has the error " + e.getMessage());
    }
    Map<Integer, String> leftOut = new HashMap<>();
    if (first == 1 && places.get(0) instanceof byte[] json) {
      leftOut.putAll(listed(json));
      if (leftOut.isEmpty()) {
        return Reply.garbled(keys, "the kind's place has " + new String(json, UTF_8));
      }
    }
    List<Answer> answers = new ArrayList<>(keys.size());
    String error = "";
    for (int place = first; place < places.size(); place++) {
      Key key = keys.get(place - first);
      Object element = places.get(place);
      int version = element == null ? Answer.NIL : Answer.WRONG;
      if (element instanceof byte[] value) {
        version = key.versionOf(value);
      } else if (element instanceof JedisDataException e) {
        version = Answer.failure(String.valueOf(e.getMessage()));
        error =
            error.isEmpty()
                ? (inPlace ? "" : UNASKED_IN_PLACE) + key + " " + e.getMessage()
                : error;
      } else if (element == null && first == 1 && leftOut.remove(place, key.toString())) {
        version = Answer.LEFT_OUT;
      }
      answers.add(new Answer(key, version));
    }
    return leftOut.isEmpty()
        ? new Reply(answers, error)
        : Reply.garbled(keys, "listed as left out, with no such nil: " + leftOut);
  }

  /** By default the error of one key stands for the page, and says nothing of the other keys. */
  private static Reply wholeError(List<Key> keys, String error, boolean inPlace) {
    if (inPlace || !error.contains(" (key '")) {
      return Reply.ofAll(keys, Answer.failure(error), keys.get(0) + " " + error);
    }
    Optional<Key> named =
        keys.stream().filter(key -> error.endsWith(" (key '" + key + "')")).findFirst();
    return named
        .map(key -> Reply.ofAll(List.of(key), Answer.failure(error), key + " " + error))
        .orElseGet(() -> Reply.garbled(keys, "another page's key in " + error));
  }

  /** Empty if that is no JSON object of places. */
  private static Map<Integer, String> listed(byte[] json) {
    try {
      return JSON.readValue(json, new TypeReference<Map<Integer, String>>() {});
    } catch (IOException e) {
      return Map.of();
    }
  }
}
