package io.tailblame.server.resp;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tailblame.server.sidecar.Target;

/**
 * What takes the place of {@code @kind} in the reply of a thin page: a JSON object, such as {@code
 * {"2":"ads:17"}}. It gives each key's place in the reply, since JSON cannot spell every key.
 */
final class LeftOutKeys {
  private final StringBuilder members = new StringBuilder();

  void add(Target target) {
    members.append(members.isEmpty() ? "\"" : ",\"").append(target.index() + 1).append("\":\"");
    JsonStringEncoder.getInstance().quoteAsString(target.name(), members);
    members.append('"');
  }

  String json() {
    return "{" + members + "}";
  }
}
