package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;

/** Why a request gets no page. Its message is a code, a space and a sentence. */
final class Problem extends Exception {
  final transient HttpResponseStatus status;

  Problem(HttpResponseStatus status, String error) {
    super(error, null, false, false);
    this.status = status;
  }

  static Problem badRequest(String reason) {
    return new Problem(HttpResponseStatus.BAD_REQUEST, "BADREQUEST " + reason);
  }

  static Problem tooLarge(String reason) {
    return new Problem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "TOOLARGE " + reason);
  }

  /** Returns one line of JSON. */
  byte[] body() {
    return ("{\"page\":\"failed\"," + members(String.valueOf(getMessage())) + "}\n")
        .getBytes(UTF_8);
  }

  /** Returns the members of a JSON object that give an error's code and its sentence. */
  static String members(String error) {
    int space = error.indexOf(' ');
    StringBuilder json = new StringBuilder("\"error\":\"").append(error, 0, space);
    json.append("\",\"message\":\"");
    JsonStringEncoder.getInstance().quoteAsString(error.substring(space + 1), json);
    return JsonCheck.onOneLine(json.append('"').toString());
  }
}
