package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import redis.clients.jedis.exceptions.JedisBusyException;

/** Which Redis process a connection has reached. It is empty if the process will not say. */
record RunId(String text) {
  private static final Pattern FIELD = Pattern.compile("run_id:(\\w+)");

  /** Takes the reply to {@code INFO server}. A Redis that is only busy will say later. */
  static RunId in(Object reply) throws Refusal {
    if (reply instanceof JedisBusyException busy) {
      throw Errors.refusalFor(busy);
    }
    Matcher field = FIELD.matcher(reply instanceof byte[] info ? new String(info, UTF_8) : "");
    return new RunId(field.find() ? field.group(1) : "");
  }

  boolean isKnown() {
    return !text.isEmpty();
  }

  /** No feed follows a process that is not known. */
  ServerRun run() {
    return new ServerRun('r', text);
  }
}
