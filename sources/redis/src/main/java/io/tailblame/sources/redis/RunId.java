package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.ServerRun;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which Redis process a connection has reached. */
record RunId(String text, boolean known) {
  private static final Pattern FIELD = Pattern.compile("run_id:(\\w+)");

  /** Takes the reply to {@code INFO server}. A process that will not say is like no other. */
  static RunId in(Object reply) {
    Matcher field = FIELD.matcher(reply instanceof byte[] info ? new String(info, UTF_8) : "");
    return field.find()
        ? new RunId(field.group(1), true)
        : new RunId(UUID.randomUUID().toString(), false);
  }

  ServerRun run() {
    return new ServerRun('r', text);
  }
}
